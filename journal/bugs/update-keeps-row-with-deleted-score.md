# An update missed a deleted score

- **Found by** a reviewer of the known issues (a model).
- **Showed** as 20 rows with stars dropped for rows with none.
- **Cause.** Only entries written since were followed, and a delete leaves none.
- **Fix.** The value of `--prefer` is compared with that at the kept epoch.
- **Test.** `tests/cluster/test_changes.py`: `test_a_deleted_score_is_seen_and_one_that_is_written_again_is_no_change`.
- **Cost.** The annotation's outdated entries stay on disk until the update, and format 8. See [the design](../what-has-changed.md).
