# The nodes took a mirror's other ETag for a change

- **Found by** an earlier tester (a model).
- **Showed** as exit 2 with "it has changed while it was read", for an import that worked until its location was allowed.
- **Cause.** Each call to a node took the first tag that it saw, and compared it with the tag that another call had seen.
- **Fix.** A web file's header carries a digest of its first and last 8 KiB, which decides, with the size, if tags differ or are missing. That only
  shows that the header still fits. That no two versions are mixed rests on the checks in [changed-web-file-is-mixed](changed-web-file-is-mixed.md).
- **Test.** `test_mirrors_with_tags_of_their_own_are_one_file` in `tests/transfers/test_unsteady_stores.py`.
- **Cost.** Two small requests more for each web file. If only a file's middle changes, after it was examined and before its first row is read, the
  new version is imported whole, where it used to be refused.
- **Not chosen.** Asking until the known tag comes back fails where each node has a mirror of its own. A digest of all bytes would download every file
  twice.
