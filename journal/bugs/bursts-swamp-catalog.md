# A burst of plain requests made the catalog seem out of reach

- **Found by** a model fixing [bursts of submissions](many-beginnings-swamp-catalog.md), and reproduced by another. It has no script.
- **Showed** as 503 for 570 of 600 reads of a collection that came at once, with the whole cluster on one core of a crowded machine. Deletes had 579, snapshots 560 and tokens 486.
- **Cause.** Each request called etcd at once, on a new TLS connection. All were late together, and a call that is given up after a second closes its connection, so each retry cost as much again.
- **Fix.** A process makes 32 calls to etcd at a time. The wait for a turn counts against a call's 10 s only while calls fail, so a real outage is told about as soon as before.
- **After it** the same bursts had 0, 2, 0 and 0 answers of 503, at a load of 200 on 32 cores. 600 creations and 600 drops had none.
- **Second cause.** 400 threads of one client, inserting on that same core, still had only 44 successes. Each pinged twice a second, took the late answers for silence, and sent copies.
  A client's threads now share their pings. Then 395 succeeded, while other programs used the core too. On three cores all 400 did, in 4 s.
- **Test.** `tests/catalog/test_bursts.py`, and `test_the_threads_of_a_burst_share_their_pings` in `tests/client/test_transport.py`.
- **Cost.** In a burst, a coordinator's own rounds wait in the same queue. Its lease does not. A request can still get 503 if its own call takes over 10 s.
