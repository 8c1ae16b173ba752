# A JSON batch lost its attributes named `shape` or `included`

- **Found by** a model testing the fixes to files (`json-shape-column-dropped`). The fix of json-batch-loses-values caused it.
- **Showed** as columns that were dropped without a word.
- **Cause.** They were passed over by name.
- **Fix.** With an entry for each row they are attributes, unless they list the batch's keys or its size.
- **Test.** `tests/readers/test_look_alikes.py`.
- **Cost.** None.
- **Tried.** Nothing that failed.
- **Since.** The cases for these names are gone: any list of another length is left out ([what-files-hold](../what-files-hold.md)).
