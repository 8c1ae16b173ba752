# A full catalog could not list 500 snapshots

- **Found by** a tester (a model).
- **Showed** as a `snapshot list` that waited and failed, while other reads went on.
- **Cause.** A mirror of a large table writes a mark to find the present in etcd's history. The refused put was tried again until the catalog counted as unreachable, which is the one failure after which a mirror does not scan.
- **Fix.** A full catalog is an error of its own. The mark does not wait for room, so the mirror scans at once. Other writes wait as before.
- **Test.** `tests/catalog/test_mirror.py`, `test_it_scans_while_the_catalog_is_full`.
- **Cost.** While the catalog is full, each refresh reads the whole table.
