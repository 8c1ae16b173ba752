# A result with an attribute `ID` could not be read back

- **Found by** a model testing the clients in this round (`out-with-upper-id-unreadable`).
- **Showed** as "the IDs could be in 'id', 'ID'".
- **Cause.** The ID column is found whatever its case.
- **Fix.** In a result's columns, `id` is the ID.
- **Test.** `tests/readers/test_kept.py`.
- **Cost.** None that was noticed.
