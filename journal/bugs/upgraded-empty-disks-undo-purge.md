# An empty disk passed for one whose ID was not on record

- **Found by** a model reproducing the list of known bugs (`upgraded-empty-disks-undo-purge`).
- **Showed** as purged rows after a restore with two empty disks, in a cluster that had been upgraded from 0.2.0.
- **Cause.** A coordinator of 0.2.0 dropped a joining node's disk ID, and a missing ID matched every disk.
- **Fix.** Without an ID on record, a disk is present only if it shows a file of the lost catalog. That alone refused restores with idle nodes, as a model testing the operator's tools found (`idle-nodes-block-restore`). So a node that the backup names as no holder counts with its machine's others, and missing IDs are asked for before each roll.
- **Test.** `tests/data/test_restore_no_location.py`.
- **Cost.** A machine of 0.3.0 with no ID on record and no file counts as away.
