# A job was kept while its annotation was dropped

**Found by** a tester (a model), while the promises were being listed.

**How it showed.** Both calls succeeded, and the kept job's assignments were gone.

**Cause.** The keep pinned every snapshot that the job had read, but compared only the job's own.

**Fix.** It compares each that it pins.

**Test.** `test_a_job_is_not_kept_if_its_annotation_was_dropped_since_the_check`.
