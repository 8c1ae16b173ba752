# Two copies to one name both succeeded

- **Found by** a model testing the clients (`two-copies-one-name`).
- **Showed** as a collection with both snapshots' rows.
- **Cause.** A copy took a failed create for another importer's, as an import does.
- **Fix.** For a copy the conflict stands.
- **Test.** `tests/client/test_whole_calls.py`.
- **Cost.** None that was noticed.
