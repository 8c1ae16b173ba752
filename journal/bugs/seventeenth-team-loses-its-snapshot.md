# The seventeenth team lost its automatic snapshot to the others

- **Found by** reading the code (a model). It was never released.
- **Showed** as "has no snapshot" for a team that had taken one, once the first sixteen had let go of it. An export that was reading it would fail.
- **Cause.** The record listed at most sixteen teams. During an upgrade it lists only the first.
- **Fix.** It lists them all. Only an admin makes teams, so no user can blow it up. Letting go is refused until the upgrade is finished, as 0.5.0 refused it.
- **Test.** `test_it_stays_for_the_last_of_forty_teams` in tests/operations/test_who_pays.py. The refusal during an upgrade has no test.
- **Cost.** The record grows by each team's name.
