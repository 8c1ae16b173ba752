# A resumed import of an annotation wrote the entry of a purged row

- **Found by** a model, by reading. A developer of imports (a model) showed it.
- **Showed** when an annotation's import stopped, a row of its parent was purged, and the import was resumed. The annotation then had that row's ID and columns.
- **Cause.** The annotation's imports got a [bar](purge-refused-beside-stopped-import.md) only for the entries that the purge found, and so for none that were yet to be written.
- **Fix.** Before the steward searches an annotation, it bars all the purge's IDs from the imports of files that began there before the purge. The search then finds whatever they wrote before the bar.
- **Tests.** `tests/data/test_purge_annotation_imports.py`.
- **Cost.** One more read of the catalog, and one more hashing of the list, for each annotation. The IDs count towards that import's limit of 4,000,000, and those of written entries count twice. Past the limit, the purge waits for the import and names the annotation.
- **Left.** A bar looks only at an entry's own ID, so an unwritten entry can still bring a purged ID as its `representative` or `nearest`. That has a test which is expected to fail.
  A bar would have to name the columns that it binds, and a part that it overtakes could no longer be judged by the fingerprints of its IDs. That was not tried.
  By reading, a backup from before the purge has no such bar either, unless it had the entry.
- **Closed in 0.7.0** by [staged imports](../staged-imports.md). A bar now binds an annotation's columns of IDs too, and a purge rewrites what is staged.
