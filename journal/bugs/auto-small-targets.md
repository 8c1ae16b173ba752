# With a target, `auto` gave small groups a number that did not suit them

- **Found by** the author of [the fix for small groups](auto-small-groups-lose-scenes.md) (a model), who left targets out.
- **Showed** in 100 groups with under 12 rows of the target each. With 15 wide groups, up to 15 of their 45 scenes had no pick. With like groups of four scenes, the job's threshold was 0.08, and up to 77 of 400 had none.
- **Cause.** A small group is judged by its pairs of rows. Those of a target say nothing of the candidates, so they were not asked.
- **Fix.** The same rule now judges the pairs of the group's points with up to 64 of its candidates. Every scene of those jobs has a pick, and like groups that the job's number suits get none of their own.
- **Tests.** `test_a_wide_group_with_a_few_rows_in_the_target_gets_its_number` and `test_a_threshold_that_joins_a_small_targets_scenes_costs_none_its_pick`.
- **Cost.** Up to 704 distances for each small group.
- **Closed.** A threshold that joins a small group's scenes is raised only if they are four times as far apart as they are wide. Beside looser scenes, 6 to 14 of 300 or 400 still had no pick, where 40 to 75 had none.
  Now [cosine places the idle picks](../auto-for-each-group.md#groups-that-are-too-small-to-measure), and every scene has one.
