# A drain of silent nodes ended while a backup's files lay only on them

- **Found by** a model testing the reworked drains (`paused-drain-loses-backup`).
- **Showed** as "Drained 3 nodes" for three paused machines, and a backup that could not be restored once they were wiped.
- **Cause.** A file that only a backup needs has no holders on record. They came from the nodes' answers, so a node that had not answered counted as holding none. Likewise for a lost catalog's files.
- **Fix.** Such a file that is short of copies counts against every draining node that is silent, and so does a lost catalog.
- **Tests.** `tests/data/test_drains.py`, the two on a silent node.
- **Cost.** The drain of a dead node does not end while a backup lacks a file for good. `medoid nodes remove` takes a dead node without one.
