# Two importers at once, one with `--replace`, mixed their files

- **Found by** reading the code, while [resume-replaces-other-file](resume-replaces-other-file.md) was fixed. It has no script.
- **Showed** in a test: an importer that was held up wrote over the file that had replaced its own, and both ended well.
- **Cause.** Claims were checked only when an import began.
- **Fix.** The transaction that takes the IDs marks every unfinished import of other content under those names as overtaken. Parts, and an importer's
  deletes, commit only if their import's record is unchanged. The overtaken import still holds off snapshots, since its other files may be half written.
  An import that repeats a finished one has no claim, so its files are recorded apart until it ends.
- **Test.** `tests/client/test_replacing.py`: `test_an_importer_changes_nothing_once_another_has_taken_its_ids`.
- **Cost.** One more read of the catalog for each part. A coordinator of 0.3.0 neither sets the mark nor heeds it.
