# A job with a huge column name exhausted a coordinator

- **Found by** a model testing the guards (`long-name-in-refusal`).
- **Showed** as 7 GB for one request of a reader.
- **Cause.** The refusal quoted the whole name, and hiding credentials in it kept a frame for each character.
- **Fix.** Every message is cut to 8,192 characters first, and a JSON body may take 16 MiB beside its lists of IDs.
- **Test.** `tests/rows/test_gate.py`.
- **Cost.** None.
- **Tried.** Nothing that failed.
