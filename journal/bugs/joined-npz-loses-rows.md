# Of joined `.npz` or Feather files, one part was read

- **Found by** a tester of the clients (a model).
- **Showed** as 100 of 300 rows, with exit 0 and no note.
- **Cause.** Both formats are read from their ends, and nothing checked that the last index covers the whole file. The same held for the bytes after a `.safetensors` file's last tensor.
- **Fix.** A zip file's first member must be at its start, and the last tensor at the end. An Arrow file is searched for the seam between two, in as many bytes as its footer leaves unexplained, as Parquet is.
- **Test.** `test_files_that_were_joined_into_one_are_refused` in `tests/readers/test_whole_input.py`.
- **Cost.** An Arrow file's last batch is read once more.
