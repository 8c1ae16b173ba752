# The root of a large coverage job scored every row alone

- **Found by** a model testing the fixes to subsets (`coverage-root-scores-all-rows`). It was never released.
- **Showed** as a root of 76 CPU seconds on 17M x 64 with k = 10,000, where 0.3.0's took 1.2. That grew with rows times k.
- **Cause.** The root read rows until every pick was seen to gain, so one idle pick made it read all. For a least gain it read all up to 18 times.
- **Fix.** The picks' own rows are tried first. The root stops once it holds a roomful of uncovered rows, and the picks that it has seen only once have under a
  ten-thousandth of the gain: those never seen have about as much. They count as idle. To pick anew for a least gain it reads 2^29 numbers, or as many rows as give that gain 200.
- **Tests.** `test_the_root_reads_no_more_pieces_than_it_takes_to_trust_the_picks` in `tests/tree/test_idle_picks.py`, and
  `test_a_large_least_gain_is_judged_on_a_part_of_the_rows` in `tests/tree/test_relisting.py`.
- **Now** the script's root takes 7 CPU seconds, for the same value.
- **Cost.** A pick that gains only from rows not yet read may give its place to an uncovered row.
- **Open,** with a case of the first test that is expected to fail. With weights no part of the rows bounds the rest, and where k is ample every uncovered row is needed. One task may then still read and score all.
  `tests/tree/test_one_task.py` has that case, and those of `--min-gain`.
