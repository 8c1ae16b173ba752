# A short outage of S3 ended a transfer as bad input

- **Found by** an earlier tester (a model).
- **Showed** as exit 2 within seconds, when the store dropped connections or answered 502.
- **Cause.** Readers, writers and the web client each had their own list of failures that may pass.
- **Fix.** `readers/outages.py` has the one rule. It looks at an error's classes, its reply's status and its causes, since s3fs wraps them.
- **Test.** `test_readers_and_writers_agree_on_what_may_pass` in `tests/readers/test_same_file.py`.
- **Cost.** None. The errors of GCS and Azure are covered by their names and statuses, and were not tried.
