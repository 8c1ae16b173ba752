# Verdicts on pinned scores were refused, and no update helped

- **Found by** a tester of the rule for verdicts (a model).
- **Showed** as a refused `select --with unique --with quality`, after `dedup --with quality@v1` and one corrected score. The update that the message asked for judged no row. Release 0.7.0 ran that select.
- **Cause.** The check dropped the `@v1`, and compared the reader's scores with the judged ones. The update kept it.
- **Fix.** The check takes any other snapshot of a pinned annotation as one that the reader did not name.
- **Test.** `tests/cluster/test_changes.py`: `test_verdicts_on_a_pinned_snapshot_are_read_beside_later_values`.
- **Cost.** None. The last job's pins also count for the earlier snapshots of its verdicts, since only its options are kept.
