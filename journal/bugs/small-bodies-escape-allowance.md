# Four small inserts exhausted a coordinator

- **Found by** a model testing the guards (`small-bodies-escape-allowance`).
- **Showed** as 7 GB for four bodies of 350 KB.
- **Cause.** The allowance counted bytes as sent.
- **Fix.** Rows that a coordinator prepares first wait for six times their unfolded size, in an allowance of 2 GiB a team and 3 GiB in all. What
  needs more goes alone.
- **Test.** `tests/operations/test_unfolding.py`.
- **Cost.** Such requests may wait up to 20 s, and then get 429.
- **Tried.** Nothing that failed.
