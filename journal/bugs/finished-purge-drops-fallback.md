# A purge that ended threw the fallback away

It came with the [fallbacks](seal-takes-third-copy-away.md).

- **Found by** a tester of that fix (a model).
- **How it showed.** A row was written and purged during an outage, and two disks were lost. The purge finished, and `accept-loss` then gave up every row.
- **Cause.** A fallback was released once one of its purges had ended, so that it could not undo that. I had assumed that a purge outlasts the kept files, but it does not wait for those that a searched backup has too.
  `accept-loss` itself ends such purges before its replay, with the same effect.
- **Fix.** The rule is turned round. A purge is not done while a fallback names it, and its end releases nothing.
- **Test.** `test_no_end_of_a_purge_releases_a_fallback_that_is_needed`.
- **Cost.** After an outage, such a purge is done only when repair is.
