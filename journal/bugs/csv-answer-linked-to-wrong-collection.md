# A match's answer in CSV was linked to another match's collection

- **Found by** a tester who compared answers with an oracle (a model).
- **Showed** as a purged ID that stayed in `nearest`. The team had matched against a test set, and then against a part of it.
- **Cause.** The import took the latest match that agreed with the file on the rows that both had, even on one.
- **Fix.** The matches against a collection must have given all of the file's rows, and one that gave exactly those wins. The first 100,000 rows are compared.
  If two collections fit equally, none is linked, and the import says how to link one.
- **Test.** `test_an_answer_in_csv_is_linked_to_what_gave_all_its_rows` in `tests/data/test_purge_nearest.py`.
- **Cost.** Such an import reads the start of every answer that is known for its parent, and no longer stops at the first that agrees.
