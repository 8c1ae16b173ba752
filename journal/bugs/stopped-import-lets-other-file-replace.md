# After two stopped imports, another file replaced a finished import's rows

- **Found by** a tester (a model).
- **Showed** as exit 0 without `--replace`, and the rows of a finished import gone.
- **Cause.** Only the newest claim of a name was asked. That of an unfinished import of the same path counted as "mended", and hid the finished one's.
- **Fix.** A run is judged against the last finished claim, and all the unfinished ones since.
- **Beside it.** An import that seemed to have stopped may only be slow. If it is finished after a "mended" file has begun, the second import's commit now needs `--replace`.
- **Tests.** In `tests/client/test_unfinished_claims.py`, `test_stopped_imports_do_not_hide_a_finished_one` and `test_a_file_does_not_pass_as_mended_if_the_earlier_import_was_only_slow`.
- **Cost.** That second import is refused only at its end. It resumes with the option.
