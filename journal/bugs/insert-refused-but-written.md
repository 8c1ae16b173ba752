# A refused insert had written most of its rows

- **Found by** a model testing the clients (`insert-refused-but-written`).
- **Showed** as 150,000 rows stored by a call that raised `Conflict`.
- **Cause.** The check used a stale schema, and each piece was converted by itself.
- **Fix.** An insert in pieces refreshes the schema first. If it adds attributes, one piece goes ahead alone to settle their types.
- **Test.** `tests/client/test_whole_calls.py`.
- **Cost.** One more request, and one piece in sequence. A full quota, or a writer that types the same new attribute in between, can still stop it
  midway; the error then counts the rows written.
- **Not tried.** Declaring the attributes by an empty write: by the code, that records none.
