# A stopped `--replace` went on replacing without the option

- **Found by** a tester (a model).
- **Showed** as exit 0 and none of a finished import's rows left, after Ctrl-C on a mistaken `--replace` and the same command without it.
- **Cause.** The stopped import's own claim hid the finished one's, and a run inherited `replaces` from any unfinished import of its paths.
- **Fix.** Each run is judged with its own options. With `--replace` it resumes in its old turn. Without, it is refused if other rows are in its way, or if the import has staged deletes.
- **Tests.** In `tests/client/test_unfinished_claims.py`, the second to the fourth test. Two tests in `tests/client/test_replacing.py` resumed without the option. They now expect the refusal, and then resume with it.
- **Cost.** A script that retries must repeat the option.
