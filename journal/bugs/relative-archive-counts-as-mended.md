# An archive of the same name in another folder passed for the mended file

- **Found by** a model testing the fixes to imports (`relative-archive-counts-as-mended`).
- **Showed** as 393,216 rows of an unfinished import that were replaced or deleted without `--replace`.
- **Cause.** A path within a URL, as in `zip://emb.npy::all.zip`, stays relative, and only a plain file's folder was part of an input's identity.
- **Fix.** An archive's absolute path is part of it too.
- **Test.** `test_an_archive_of_the_same_name_in_another_folder_is_no_mended_file` in `tests/client/test_replacing.py`.
- **Cost.** None.
