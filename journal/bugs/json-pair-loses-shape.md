# A JSON batch of two rows lost a `shape` that began with 2

- **Found by** a model testing the latest fixes (`json-pair-loses-shape`).
- **Showed** as nulls in that attribute.
- **Cause.** Only the first number was compared with the batch's size.
- **Fix.** Both must be the vectors' shape.
- **Test.** `tests/readers/test_look_alikes.py`.
- **Cost.** None.
- **Tried.** Nothing that failed.
- **Since.** The case for `shape` is gone: any list of another length is left out ([what-files-hold](../what-files-hold.md)).
