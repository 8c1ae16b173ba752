# A list cut from the imported table was read by a column `id` that had not been kept

- **Found by** a model testing the fixes to files and imports (`list-takes-dropped-id-column`, `list-with-repeat-takes-other-column`).
- **Showed** as rows 95 to 99 deleted for the keys 0 to 4.
- **Cause.** A collection did not record its ID column, and the list was refused only if `id` was an attribute.
- **Fix.** Each import names its ID column in a header, which 0.3.0 ignores, and the collection and its copies keep these names. A list is refused if one of them
  differs from its `id`. Where an import did not say (0.3.0, an export, plain HTTP), or 0.3.0 has rewritten the record, any column counts that is no attribute, fits the
  IDs' type and has as many different values. The client asks for the collection anew before it reads a list, since its attributes could be out of date too.
- **Tried.** Going by names such as `key` alone, which missed `sample`. Asking that all the other column's values differ, which one repeated row defeated.
- **Test.** `tests/client/test_whole_calls.py` and `readers/test_rare_inputs.py`.
- **Cost.** Such a list must be saved with its IDs alone. Where the ID column is unknown, so must a sound one such as `id,votes`. One more request for each file of IDs.
