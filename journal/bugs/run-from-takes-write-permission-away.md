# Under `medoid run`, `--from` made a writable location read-only

- **Found by** a tester of the operator's tools (a model).
- **Showed** as refused exports, after any job with `--from` in a script that had allowed `file:///` with `--write`.
- **Cause.** `--from` allowed its root anew, without `write`.
- **Fix.** It allows only the roots that are not allowed yet.
- **Test.** `test_a_script_outlives_a_killed_task_and_its_exit_code_is_passed_on` in `tests/operations/test_run.py`.
- **Cost.** One more call.
