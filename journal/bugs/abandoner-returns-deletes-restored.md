# A catalog that had abandoned a name came back, and deleted the files of the one restored under it

- **Found by** a model testing the guard on replaced catalogs (`abandoner-returns-deletes-restored`).
- **Showed** as no segment on any node, 35 s after the machines of an empty catalog had booted. It had run `abandon`, and been switched off at once.
- **Cause.** A node refuses a caller only for its own name. The abandoner has another, and deleted by its old record.
- **Fix.** Before it deletes an abandoned catalog's files, the steward asks that node whether the name has since passed to another heir.
- **Test.** `test_an_abandoned_name_is_spared_once_another_catalog_has_it` in `tests/data/test_restore_doubts.py`.
- **Cost.** One more call for each such deletion. A node that missed the restore still deletes its copies.
- **Not chosen.** Refusing all the abandoner's calls, which would stop a catalog that has rows of its own.
