# An update overwrote an import that ended beside it

- **Found by** a tester of the core (a model).
- **Showed** as 200 imported edits gone, with none reported as having given way.
- **Cause.** The update had the later turn, but a snapshot without the import.
- **Fix.** It yields to the imports that were unfinished at its turn.
- **Test.** `tests/cluster/test_changes.py`: `test_so_does_an_earlier_import_that_ends_beside_it`.
- **Cost.** A field of the import's record. See [the design](../what-has-changed.md).
