# An infinite attribute was null in JSON

- **Found by** a model testing the clients (`infinity-becomes-null`).
- **Showed** as null for both an infinite and a missing value.
- **Cause.** msgspec writes such floats as null.
- **Fix.** They are the text `inf` or `-inf`, as in `describe`. Read back from JSONL, such a column is text, with a note.
- **Test.** `tests/client/test_whole_calls.py`.
- **Cost.** None that was noticed.
