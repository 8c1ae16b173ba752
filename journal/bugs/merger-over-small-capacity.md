# A merger took more picks than a small capacity

- **Found by** the property test of capacities, `test_a_capacity_is_kept_or_refused_with_one_that_works`.
- **Showed** with one partition of 9 rows, k = 1 and a capacity of 8, by region: a merger got all 9. So did 105 of 2,304 tiny plans. No answer was wrong.
- **Cause.** One region of one leaf was shared out among mergers only if it passed their memory, not if it passed the capacity.
- **Fix.** It is now shared out at the capacity too, if the root can take an offer from each merger. Plans that kept the capacity are unchanged.
- **Test.** That case is an example of the same test. Its count of a merger's picks knew nothing of such shares. It now does, and checks that they add up to all picks.
- **Cost.** Each of those mergers still downloads the leaf's whole region, and searches its own share.
- **Tried.** Sharing out once for memory and again for the capacity: the second forgot the first's shares, and `test_sieve.py` failed.
