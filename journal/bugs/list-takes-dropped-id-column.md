# A list cut from the imported table was read by a column `id` that had not been kept

- **Found by** a model testing the fixes to files and imports.
- **Showed** as rows 95 to 99 deleted for the keys 0 to 4.
- **Cause.** A collection does not record its ID column, and the list was refused only if `id` was an attribute.
- **Fix.** It is also refused if a second column is no attribute, is named like IDs, and has as many different values, which fit. Otherwise stderr names the column taken.
- **Tried.** Asking that all its values differ, which one repeated row defeated (`list-with-repeat-takes-other-column`, from the same tester).
- **Not done.** Recording the column, which existing collections would lack. So an ID column with a name such as `sample` gets only that line.
  The last test of `tests/client/test_whole_calls.py` shows it, expected to fail.
- **Test.** `tests/client/readers/test_rare_inputs.py`.
- **Cost.** Such a list must be saved with its IDs alone.
