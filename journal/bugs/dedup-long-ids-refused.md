# `dedup` with long IDs asked for too much memory

- **Found by** a tester of the search's fixes (a model). It came with the fix for such IDs, and was never released.
- **Showed** as a late 413 for 250,000 rows with IDs of 1,000 bytes under `--memory 3.2G`.
- **Cause.** Tasks were now planned by their IDs' real size, but cut by rows alone.
- **Fix.** The answer is cut into more ranges as its IDs get longer.
- **Test.** `test_dedup_cuts_its_answer_finer_for_long_ids`.
- **Cost.** An answer with long IDs has more parts.
