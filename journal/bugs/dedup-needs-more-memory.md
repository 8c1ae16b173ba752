# `dedup` asked for more memory than 0.5.0 did

- **Found by** a tester of the search's fixes (a model). Both cases came with fixes to `dedup`, and were never released.
- **Showed** as 413 for 250,000 rows with IDs of 1,000 bytes under `--memory 3.2G`, and for 500,000 x 64 rows at a threshold of 0.35 under 1G.
- **Cause.** Tasks were now planned by their IDs' real size, but cut by rows alone. And at a low threshold one task now takes all rows, up to 3 GB.
- **Fix.** The answer is cut into more ranges as its IDs get longer.
- **Left.** The second case is the price of keeping 2.5 times fewer rows. Going back to regions on a small box would make the verdicts depend on the machines. The refusal names the memory that is needed.
- **Test.** `test_dedup_cuts_its_answer_finer_for_long_ids`.
- **Cost.** An answer with long IDs has more parts.
