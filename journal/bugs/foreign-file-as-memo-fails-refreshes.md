# Another file under a memo's name failed every refresh

- **Found by** a model that copied a segment over the memos.
- **Showed** as an internal error, which quoted the file's first section. Nothing replaced the file, so it would have recurred for 40 days.
- **Cause.** A memo was accepted by its digests, and every file of a node has sound ones.
- **Fix.** Its first section must name the types of records. Otherwise the rows are scored plainly. Memos that were swapped among ranges, lists and objectives were already harmless.
- **Test.** `tests/cluster/test_memos.py`, `test_records_outlast_restarts_and_other_holders_and_need_not`.
- **Cost.** None.
