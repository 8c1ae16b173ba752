# A stray quote hid IDs from a purge

- **Found by** a tester of files and annotations (a model).
- **Showed** as 14 of 20 listed rows that outlived a purge, with exit 0. As an annotation, the file gave one row another's score.
- **Cause.** A quote that runs on over whole rows makes valid CSV. It was noticed only by a vector or by tabs in the swallowed lines.
- **Fix.** In a list or an annotation, a cell is suspect if most of its line ends look like the gap between two rows: the other columns' numbers or words, and no space after the delimiter.
  The file is refused unless such line ends are fewer than the column's other cells that needed their quotes, which show a writer that quotes. Metadata needs no such test, since its rows are counted.
- **Considered.** Counting delimiters, as for tabs. Any caption of two lines with a comma would then refuse a file of two columns.
- **Test.** `test_a_stray_quote_hides_no_row` in `tests/readers/test_meant_ids.py`.
- **Cost.** Two more searches through each column. A sound file whose only quoted cell reads `Sale`, a line end and `1,000 items` is refused, since a stray quote gives the same bytes.
