# `--skip-known` on one machine stops the import of another's files under the same path

This bug is open. It came with the record of passed files in 0.8.0.

- **Found by** a tester of imports (a model).
- **Shows** when two machines keep different shares under one path. One machine's import starts first, and is slow or stops. The other's passes over its own files. The first is then refused at its end, and its work is discarded. Its rerun takes a new turn, and so undoes what was corrected or deleted since it began.
- **Cause.** `coordinator/data/imports/passed_files.py` knows a file's place only by its path, so it takes the other machine's file for another version of the same file.
- **Way round.** Give the shares different paths.
- **Why it is not fixed.** Only the files' IDs tell a share from a version, and the record lacks them. It was found too late to change that.
- **Test.** `test_two_machines_import_their_shares_side_by_side` in `tests/transfers/test_passed_files.py`. Its case `same` is expected to fail.
