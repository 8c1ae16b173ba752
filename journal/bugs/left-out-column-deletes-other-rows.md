# A list of a column that the import left out deleted other rows (fixed)

- **Found by** a tester (a model).
- **Showed** after `import --attributes lang`, with a list whose only column was the files' `row_id`. A list's `doc_id` also passed beside the attribute `meta.doc_id`, and `rowid` beside `RowId`.
  And a bare JSON list such as `[2, 3]` was refused if the rows had an attribute `id`.
- **Cause.** The check compared exact names with the stored attributes. A bare list's reader calls its column `id`.
- **Fix.** Names are compared without their case or prefix. A delete or purge takes no column but `id` or one from which an import took its IDs. A bare list has no name to doubt.
- **Tests.** `test_a_column_that_the_import_left_out_deletes_no_rows` and the two before it, in `tests/readers/test_stated_facts.py`.
- **The rest of its kind.** A cluster did not know the columns that were left out, so `--exclude`, `--given` and an annotation's import still took one for IDs. Refusing every other name would strike ordinary lists such as `image_id`.
  Each import now records the names of those that could hold IDs, and they count as attributes do, which is the rule in process. Where they are unknown (an import by 0.6.0 or earlier, or over 2 KB of names), every list is held to the rule for deletes.
  `test_nor_does_any_other_list_take_it_for_the_ids` and the next test show both.
- **A fault of that fix.** Counting those names as attributes did two things too many. A list with a column `id`, which 0.6.0's docs allow, was refused if the files had had another `id`. And a column that was left out no longer counted as a second one that may hold the IDs.
  They are now kept apart, and only cast doubt on a list's own column, unless that is `id` or one that gave the IDs. Two tests of `tests/client/test_whole_calls.py` had caught it, and are unchanged.
