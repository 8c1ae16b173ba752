# A delete in a table brought back another row's old label (fixed)

- **Found by** a tester.
- **Showed** in a Delta table to which a row had been appended again, with its vector and a corrected attribute. The import took the correction. After another row was deleted, the next import took the old value, and said nothing.
- **Cause.** The delete wrote the old row into the newest file. Repeated IDs were refused only if their vectors differed.
- **Fix.** In a table the attributes that are read count too. Only a table that has repeated IDs pays for that.
- **Cost.** Repeats that differ only in a column such as a time of loading need `--attributes` or `--as-given`.
- **Test.** `test_so_is_an_id_with_one_vector_and_two_labels`, in `tests/readers/test_tables.py`.
