# A purge just after a drop was done before the files were gone

- **Found by** a tester who checked records against the promises (a model).
- **Showed** as segments with the purged rows on running nodes, for some seconds after the command had returned.
- **Cause.** A purge watches only the segments that bear its own uid, and the stand-in for dropped collections has none.
- **Fix.** It also watches those of the dropped collections and annotations that it reaches.
- **Test.** `test_the_purge_of_a_dropped_collection_waits_for_its_segments` in tests/data/test_purge_lineage.py.
- **Cost.** Such a purge takes those seconds longer.
