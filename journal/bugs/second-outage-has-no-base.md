# Repaired rows got no fallback in a second outage

Partly open.

- **Found by** a tester of the [fallbacks](seal-takes-third-copy-away.md) (a model).
- **How it showed.** Rows were written while one machine was away, and repaired. It failed again at once, a seal folded their segment, and the other two disks were lost. The rows went.
- **Cause.** The first outage's base had not been released yet, so no new one was noted, and the old one takes those writes for lost.
- **Fix.** A head of which every file has three holders always becomes the new base.
- **Test.** `test_rows_that_were_repaired_outlive_a_second_outage`.

## What is left

A base is a whole layout. If the second outage begins while only some of the first one's writes are repaired, a seal or merge can still take those back to two copies. Rows that were acknowledged with three are not at risk.
Noting such a layout as a further base does not help: a replay needs all of a base's segments, and beside a slow disk there would be one for each seal. It would take a base for each segment, which was not built.
The test's case `partly` is expected to fail.
