# A token that was revoked while the recovery location was away worked after a restore

- **Found by** a tester of backups and restores (a model).
- **Showed** after `token revoke` had exited 3, and the catalog was lost before the location was back.
- **Cause.** The nodes heard of a revocation only after the location had it.
- **Fix.** If the location fails, the nodes get a file with the rights alone, and a restore takes the latest rights from either. It is no roll, since a later roll on the nodes would mark the location as an old copy.
- **Test.** tests/data/test_restore_rights.py: `test_a_revocation_while_the_location_was_away_outlasts_a_restore`.
- **Cost.** One more kind of file. The command still exits 3, since a restore could miss the three machines that have it.
