# A refresh refused its own `--given-where`

- **Found by** a reviewer of the known issues (a model).
- **Showed** as exit 2 until the filter was typed again.
- **Cause.** Nothing said that the job's list had only the filter's rows.
- **Fix.** The result says so, and the filter is inherited.
- **Test.** `tests/cluster/test_refresh.py`: `test_given_points_are_neither_stale_nor_dropped`, which used to expect the refusal.
- **Cost.** A field of the result. See [the design](../what-has-changed.md).
