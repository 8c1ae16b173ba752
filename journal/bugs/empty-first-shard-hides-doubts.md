# An empty first shard hid every doubt about the vectors (fixed)

- **Found by** a tester (a model).
- **Showed** as packed bits with no note, if `part-0` had no rows, as Spark's often has.
- **Cause.** Only the first shard's first rows were examined.
- **Fix.** The first shard that has rows is, by the client and by the nodes.
- **Test.** `test_an_empty_first_shard_hides_no_doubt`.
