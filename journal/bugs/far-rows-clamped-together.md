# Under `rbf`, many rows past 1e17 mislead the picks

- **Found by** a model testing the fixes to subsets (`far-rows-clamped-together`).
- **Showed** as 0.03 of greedy's value, with 1,200 of 1,500 rows of 4 numbers near 1e20. The value was exact.
- **Cause,** by reading. The search clamps coordinates, so such rows fall on a few corners and look like piles.
- **Open.** No fix was tried, but for [a few such rows in a group](far-rows-mislead-group-picks.md).
- **Test.** The last of `tests/tree/test_few.py`, expected to fail.
