# JSON batches lost values

- **Found by** a model checking public reports of other tools' bugs (`json-batch-loses-values`).
- **Showed** as null metadata in a batch of one row, and dropped lists and values.
- **Cause.** A list of one object was flattened before the line was seen to be a batch, and only lists of the right length were kept.
- **Fix.** A batch is recognised first. Its other values go to every row, and a list of another length is refused. A row with an ID of its own is no
  batch.
- **Test.** `tests/readers/test_kept.py`.
- **Cost.** None that was noticed.
- **Tried.** Refusing uneven lists in a list of IDs too: a result's own JSON has them.
- **Since.** Only short values at the top are now shared, and a list of another length is left out ([what-files-hold](../what-files-hold.md)).
