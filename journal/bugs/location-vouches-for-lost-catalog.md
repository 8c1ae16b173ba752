# The recovery location could vouch for two catalogs

**Found by** reading the code and the journal (a model). Each was shown in process, by a test in `tests/data/test_generations.py`, and none with separate processes.

| Scene | Fix | Test |
|---|---|---|
| Over SFTP a create is a check and then a write. Two restores both pass the check, and the later write has the lower number. The location then outdates neither | The winner of a create writes a claim under a name of its own, and lists the claims. Of two, at least one sees the other, and takes the next place with a number above both | `test_of_two_restores_that_both_win_the_create_only_one_is_current` |
| A catalog has backups, and has never published a roll in its location. Its restore goes by the nodes. It then comes back, makes a folder or finds one, and sees no generation there | Until its roll is there, a location can outdate a catalog but not vouch for it | `test_a_location_that_has_never_had_the_roll_vouches_for_nothing` |
| A restore goes without the location, by `--skip-lost`. The location comes back, and never hears of it | A catalog writes its generation there as soon as it finds that missing | `test_a_restore_that_went_without_the_location_tells_it_later` |

- **Not chosen.** Refusing SFTP for `--recovery`. That would stop clusters that use it, and would miss a bucket that ignores the condition of a create. A real SFTP server was not tried.
- **Cost.** Two more calls to the location in a restore, and a folder `claims/` there.

## What stays open

**A forced restore beside a lost catalog that still runs.** After `--skip-lost` or `abandon`, that catalog acknowledges writes if it cannot reach the location and enough of its machines were never told.
Everything that it can see is the same as in an outage with no restore, and everything that the restore can see is the same as if those machines were dead.
So one of the two must refuse: a sound cluster during every such outage, or every restore after the loss of many machines. The restore refuses, names the machines, and goes on only at the operator's word.
`test_a_lost_catalog_stops_though_a_forced_restore_has_told_none_of_its_witnesses` is expected to fail.

**A lost catalog's coordinator of 0.4.0 or earlier** takes changes that need no node, such as revoking a token. It reads only its own etcd members, and no code of this release takes part until it reaches a node.
A client could refuse that release's answers, but they are right during a rolling upgrade.

Since [a location is required](../recovery-location-required.md), two of four machines can no longer vouch, and that expected failure is a plain test. What is left is a wrong `--stopped`, which is a limit.
