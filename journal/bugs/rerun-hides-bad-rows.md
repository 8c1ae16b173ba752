# A rerun that waited for the first transfer named no bad rows

- **Found by** a tester of imports (a model).
- **Showed** as exit 0 with an empty list.
- **Cause.** It found the import finished, and read nothing.
- **Fix.** If the finished import has fewer rows than the files, it reads them without writing. The command prints the count even if the list is gone.
- **Test.** `tests/transfers/test_reruns.py`: `test_a_rerun_that_waits_for_the_first_names_the_bad_rows`.
- **Cost.** One more reading of the files, in that case.
- **Set aside.** Copying the first transfer's list. A purge may have deleted it, or a client may have finished the import.
