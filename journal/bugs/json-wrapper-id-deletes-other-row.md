# The `id` of a JSON object was deleted in place of the list that it held

- **Found by** a model testing the clients (`json-wrapper-id-deletes-other-row`).
- **Showed** as row 17 deleted, and 50 to 56 kept, for `{"id": 17, "items": [{"id": 50}, ...]}`.
- **Cause.** An object with an ID is one row, and a list of IDs needs no vector whose absence would give that away.
- **Fix.** A file that is one object, with an ID and any list that has no floats, is no list of IDs. A line of JSONL, an entry of a list, and metadata are rows as before.
- **Test.** `tests/readers/test_rare_inputs.py`.
- **Cost.** One row with a list of tags, saved alone as `.json`, is refused as a list of IDs.
- **Since.** Any other key now refuses such an object ([what-files-hold](../what-files-hold.md)).
