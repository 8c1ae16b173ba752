# An old copy of the recovery location undid a purge

- **Found by** a tester of purges and backups (a model).
- **Showed** as a purged row after a restore that exited 0, with every node up and current.
- **Cause.** Only a later mend on a node gave an old copy away, and mends come some time after the acknowledgement.
- **Fix.** A short roll goes to every machine that answers, before the purge is acknowledged. See [restore-trusts-old-witnesses.md](restore-trusts-old-witnesses.md).
- **Test.** `tests/data/test_restore_locations.py`: `test_an_old_copy_of_the_location_shows_though_no_backup_was_mended`.
- **Cost.** One small file on each machine for each purge.
