# The rerun of an import that the backup did not know wrote purged rows

- **Found by** a tester of backups and restores (a model).
- **Showed** as exit 0 and the purged rows, when a stopped import was run again after a restore, as the manual says.
- **Cause.** A purge's bar reached only the backups that had the import.
- **Fix.** The roll names each bar with the fingerprints of the imports that it binds. A restore keeps those for a week, and the first import with such a fingerprint adopts them. Restoring the import itself would have kept its place too, but would have put an import that the backup lacks in the way of snapshots.
- **Test.** tests/data/test_purge_restored_imports.py: `test_nor_does_the_rerun_of_one_that_began_after_the_backup`.
- **Cost.** One more small read for each part of an import.
- **Left.** The rerun takes a new turn. It writes the rows of purges that came after the restore, and so does one whose collection the backup lacks, or whose input has another fingerprint. `test_the_rerun_of_one_that_the_backup_lacks_keeps_its_turn` shows each, and is expected to fail.
