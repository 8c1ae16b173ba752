# An `accept-loss` that was cut short threw the fallback away

- **Found by** a tester of the [fallbacks](seal-takes-third-copy-away.md) (a model).
- **How it showed.** After a purge in the outage, the coordinators were killed during `accept-loss`. Its repeat gave up most of the rows that had had three copies.
- **Cause.** It ends the purge before its replay, and the end of a purge released the fallback.
- **Fix and cost.** Those of [the purge that ended by itself](finished-purge-drops-fallback.md).
- **Test.** `test_no_end_of_a_purge_releases_a_fallback_that_is_needed`.
