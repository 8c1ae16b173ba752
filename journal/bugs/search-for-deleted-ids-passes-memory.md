# A node searched for all the IDs of a delete at once, whatever its memory

- **Found by** `test_a_delete_of_narrow_rows_is_sealed_within_the_memory_of_its_box`, which failed once, at 296 MB against 295.
- **Wrong guess:** the seal, as the test's name suggests. Sampling each node by phase showed the seal at 80 MiB, and the `delete` call itself at 261 MiB.
- **Cause.** A delete tells which snapshots still hold its rows. One node looked for all 750,000 IDs in one pass, which asked for no room. That took 110 MiB of heap and mapped 100 MiB of keys.
  So the test always ran close to its limit, and sampled the peak only now and then. A purge's search, and the estimate before an erasure, went the same way.
- **Fix.** All three go a range of hashes at a time, with about 65,536 IDs in each. Asking for room instead would have made a delete wait behind jobs.
- **Test.** `tests/node/test_searching.py`. The memory test and its limit are unchanged.
- **Cost.** None that was seen. In one run each, on a busy core, the peak in that call fell from 261 to 82 MiB, and its time from about 2.7 s to 1 s.
- **Left.** After the seal, a node still reaches 213 MiB, of which up to 140 are mapped pages of files, which the system can take back. It looks like upkeep reading a whole tablet's keys (`from_keys`), and was not traced.
