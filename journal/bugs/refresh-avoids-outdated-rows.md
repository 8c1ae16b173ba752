# A refresh avoided an outside set's old rows

- **Found by** a tester of refreshes (a model).
- **Showed** as 20 of 20 picks that were copies of rows to avoid.
- **Cause.** It inherited the automatic snapshot that the earlier job had taken.
- **Fix.** Refreshes and updates share one rule: a named snapshot is read again, and else the present.
- **Test.** `tests/cluster/test_refresh.py`: `test_a_named_snapshot_is_read_again_and_any_other_is_taken_anew`.
- **Cost.** None. See [the design](../what-has-changed.md).
