# Repaired rows got no fallback in a second outage

- **Found by** a tester of the [fallbacks](seal-takes-third-copy-away.md) (a model).
- **How it showed.** Rows were written while one machine was away, and repaired. It failed again at once, a seal folded their segment, and the other two disks were lost. The rows went.
- **Cause.** The first outage's base had not been released yet, so no new one was noted, and the old one takes those writes for lost.
- **Fix.** A head of which every file has three holders always becomes the new base.
- **Test.** `test_rows_that_were_repaired_outlive_a_second_outage`.

## When only some were repaired

A base is a whole layout, so at first a seal or merge could still take the repaired writes back to two copies. Noting such a layout as a further base would have added one for each seal beside a slow disk.

Now a base also lists each segment that another machine had when a later head dropped it, with its epochs. A replay fills a gap with those first, then with the base's own, and seals only the rest again.
So it no longer needs all of a base, nor its layout: where nothing is left, as on a disk that came back empty, the lost segment's list says which older rows go.
The tests are the case `partly`, and `tests/data/test_second_outages.py`. It costs about 150 bytes for each such segment, in a record that every seal of the outage writes.
Its author then found two mistakes by reading. A segment that was listed again kept its old place in the order, so one that a purge had erased whole could come back. And after a purge, a base that was gone could cost a sound segment.
`tests/coordinator/test_kept_segments.py` shows both, and has the expected failure for the purge below.

## What is left

- A collection lists 2,048 such segments at most, the largest ones.
- A purge takes tombstones out of segments, which then cannot follow older files that still have its rows. So segments are listed as they were before its first rewrite, and after that only a tablet's oldest, or one that began later.
  A segment that was rewritten since such a purge began, and was then repaired, can therefore still be given up. Mending that would take each purge's IDs in the fallback, and would retire the snapshots after it.
