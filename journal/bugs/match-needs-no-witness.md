# A match took a fresh snapshot of a catalog that may have been lost

- **Found by** a model testing the jobs that need no witness.
- **Showed** as an accepted `match` of a named snapshot against a bare collection name, with every node and the recovery location away. A lost catalog would have answered without the rows that its successor had acknowledged.
- **Cause.** Only the job's own snapshot was looked at, and not the one that `against` takes.
- **Fix.** Such a job waits for the word that the catalog is current, unless `against` names a snapshot too.
- **Test.** `test_a_job_on_a_named_snapshot_needs_no_word_that_the_catalog_is_current` in `tests/operations/test_sick_catalog.py`.
