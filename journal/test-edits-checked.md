# A check of edited tests

A developer (a model) who wrote none of these edits compared each with the test before it.

| Test | Finding |
|---|---|
| `test_dedup_on_small_boxes.py` | **It was weaker.** The limit had gone from 400 to 500 MiB for every stage, and the run with no spare memory was gone. That run is back, and passes. So is the limit of 400, except for the tasks that hold the sample of 2.2M rows, which plan 410 MB and do not fit. The test that first showed the bug allowed 1 GiB. |
| `copy_disk` | As strict, by reading. It pauses the member while it copies, so the copy is a state that a disk could really have. |
| The mocks of `Remnants._dropped` | As strict, by reading. Neither test has a dropped collection, and no assertion changed. |
| `test_a_purge_does_not_let_an_earlier_import_write_a_later_ones_row` | Stricter, by reading. The purge must now succeed, and comes before the import resumes. The rows at the end are the same. |
| `test_a_slow_run_does_not_write_files_that_have_become_known` | Stricter, by reading. The import must succeed where it was refused, with the same rows at the end. |
| `test_a_driver_that_has_just_taken_over_names_a_partition_that_is_away` | With the look for a partition turned off, it fails with "its turn", as the bug did. |
