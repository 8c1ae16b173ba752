# A list of a column that the import left out deleted other rows (fixed)

- **Found by** a tester (a model).
- **Showed** after `import --attributes lang`, with a list whose only column was the files' `row_id`. A list's `doc_id` also passed beside the attribute `meta.doc_id`, and `rowid` beside `RowId`.
  And a bare JSON list such as `[2, 3]` was refused if the rows had an attribute `id`.
- **Cause.** The check compared exact names with the stored attributes. A bare list's reader calls its column `id`.
- **Fix.** Names are compared without their case or prefix. A delete or purge takes no column but `id` or one from which an import took its IDs. A bare list has no name to doubt.
- **Tests.** `test_a_column_that_the_import_left_out_deletes_no_rows` and the two before it, in `tests/readers/test_stated_facts.py`.
- **Left.** A cluster does not know the columns that were left out, so `--exclude` and `--given` still take one for IDs, and say so. Refusing every other name there would strike ordinary lists such as `image_id`. The cure is to record those names with the import.
