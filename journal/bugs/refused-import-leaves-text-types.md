# A refused import left the types that its bad row had caused

- **Found by** a tester of the clients (a model).
- **Showed** as IDs and numbers stored as text, from the mended file.
- **Cause.** A line of units made text of every column, and the collection was created before that line was checked.
- **Fix.** If a type is new to the collection, and most of its first values would do with a narrower one, all rows are checked before anything is created or written.
- **Test.** `tests/transfers/test_reruns.py`: `test_a_bad_row_leaves_no_type_behind` and the next.
- **Cost.** Such files are read once more. Files that state their own types are checked so only up to about 1M rows, since keys of digits are usual there. A second reading of 3 TB seemed the worse fault.
- **Larger inputs** at first had only the first batch of 16 files checked, which missed a later bad row. Now the doubted columns of all files are read, without the vectors.
  For each, [the first file](sparse-text-reads-input-again.md) that lacks an ID there, or has a value that needs the wider type, is checked that far: `test_nor_does_one_far_into_a_large_input`.
