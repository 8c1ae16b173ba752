# An update missed changes in the columns that it read from other annotations

**Found by** a tester (a model), before the release.

**How it showed.** With `--with quality --prefer stars`, new stars changed nothing, so rows stayed dropped for lower ones. If a filter's column passed from an annotation to the parent, entries stayed for rows that no longer passed. Repeating the first job's own `--prefer quality.stars` was refused as a change, so once the parent had a column `stars` too, no update could run.

**Cause.** Only the annotations that the present filter reads were followed, and options were compared after their names had been shortened.

**Fix.** A row whose entry for `--prefer` was written again lapses, and so do its copies. The annotation records which columns came from other annotations, and every row is judged again if those differ, or if `--prefer` reads another annotation. Options are compared by their bare names.

**Test.** In tests/cluster/test_updates.py, `test_a_preferred_value_that_another_annotation_holds_is_read_anew` and `test_a_column_is_followed_to_the_collection_that_now_has_its_name`.

**What is left.** A deleted entry of `--prefer` is not noticed, since merges drop its trace. Judging every row with no entry again would undo most verdicts when the annotation is sparse.
