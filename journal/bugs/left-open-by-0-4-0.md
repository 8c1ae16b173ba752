# What became of the bugs that 0.4.0 left without a script

| Bug | Outcome | Test, in `tests/` |
|---|---|---|
| A restore brings purged rows back, or forgets a purge that waits | Fixed by the [recovery location](../recovery-location.md), and [refused](restore-trusts-old-witnesses.md) where a purge cannot be ruled out | `data/test_restore_away.py`, `data/test_restore_no_location.py` |
| A lost catalog takes changes, and two restores do not shut each other out | Fixed by [generations](../generations.md), whose [quorums now meet](quorums-counted-other-machines.md) | `data/test_generations.py` |
| A late `DELETE` or retry takes effect after a restore | [Both](late-request-after-restore.md) are [refused](untimed-retry-after-restore.md) for one request window | `data/test_after_restore.py` |
| `--min-gain` falls short of greedy | [Fixed, but for a case that needs all pairs](min-gain-list-short-of-greedy.md) | `tree/test_relisting.py` |
| A sorted old result has examples beside the wrong picks | Fixed | `readers/test_rare_inputs.py` |
| A returning etcd member's copy votes before it is compared | [Fixed](returning-member-copies-damage.md), unless the third member is down as well. Nothing is then left to compare with | `faults/test_catalog_damage.py` |
| A filtered frame's Parquet file gives row numbers | Refused, as in Python | `readers/test_ids_of_rows.py` |
| Two models' tables are read as one set | Refused, [where the input can tell](named-shards-restart-ids.md) | `readers/test_which_files.py` |
| One `auto` threshold for groups of different widths | [Fixed](../auto-for-each-group.md) | `client/test_groups_of_different_widths.py` |
| `export` refuses a `read` token | Fixed | `operations/test_access.py` |
| 413 just after a team has dropped its collections | [Fixed](quota-burst-refused.md#a-count-from-before-a-delete) | `data/test_stale_counts.py` |
