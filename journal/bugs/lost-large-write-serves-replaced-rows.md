# Rows that a large lost write had replaced were served again

- **Found by** a tester (a model).
- **How it showed.** 40,000 rows were replaced in one call, which was lost before its seal. After `accept-loss` all the old versions were served.
- **Cause.** The catalog has no room for the fingerprints of over 32,768 inserted rows, or of a larger write behind a backlog, so none were kept.
- **Fix.** They go to a file with five copies, before the commit. It is named only beside the batch and is not repaired, since a seal follows within seconds.
  If it is lost too, nothing tells which rows the write touched: one of new IDs would leave the same disks. `accept-loss` then refuses, unless `--keep-outdated` says to go on.
- **Tests.** `test_a_large_lost_write_takes_the_rows_that_it_outdated` and `test_a_lost_write_of_unknown_ids_is_named_for_good`.
- **Cost.** A large write waits for one more file, of 4 bytes an ID. The time was not measured. Imports write none.
