# A refresh dropped an automatic snapshot that the job had named

- **Found by** a tester of the rule for verdicts (a model).
- **Showed** as 100 rows counted where `--with review@auto-...` let 50 pass.
- **Cause.** [The earlier fix](refresh-drops-pinned-annotation.md) guessed from a snapshot's name whether the request had named it.
- **Fix.** The job's record and its result list those snapshots in `pinned`. A flag inside `reads` would have made a repeated job's `reads` differ from the first one's.
- **Test.** `tests/cluster/test_refresh.py`: `test_so_is_an_automatic_snapshot_that_the_job_named`.
- **Cost.** One optional field, which 0.7.0 ignores. A result that 0.7.0 wrote lacks it, so its automatic snapshots are taken anew. Once a pinned snapshot has expired, the refresh needs that option again. An `--update` still takes automatic snapshots anew, since verdicts outlive them.
