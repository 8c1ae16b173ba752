# A seal left rows with two copies that had had three

Partly open.

- **Found by** a reader of the code (a model), as a sibling of [the merge](merge-takes-third-copy-away.md).
- **How it showed.** A batch had three copies, one of three machines stopped, and five seconds later its rows were in a segment with two. So were the small segments that the seal had folded in, and the layout.
- **Fix.** A seal that only age calls for can wait, and is published only if no row loses a copy by it.
- **Test.** `test_merges_and_seals_wait_for_the_third_machine`.
- **Cost.** During such an outage up to half an epoch stays unsealed, so the next snapshot takes longer, and `status` says that sealing lags.
  A tester found three more: [row counts](outage-freezes-row-counts.md), [quotas](outage-keeps-quota-full.md) and [a full disk](full-disk-never-freed-by-deletes.md).

## What is left

A snapshot, a job, a backup, a purge or a large backlog needs its seal at once, and the service is promised to go on with two of three machines. That seal still writes two copies, and repair makes the third.
Rows are lost only if both other disks are lost before then, so all three machines must fail. `test_a_snapshot_during_an_outage_takes_no_copy_away` is expected to fail.

Three ways were worked through on paper, and none was built.

| Way | Why not |
|---|---|
| The seal waits | One machine of three would stop every job |
| The third machine keeps the files that the seal replaced | Nothing could read them. The lost segments also hold writes with two copies, which may have deleted any older row |
| The catalog keeps the last head that had three copies, and its batches, and `accept-loss` falls back on them | This would work. But purges, backups, splits, imports' counts and garbage collection would all have to know of a second head, and a mistake there brings purged rows back |
