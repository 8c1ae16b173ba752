# A lost catalog that came back acknowledged inserts

- **Found by** a model testing restores. It restored with two of five machines away, and then started the lost members beside those two.
- **Showed** as a 200 for the first insert, whose row no served catalog has.
- **Cause.** After a start, a write waited only for the nodes' word. That was enough while a restore had to tell all machines but one.
- **Fix.** After a start or a long pause, every request also waits up to 2 s for the recovery location.
- **Not chosen.** Asking it for each write, as for other changes. With this fix, the slowest of 220 inserts took 0.08 s while the location hung for 70 s. Each would have waited 2 s.
- **Test.** `tests/data/test_generations.py`: `test_the_location_stops_a_catalog_whose_nodes_have_missed_the_restore`.
- **What that left.** A lost catalog that ran throughout the restore could write to the absent machines for 10 s more, or for as long as it could not reach the location.
  Other changes had the same hole, since two machines could stand in for the location. And a request was judged as it arrived, however long its body then took.
- **Second fix.** Quorums that meet: see [generations](../generations.md#who-can-vouch-for-a-catalog). Test: `test_a_catalog_that_runs_through_its_restore_acknowledges_nothing_after_it`.
