# `--partial` joined the verdicts that a job had only begun to save

- **Found by** a tester who checked a record of requests (a model).
- **Showed** as leaks among the picks of `--with leaks --where "nearest is null"`, when `--partial` was given for the parent's import.
- **Cause.** The flag went on to every annotation, and a job's import was not told from a user's.
- **Fix.** `--with` refuses an annotation whose job has not finished saving it. A request that names only that annotation, with `--partial`, still gets what there is.
- **Test.** `tests/cluster/test_annotations.py`: `test_partial_does_not_join_the_verdicts_that_a_job_has_only_begun_to_save`.
- **Cost.** One read of the catalog for each annotation, under `--partial`.
