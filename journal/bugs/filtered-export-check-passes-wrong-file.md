# The check of a filtered export passed a file that its neighbour had replaced

- **Found by** an earlier tester (a model).
- **Showed** as exit 0 on a folder with 744 of 1,000 IDs.
- **Cause.** Each file was compared only with its own footer, and nothing said which partition it was.
- **Fix.** The footer names the partition, every row's ID must belong to it, and the total is checked whenever it is known.
- **Test.** `test_a_check_notices_a_file_that_its_neighbour_has_replaced` in `tests/transfers/test_exporting.py`.
- **Cost.** One more key in each footer, `medoid.export.partition`.
- **Why both.** The rows alone would miss an empty neighbour, and the files of earlier releases lack the key. So for an empty file without the key,
  the check asks the snapshot whether that partition has a row that passes (`test_a_check_notices_an_empty_neighbour_among_files_of_0_5`).
