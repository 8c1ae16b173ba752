# A fallback brought back deleted rows of a segment that had survived

- **Found by** the author of the fix for [second outages](second-outage-has-no-base.md) (a model).
- **How it showed.** Rows of an outage were repaired, and some were then deleted in a segment that was lost. After `accept-loss` they were there again.
- **Cause.** The lost epochs were sealed again on the base alone. It lacked those rows, so the deletes left no tombstones.
- **Fix.** Each epoch is sealed on the very segments that it will follow. Those may have been pruned, so the ranks of an import stay while a fallback has one of its writes. No test covers those ranks.
- **Test.** `test_a_lost_delete_still_hides_the_rows_of_a_repaired_segment`.
- **Cost.** One more read of the catalog in each round of merges.
