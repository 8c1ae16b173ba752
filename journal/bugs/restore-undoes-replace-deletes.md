# A replacement that was paused over a restore ended well, with old rows left

- **Found by** a model testing the fixes to files and imports.
- **Showed** as 19,000 rows for a file of 1,000, and exit 0.
- **Cause.** The importer counted its parts at the end, but not its deletes, which the restore had undone.
- **Fix.** It notes the cluster's clock before the first delete, and fails if that has leapt, as it does in a restore. It looks before it finishes and after.
- **Test.** `tests/client/test_import_restores.py`.
- **Cost.** Three small requests. After such a restore the import must be run again.
