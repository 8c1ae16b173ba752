# A delete of many long IDs was refused

- **Found by** a tester of limits (a model).
- **How it showed.** `delete --ids` with 70,000 IDs of 4,096 bytes exited 2 with "the body has 286,930,009 bytes", and deleted nothing.
- **Cause.** The client cut a delete into requests by the number of its IDs alone.
- **Fix.** It also cuts by their length as JSON, with escapes.
- **Test.** `tests/client/test_long_deletes.py`.
- **Cost.** Such a delete is several requests, and such a purge is several purges, as with over a million IDs.
