# Prices with both `1.5` and `1.50` became text

- **Found by** a tester of imports (a model). It came with [the fix for versions](versions-become-one-number.md), and was never released.
- **Showed** as a refusal of `price > 5`, after two writers' shards were imported together.
- **Cause.** Any such pair among few values was taken for versions.
- **Fix.** In versions, what follows the point counts up from 0. A column in which those numbers leave a gap of more than 20 is read as numbers, as in 0.5.0.
  That first rule still took scores in tenths for versions, where one writer gave `0.1 0.2` and another `0.10 0.20`. So a column is numbers too if it has several longer forms and all end in 0.
- **Left.** The bytes do not always tell. Versions `1.5` and `1.50` with none between them are one number unless they are quoted, and prices of just `1.1` and `1.10` are text, with a note.
- **Test.** `test_prices_in_two_spellings_are_numbers` in `tests/readers/test_whole_input.py`. One of its cases, and `test_versions_that_are_far_apart_stay_text`, are expected failures. No rule can pass both them and their opposites.
- **Cost.** None.
- **Closed** in 0.7.0. Two such spellings are refused until `--types` says which is meant, and the tests named above were replaced ([why](../guessing-only-to-refuse.md)).
