# A restore without some machines deleted their files when they came

- **Found by** a model testing the operator's tools (`skip-lost-deletes-absent-files`).
- **Showed** as 95 of a backup's 100 segments left, a minute after three late machines had joined.
- **Cause.** An unsure restore replaced the backup's hold by a list of the files that it could see.
- **Fix.** It only adds to the hold that it finds. The hold names the disks that it has seen, and garbage collection passes over any other until that disk's files have joined the hold.
- **Test.** `tests/data/test_restore_no_location.py`: `test_files_on_machines_that_are_only_late_outlive_a_restore_without_them`.
- **Cost.** Those files stay until the restored backup is released.
