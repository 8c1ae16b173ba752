# A short last shard that restarted its IDs replaced rows (fixed)

- **Found by** a tester (a model), before release 0.7.0.
- **Showed** with `part-0.parquet part-1.parquet`, or `train.parquet test.parquet`, if both count from 0 and the second has under 1% of the rows. The first lost that many, with exit 0. Release 0.6.0 refused this.
  A last shard of under 8 rows passed in a folder too.
- **Cause.** A file that is named by itself may correct the first few rows of another. A shell names every shard.
- **Fix.** That exception does not hold for files whose paths differ only in numbers or splits. Among those, a last file of 4 to 7 rows is compared too. So a name can add a refusal, and never lifts one.
- **Test.** `test_a_short_last_shard_that_restarts_its_ids_is_refused_however_it_is_given`. The test of a named correction used the names `0` and `1`, which is this bug. It now uses `0` and `fixes`.
- **Left.** A last shard of up to 3 rows, and a named one of under 1% with an unlike name, are taken for corrections. We tried 2 rows, which refused a correction that an older test requires.
