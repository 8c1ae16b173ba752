# A row's representative was not its nearest kept row

- **Found by** a tester of jobs (a model).
- **Showed** as 441 of 6,000 rows with a nearer kept row in their own region, by a cosine of up to 0.002.
- **Cause.** The nearest was taken from int8 codes. The probes behind `value_estimate` had the same fault past their four nearest.
- **Fix.** Both use the exact pass that scores a select.
- **Test.** `test_in_one_region_each_row_has_its_nearest_kept_row` in `tests/jobs/test_downsample.py`.
- **Cost.** None that showed: 11.4 and 10.9 CPU s on 200,000 x 64.
