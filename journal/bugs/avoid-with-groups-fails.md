# `--avoid` with groups ended with an internal error

- **Found by** a model testing faults (`avoid-with-groups-fails`).
- **Showed** as a status of 500, when the only rows that pass were the first of one share.
- **Cause.** The census counted unchecked rows as candidates once a share's first rows had passed.
- **Fix.** It also counts the rows that were checked and passed. If an allotment needs more, the census is taken again with every row checked (the
  stage `recount`).
- **Test.** `tests/jobs/test_extremes.py`.
- **Cost.** One more sweep in the first round, for such jobs only.
