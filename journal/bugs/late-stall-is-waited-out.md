# A reader that stalled late in a long file was waited for too long

It came with [the second readers](../many-parts.md#the-last-files), and was never released.

- **Found by** a tester who compared their tests with the one that they replaced (a model).
- **How it showed.** A feed that stalled after 140 looks got its second reader at look 256. That is 19 minutes later.
- **Cause.** The gaps between tries doubled from the feed's first look, whether it went on or not.
- **Fix.** A part that takes over twice as long as any before it starts the count again.
- **Tests.** `test_a_stall_late_in_a_long_feed_is_not_waited_out_for_as_long_again` in `tests/transfers/test_racing.py`.
  The replaced test also showed that a feed which is slow for everyone is left to end. That had no successor, and is now `test_a_feed_that_is_slow_for_every_reader_ends_and_gets_few`.
