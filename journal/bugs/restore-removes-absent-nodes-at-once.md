# A restore could remove the absent machines at once

- **Found by** a fault run with `--veterans --restore`, seed 7209. A purge after the restore had to wait for one machine's nodes, and ended without them. The log said "removed, after 100000161 s of silence".
- **Cause.** A restore puts the cluster's clock forward by 10^8 s. A node's silence was the difference between the clock now and the clock when a survey first missed it.
  If that survey had the time from before the leap, the hour of `--remove-after` had passed at once. That is always so for a node that joins the new catalog and dies before the restore.
  For one that never joined, as in the run, it takes a race: a coordinator keeps the clock for 2 s, so a round just after the restore can still have the old time. That race was inferred from the log's times, and not reproduced.
- **Harm.** No row was lost, since a node is removed only once its files have their copies elsewhere. But a purge was reported done, and `status` was healthy, an hour early, while that machine's disk held the purged rows.
- **Fix.** A time from before the leap is passed over, so the wait begins anew. Deleting the record in the restore's last transaction would not have stopped a round that has the old time.
- **The rest of its kind.** Every other difference of the cluster's times was read. Restored records are shifted by the leap, and the jobs' timeline reads its time and its revision in one transaction.
  The time for which a duty has failed can still span the leap. That only words a problem which is real.
- **Test.** `test_a_restores_leap_of_the_clock_counts_as_no_silence` in `tests/operations/test_removing_dead.py`.
