# An empty disk passed for one whose ID was not on record

- **Found by** a model reproducing the list of known bugs (`upgraded-empty-disks-undo-purge`).
- **Showed** as purged rows after a restore with two empty disks, in a cluster that had been upgraded from 0.2.0.
- **Cause.** A coordinator of 0.2.0 dropped a joining node's disk ID, and a missing ID matched every disk.
- **Fix.** Without an ID on record, a disk is present only if it shows a file of the lost catalog.
- **Test.** `tests/data/test_restore_doubts.py`.
- **Cost.** Such a node that never had a file counts as away.
