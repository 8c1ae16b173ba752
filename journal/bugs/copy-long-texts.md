# A collection with long texts could not be copied

- **Found by** a model testing the clients (`copy-long-texts`).
- **Showed** as a part over the limit of 256 MiB, at every try.
- **Cause.** Parts were sized by a guess of 64 bytes an attribute.
- **Fix.** They are cut by the rows' real sizes, at places that do not depend on how the rows arrived.
- **Test.** `tests/client/test_whole_calls.py`.
- **Cost.** A copy that 0.3.0 began cannot be resumed.
