# A burst of plain requests makes the catalog seem out of reach

- **Found by** a model fixing [bursts of submissions](many-beginnings-swamp-catalog.md), and reproduced by another. It has no script.
- **Showed** as 503 for 570 of 600 reads of a collection that came at once, with the whole cluster on one core of a crowded machine. Deletes had 579, snapshots 560 and tokens 486.
- **Cause.** Each request called etcd at once, on a new TLS connection. All were late together, and a call that is given up after a second closes its connection, so each retry cost as much again.
- **Tried, and undone.** A process made 32 calls to etcd at a time. That [stalled inserts and reads](etcd-queue-stalls-inserts.md), which was worse.
  With it, the same bursts had 0, 2, 0 and 0 answers of 503, at a load of 200 on 32 cores. 600 creations and 600 drops had none.
- **Second cause.** 400 threads of one client, inserting on that same core, still had only 44 successes. Each pinged twice a second, took the late answers for silence, and sent copies.
  A client's threads now share their pings. That fix stays. With both changes 395 succeeded, while other programs used the core too. On three cores all 400 did, in 4 s.
- **Test.** The first of `tests/catalog/test_bursts.py`, expected to fail, and `test_the_threads_of_a_burst_share_their_pings` in `tests/client/test_transport.py`.
- **Fix.** [Whole requests are admitted](../overload.md), and [reads share their trips](../etcd-trips.md). The expected failure is of bare calls, below both, and remains.
- **Tried, and dropped.** Counting a call's patience anew while calls that began with it get late answers. Half of the test's burst still failed: a member that works off abandoned calls gives no answer at all meanwhile.
