# `jobs result` took fewer columns than `select`

- **Found by** a tester (a model).
- **Showed** as a refusal for 200 long names.
- **Cause.** The names went into the URL, and a request's line may have 8,190 bytes.
- **Fix.** The result can also be asked for by POST, as rows can. The client does so only if the names do not fit, so it still works with earlier coordinators.
- **Test.** `tests/client/test_ordinary_calls.py`, `test_a_finished_job_gives_as_many_columns_as_select_does`.
- **Cost.** Such a request leaves a small receipt in the catalog, without the result.
