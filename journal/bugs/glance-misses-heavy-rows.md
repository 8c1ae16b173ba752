# A large target lost the candidates of its few heavy rows

- **Found by** a model testing the route that takes a large target through mergers. No release had it.
- **Showed** as 0.23 of greedy's value. One row had three quarters of the target's weight, and one candidate. Given points that serve all other rows had the same effect.
- **Cause.** The partition that took the glance lacked that row, and the leaf with its candidate saw no use for it. Leaves send their heavy rows to each other only once those hold 0.9 of the demand, at a large k.
  That is enough where a heavy row can be picked itself, which a target's row cannot.
- **Fix.** With weights or given points, a target goes to every leaf and to one root, as in 0.4.0. Such a job loses [the mergers' savings](../routes.md#large-targets).
- **Not built.** The leaves' reports could decide, with a far lower share than 0.9. But ordinary heavy-tailed weights would then run their leaves twice, and rows under that share would still be lost.
- **Test.** `test_a_row_with_most_of_the_demand_gets_its_one_candidate_from_any_partition` in `tests/tree/test_large_targets.py`.
