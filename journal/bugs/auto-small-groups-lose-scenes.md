# `auto` took groups of eight rows for wide ones

- **Found by** a tester of the search's fixes (a model). It came with [the fix for small groups](auto-stops-at-2048-groups.md), and was never released.
- **Showed** as a threshold of about 0.1 for 231 of 300 like groups, where the job's was 0.88. So 89 of 1,200 scenes had no pick, and 0.5.0 missed one.
- **Cause.** Among so few rows, a probe's nearest pick is of its own scene or of another by luck, and the latter always seems four times too far.
- **Fix.** A group with under 12 sampled rows gets a number only if it is far narrower.
- **Test.** `test_a_few_rows_of_several_scenes_do_not_pass_for_a_wide_group`.
- **Cost.** A small group that really is wide keeps the job's number, as in 0.5.0.
