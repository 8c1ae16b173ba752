# `1.10` and `1.1` became one number

- **Found by** a review of the known issues (a model).
- **Showed** as a filter on `version` that could not tell the two apart.
- **Cause.** Both are floats, in CSV and in folders' names.
- **Fix.** A column stays text, with a note, if the whole input has two such texts for one number, and its floats all look like versions: few, with up to three decimals, and none like `1.05`.
- **Considered.** Text wherever two spellings give one number. Scores from two writers, with `0.5` and `0.50`, would then be compared as text.
- **Left.** Without `1.1` in the same import, nothing tells `1.10` from a price. Quotes do.
- **Test.** `test_versions_that_would_be_one_number_stay_text` in `tests/readers/test_whole_input.py`.
- **Cost.** Hand-typed prices with both `1.1` and `1.10` [may become text](prices-become-text.md). A reader's header between nodes has one more field at its end, which earlier releases pass over.
- **Closed** in 0.7.0. The pair is refused until `--types` says which is meant ([why](../guessing-only-to-refuse.md)).
