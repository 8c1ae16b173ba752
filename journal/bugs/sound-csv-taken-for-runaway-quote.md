# A caption of two lines was taken for a runaway quote

- **Found by** a tester of imports (a model). It came with [the check for such quotes](runaway-quote-hides-ids-from-purge.md), and was never released.
- **Showed** as a refusal of a well-quoted list, one of whose captions went on with the line `beach,sea,sun`.
- **Cause.** Any word before a comma passed for an ID, though all the IDs were like `img7`.
- **Fix.** If a column has at least eight cells, and all have both a letter and a digit, a swallowed row must have such a cell too.
  The refusal told the user to quote the text, yet a file with every caption quoted was refused too. Now, if all of a column's cells have quotes, each counts for a writer that quotes.
- **Considered.** Counting the line's cells. That does not help `1,200 USD`, and would let a swallowed caption with a comma hide its row from a purge.
- **Left.** Where IDs are plain words, or numbers and the line starts with `1,200`, the file looks just like a broken one, and is refused until all its text is quoted.
- **Test.** `test_a_quoted_line_that_starts_unlike_the_ids_is_no_row` in `tests/readers/test_meant_ids.py`, and `test_a_quoted_line_that_looks_like_a_row_is_text`, with an expected failure for what is left.
- **Cost.** None.
