# Nested JSON exhausted a coordinator

- **Found by** a model testing the guards (`nested-json-exhausts-memory`).
- **Showed** as 4.6 GB for 14 KB.
- **Cause.** Nothing bounded the depth before the check of keys and Arrow's conversion.
- **Fix.** `http/json_text.py` refuses over 16 levels before anything decodes the text. Rows times the attributes between them are bounded too.
- **Test.** `tests/rows/test_gate.py` and `tests/operations/test_unfolding.py`.
- **Cost.** One more pass over each JSON body.
- **Tried.** Nothing that failed.
