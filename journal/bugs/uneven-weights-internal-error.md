# Very uneven weights ended a job with an internal error

- **Found by** a model testing jobs (`uneven-weights-internal-error`).
- **Showed** as `ZeroDivisionError`, in two places.
- **Cause.** A light sampled row arrived with a weight of 0, and the sieve divided by it. In `Urn` a quotient underflowed, so a row that could be
  drawn had no size.
- **Fix.** The sieve leaves such rows out. Every row of some importance has a size of at least 1.
- **Test.** `tests/jobs/test_extremes.py`.
- **Cost.** None.
