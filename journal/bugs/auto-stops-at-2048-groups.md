# `auto` did not look at groups past the first 2,048

- **Found by** the developers. It was a known issue.
- **Showed** as a small, narrow group under the job's number, so that one pick covered all of it.
- **Cause.** A request holds at most 2,048 numbers for groups. That limit was put on the groups that are measured, though most of them need no number.
- **Fix.** All groups are measured, until 2,048 have a number of their own.
- **Second fix.** A group past that, or with under 12 sampled rows, still kept the job's number. With 1,000 groups of 768 float32 numbers, that was every group. A request may now have a number for each of 100,000 groups,
  since a long one is kept in a file. A group with 4 to 11 sampled rows gets its own if its distance is four times off, and only towards the narrow side if its sample has fewer rows than picks.
  Of 5,100 groups of 8 rows, just the 2,100 narrow ones get a number. Release 0.5.0 refuses to repeat a request with over 2,048.
- **Third fix.** Three rows are now enough, since [all their pairs are asked](auto-small-groups-lose-scenes.md), unless the group has no more rows and all can be picked.
- **Left.** A group with under 3 sampled rows keeps the job's number. It has one distance at most, and a pair of copies would pass for a narrow group.
  The sample has four rows for each pick, up to 224 MiB, so this takes very many groups. Reading a larger sample in pieces was not tried.
- **Test.** `test_thousands_of_narrow_groups_get_their_numbers_from_a_few_rows_each` in `tests/client/test_groups_of_different_widths.py`.
- **Cost.** One measurement for each group with 4 rows in the sample, all in one task. The whole job of that test takes 11 s.
