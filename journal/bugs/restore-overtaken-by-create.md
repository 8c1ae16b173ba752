# Others could write during a restore

- **Found by** a model testing the operator's tools (`restore-overtaken-by-create`).
- **Showed** as a loader's new collection in place of the backup's, with exit 0, and internal errors from every later backup.
- **Cause.** That the catalog was unused was checked once, at the start.
- **Fix.** A create and every change of a layout compare that no restore is unfinished, and looking up a collection is refused then. The steward and the sealer rest. So a rerun that finds other files on the nodes can undo the first attempt, which used to keep a snapshot that a purge had retired. A backup passes over a kept job that this bug left without a collection. `tests/faults/test_restores.py` then showed that a loader who had waited got a ticket from the old clock, so a lookup reads the clock first.
- **Test.** `tests/data/test_restore_guards.py`, on what acts meanwhile, and on a create; the rerun is in `tests/data/test_restore_away.py`.
- **Cost.** No collection can be read until the restore has ended. A create and a seal each read etcd once more.
