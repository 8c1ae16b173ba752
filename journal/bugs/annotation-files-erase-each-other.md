# Two models' scores in one folder erased each other

- **Found by** a tester of files and annotations (a model).
- **Showed** as 100 of 100 scores that were null after an import with exit 0.
- **Cause.** An entry replaces the whole of an earlier one. The check of repeated IDs compared only vectors, and was not run for annotations at all.
- **Fix.** Annotations have the checks of rows ([one way to read a table](../one-way-to-read.md)), and without vectors the values are compared. Besides, no file of an import may share an ID with an earlier one and lack one of its columns.
  That rule has no threshold, and holds across paths, since a shell turns a pattern into paths.
- **Considered.** Joining the files by ID. It needs all of them in memory, and a later file could then no longer clear a value. The quarter that rows may lose would have let ten reviewed rows erase their scores.
- **Test.** `test_no_file_erases_a_column_that_it_lacks` in `tests/readers/test_entries.py`.
- **Cost.** The IDs are read once more, and twice if the files differ in their columns. If over 33 million rows have other columns than most, a sample is compared.
