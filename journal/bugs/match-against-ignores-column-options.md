# The reading options never reached `--against`

- **Found by** a tester of files and annotations (a model).
- **Showed** as a refusal that advised `--vector-column`, which had been given.
- **Cause.** The files were opened with no options.
- **Fix.** With a collection, the options are for these files. With `--from`, both inputs share them, but a column that the second lacks is not asked of it.
- **Considered.** Passing the options on as they are. That would have refused `--from train.parquet --id-column key --against test.npy`, which works today.
- **Test.** `test_the_options_name_the_columns_to_match_against` in `tests/client/test_files_beside_rows.py`.
- **Cost.** The files are opened up to three times if they lack both columns.
