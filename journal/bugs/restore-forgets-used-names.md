# After a restore, a late request for a dropped collection changed its namesake

- **Found by** a model reading what backups leave out.
- **Showed** over plain HTTP: a delete or an insert with no header got 200 where it had got 412 before the restore, and a repeated create made the dropped collection again.
- **Cause.** Backups had neither `used-names/` nor `dropped-collections/`.
- **Fix.** They have both, and say of each collection whether its name had been used. A restore writes those marks before the collections, and the rest after.
  It also marks the names of collections that it leaves out, or that only other backups have.
- **Test.** `tests/data/test_restore_remains.py`: `test_a_late_request_for_a_dropped_collection_is_still_refused_after_restores`.
- **Cost.** Up to 65,536 names in a backup's file.
- **A name that no backup has** is lost with the catalog. [late-request-after-restore.md](late-request-after-restore.md) covers it.
