# With `--skip-known`, a later file lost to an earlier one

- **Found by** a tester (a model).
- **Showed** as corrections that gave way, and whose file then counted as known.
- **Cause.** A run joined any unfinished import that read the same files. It then had that import's turn, though the files that it passed over had been imported since.
- **Fix.** A run that passes over files joins only an import with the same plan. The files that are read suffice only if neither passes over any.
- **Test.** `test_a_run_that_passes_over_files_does_not_join_an_import_of_just_the_others`, in `tests/transfers/test_late_starts.py`.
- **Cost.** None.
