# A stored answer with a least gain got other rows' columns

- **Found by** a model testing jobs (`min-gain-columns-shift`).
- **Showed** as 99 of 100 labels and vectors of other rows, or an internal error, when a finished `--min-gain` job was asked for with other columns.
- **Cause.** The stored picks were scored with the select's request, so they were thinned and refilled again. The first thinning had a
  tolerance and the second had none. `rescored` then joined the columns by position.
- **Fix.** The request is resolved as a `score`. `rescored` refuses unless the IDs are the stored ones, in order.
  A gain that the root's tolerance of 1e-13 let through is reported as the least gain.
- **Test.** `tests/client/test_least_gain_columns.py`.
- **Cost.** None.
- **Tried** a cut with no tolerance: it dropped picks whose reported gain is exactly the least gain.
