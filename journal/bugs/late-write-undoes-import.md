# A late write undoes the rows of an import that had already begun

- **Found by** a tester of the fixes to commits (a model). Release 0.5.0 has it too.
- **Showed** when a delete and an insert were held back and given up, and an interrupted import was then run to its end. The copies arrived, got 200, and undid its rows.
- **Cause.** The parts of an import leave no mark. Only its beginning stopped a late write.
- **Fix.** A write's commit also requires that no import of the collection has ended since its sender last heard. The catalog already had that record.
- **Test.** `test_a_late_delete_spares_the_rows_of_an_import_that_had_begun` in tests/data/test_overtaking.py.
- **Cost.** One more compare in each commit, and one 412 for a write that is under way as an import ends.
- **Since then.** This left out an import that stays unfinished. [An arbiter](given-up-write-lands-within-a-grace.md) now remembers the IDs of parts, and has replaced this rule.
