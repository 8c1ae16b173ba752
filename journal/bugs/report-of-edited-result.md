# A result that had lost rows was reported

- **Found by** a model testing the clients (`report-of-edited-result`).
- **Showed** as shares that summed to 200%.
- **Cause.** Only the sum of the gains was checked.
- **Fix.** A result's table carries a digest of its picks in order. Files of 0.3.0 have none, so the count of picks is compared with
  k, the map and the groups. None of 580 results of all four releases was refused, and all 144 old ones that had lost their idle picks were.
- **Sorted files.** An old file that was sorted passes: gains need not decrease, and nothing else in it ties an ID to a place. Its report showed examples
  beside the wrong picks. Refusing all old files would punish the untouched ones, so a table with no digest is now read without its examples. That goes by
  the digest and not by the release, since a result that was downloaded as Arrow has none either. Its chart of value by rank follows the file's order.
- **Open.** An old file that lost idle picks past the 300th passes, if its job had a target or rows to avoid, or groups that the file does not list. No check can tell: the file does not say how many
  candidates there were, so a whole result of a job with fewer looks the same. Its value and gains are still right. Given points no longer excuse a short list, since the file does say how many they were
  (`test_a_result_with_no_digest_that_lost_its_last_idle_picks_is_refused`).
- **Tried** on 0.3.0. A result that pyarrow reads and writes again has the very same bytes, so a second saving leaves no trace. Gains rose at 12 to 43 places in three of
  five untouched results, by up to a half, and sorting by gain would pass such a test anyway. Examples and the map name picks by place alone, and the file has no vectors to check them by.
- **Test.** `tests/readers/test_kept.py` and `test_rare_inputs.py`.
- **Cost.** None that was noticed.
