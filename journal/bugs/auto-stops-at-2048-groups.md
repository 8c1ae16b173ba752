# `auto` did not look at groups past the first 2,048

- **Found by** the developers. It was a known issue.
- **Showed** as a small, narrow group under the job's number, so that one pick covered all of it.
- **Cause.** A request holds at most 2,048 numbers for groups. That limit was put on the groups that are measured, though most of them need no number.
- **Fix.** All groups are measured, until 2,048 have a number of their own.
- **Left.** A group past that, or with under 12 sampled rows, keeps the job's number. Earlier releases refuse a request with more numbers, and so few rows give no median to trust.
- **Test.** `test_groups_that_the_jobs_number_suits_do_not_use_up_the_limit` in `tests/client/test_groups_of_different_widths.py`.
- **Cost.** One measurement for each further group with 12 rows in the sample, so up to five times as many on rows of 64 numbers. We did not time it.
