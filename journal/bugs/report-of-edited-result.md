# A result that had lost rows was reported

- **Found by** a model testing the clients (`report-of-edited-result`).
- **Showed** as shares that summed to 200%.
- **Cause.** Only the sum of the gains was checked.
- **Fix.** A result's table carries a digest of its picks in order. Files of 0.3.0 have none, so the count of picks is compared with
  k, the map and the groups. None of 580 results of all four releases was refused, and all 144 old ones that had lost their idle picks were.
- **Open.** An old file that was sorted passes: gains need not decrease, and nothing else in it ties an ID to a place. So does one that lost idle picks
  past the 300th, if its job could end short of k. The first has a test that is expected to fail.
- **Tried** on 0.3.0. A result that pyarrow reads and writes again has the very same bytes, so a second saving leaves no trace. Gains rose at 12 to 43 places in three of
  five untouched results, by up to a half, and sorting by gain would pass such a test anyway. Examples and the map name picks by place alone, and the file has no vectors to check them by.
- **Test.** `tests/readers/test_kept.py` and `test_rare_inputs.py`.
- **Cost.** None that was noticed.
