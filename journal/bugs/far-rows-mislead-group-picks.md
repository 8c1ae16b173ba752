# Under rbf, rows of 1e19 and more misled a group's picks

- **Found by** a model testing the fixes to subsets (`far-rows-mislead-group-picks`). 0.3.0 has it too.
- **Showed** as a pick worth under 0.01 of greedy's, on 8 of 31 seeds with weights.
- **Cause.** The squared distance of two such rows overflows float32, and the search that serves many groups in one call took it for 0.
- **Fix.** A group with such a row gets a search of its own, as a plain job does. None of the 31 is then under half.
- **Test.** `test_rows_too_far_for_float32_do_not_seem_to_serve_each_other` in `tests/tree/test_few.py`.
- **Cost.** One more look at the rows under `rbf`. Very many such groups take longer.
