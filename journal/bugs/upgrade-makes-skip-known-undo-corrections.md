# After the upgrade, `--skip-known` read an unchanged file again

- **Found by** a tester (a model), in release 0.7.0.
- **Showed** thus: a failed import of 0.6.0 had named the file, and corrections, deletes and purges were undone.
- **Cause.** Every file of an abandoned import counted as spoiled.
- **Fix.** A file that was known in the very same version stays known, as it did in 0.6.0. See [followed tables](../followed-tables.md).
- **Test.** `test_an_import_that_an_upgrade_has_ended_undoes_nothing_unasked`.
- **Cost.** None.
