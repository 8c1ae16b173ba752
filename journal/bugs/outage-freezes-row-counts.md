# Row counts stood still while one of three machines was down

Partly open. It came with [the fix to seals](seal-takes-third-copy-away.md).

- **Found by** a tester of the fixes to copies and votes (a model).
- **How it showed.** A collection that was given 5,000 rows during the outage was listed with none until someone took a snapshot.
- **Cause.** The count is that of the last seal. Every seal for age was skipped while too few machines were up, even if no row had a copy to lose.
- **Fix.** Such a seal is skipped only if a waiting batch or the layout has more copies than a new file can get. The check in `Layouts.update` still has the last word.
- **Test.** `test_rows_that_have_no_copy_to_lose_are_counted_during_an_outage`.
- **Cost.** During such an outage, each look at a waiting collection reads its head from the catalog.

## What is left

The count of a collection that has older rows still stands still, until the machine is back or a snapshot or job seals. Snapshots and jobs see every row.
Any seal replaces the layout, and all the older rows would then hang on its two copies. Adding up the waiting batches is no cure, since only a seal learns which of their rows replace or delete others.
The second head that the seal's entry describes would cure this too. `test_the_count_of_an_older_collection_moves_during_an_outage` is expected to fail.
