# `auto` took groups of eight rows for wide ones

- **Found by** a tester of the search's fixes (a model). It came with [the fix for small groups](auto-stops-at-2048-groups.md), and was never released.
- **Showed** as a threshold of about 0.1 for 231 of 300 like groups, where the job's was 0.88. So 89 of 1,200 scenes had no pick, and 0.5.0 missed one.
- **Cause.** Among so few rows, a probe's nearest pick is of its own scene or of another by luck, and the latter always seems four times too far.
- **Fix.** A group with under 12 sampled rows gets a number only if it is far narrower.
- **Test.** `test_a_few_rows_of_several_scenes_do_not_pass_for_a_wide_group`.
- **Second fix.** A small group that really was wide then kept the job's number. Under `coverage` its picks were arbitrary, and 24 of 90 scenes had none.
  Such a group is now judged by all pairs of its sampled rows, which leaves nothing to luck. If each pick covers its part of the group, a known share of the pairs is close, and the distance is where that share ends.
  All 90 scenes have a pick. The same pairs must agree before a group passes for narrow: 46 of 200 like groups had done so, and none does now.
  And if a wide gap follows the close pairs, and the job's threshold reaches across it, the group gets one within the gap.
- **Its test.** `test_a_wide_group_of_a_few_rows_gets_a_pick_for_each_scene`.
- **Cost.** Up to 55 distances for each small group. With a target, the pairs of points say nothing of the candidates, so a small, wide group still keeps the job's number there.
