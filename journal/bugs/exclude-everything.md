# An `--exclude` that removes every row gave an empty success

- **Found by** a model checking recorded histories against the promises.
- **Showed** as a job with no pick and exit 0, where docs/curating.md promises a refusal.
- **Cause.** The check for lists that leave no row left this one out.
- **Fix.** It is refused. An empty snapshot still gives an empty result.
- **Test.** `tests/jobs/test_jobs.py`. Its property tests no longer draw this case, which has its own test.
- **Cost.** A loop that excludes all earlier picks now ends with exit 2 once no row is left.
- **Tried.** Nothing that failed.
