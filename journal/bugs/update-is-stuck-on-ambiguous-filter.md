# An update could not take the cast that it asked for

- **Found by** a tester of updates and annotations (a model).
- **Showed** as two refusals that pointed at each other, once a float32 column had come as float64.
- **Cause.** The filter's text could not change.
- **Fix.** It may gain casts. The recipe notes how its columns were written, so just the rows that the cast turns are judged.
- **Test.** `tests/cluster/test_changes.py`: `test_a_filter_that_has_become_ambiguous_takes_a_cast`.
- **Cost.** None. See [the design](../what-has-changed.md).
