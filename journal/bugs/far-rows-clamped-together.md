# Under `rbf`, many rows past 1e17 misled the picks

- **Found by** a model testing the fixes to subsets (`far-rows-clamped-together`).
- **Showed** as 0.03 of greedy's value, with 1,200 of 1,500 rows of 4 numbers near 1e20. The value was exact.
- **Cause.** The search clamped coordinates to 1e17, so such rows fell on a few corners and looked like piles.
- **Fix.** A far coordinate is folded into the range: each stretch of 2^55 moves, whole, to a place that its hash decides. Copies stay copies, near numbers keep
  their distance, and others meet by a chance of about 2^-23 for each coordinate. The script now has 1.00 of greedy. Scattered rows, piles and single far columns of
  1e18 to 1e37, in 1, 4 and 64 dimensions on five routes, had 0.77 or more. At 1e15, in 1 and 4 dimensions, the least was 0.80.
- **Tests.** The last of `tests/tree/test_few.py`, and `test_far_numbers_stay_apart_and_have_the_same_bits_in_every_kernel`.
- **Cost.** None was measured. Rows within the range have the same codes as before.
- **Not taken.** Rescaling by a power of two would cost every `rbf` job a sweep, and no power holds both 1e37 and a gamma of 1.
