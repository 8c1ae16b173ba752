# A store's outage under a data set was bad input

- **Found by** a tester of the connectors (a model).
- **Showed** as `BadRequest` for status 503, and as botocore's bare error.
- **Cause.** A piece was named by its bare path, so it passed for local, and the errors of Arrow's own client were unknown.
- **Fix.** It is named by its URL, and a store's failure that comes as text may pass unless it is a refusal.
- **Test.** `test_a_stores_failure_may_pass_unless_it_refused` in `tests/readers/test_data_sets.py`.
- **Cost.** None.
