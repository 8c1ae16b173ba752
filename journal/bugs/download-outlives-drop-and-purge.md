# A download went on through a drop and a purge

- **Found by** a tester of purges and backups (a model).
- **Showed** as 28 MiB, with the purged row, that were sent after the purge had returned.
- **Cause.** The download watched for purges of its collection's uid, and a purge after a drop has another.
- **Fix.** It watches by name and owner, also those of a dropped annotation's relatives. The record of a drop keeps them.
- **Test.** `tests/data/test_purge_lineage.py`: `test_a_download_is_cut_off_by_its_owners_purge_after_a_drop`.
- **Cost.** Only a download whose source is gone reads more. If 0.5.0 dropped that source, any purge cuts it off.
