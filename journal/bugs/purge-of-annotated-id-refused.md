# A first purge was refused if only an annotation had its IDs

- **Found by** a model testing annotations.
- **Showed** as "names no row, so nothing was purged. Check how the IDs are spelled", while the entries stayed. An entry need not have a row, and outlives one that is deleted.
- **Cause.** The client's check for a misspelt list read only the dry run's `matched`.
- **Fix.** It also reads `annotations`.
- **Test.** `tests/data/test_purge_annotations.py`.
- **Cost.** None.
- **Tried.** Nothing that failed.
