# A transfer was cancelled after its import had been finished

- **Found by** a tester of imports (a model).
- **Showed** as "run it again", and a rerun that wrote every row anew.
- **Cause.** The import and its transfer ended in two commits.
- **Fix.** They end in one. A second transfer of that import cannot be cancelled once it is finished, and a run that had not begun does not say that it is unfinished.
- **Test.** `tests/transfers/test_reruns.py`: `test_an_import_and_its_transfer_end_in_one_commit`.
- **Cost.** None.
