# A result of a dropped collection kept a purged row's attribute

- **Found by** a model testing purges after a drop.
- **Showed** after `select --columns note`, a drop and a purge that was done. The result's `groups` still gave the row's note, and three nodes had it.
- **Cause.** Such a result was searched only for the IDs. Its groups list the values of rows that it does not name.
- **Fix.** It keeps only its picks and figures, as a kept result does. Nothing is left to say whose values they were, so any purge of that name and owner does this. Erasing it would have cost picks that cannot be computed again.
- **Test.** `test_a_result_that_outlived_its_rows_keeps_no_value_of_a_purged_one` in `tests/data/test_purge_annotations.py`.
