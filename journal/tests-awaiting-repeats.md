# Tests that awaited their repeated runs

A new test on real processes runs ten times on two cores before it joins the suite. At release 0.6.0 some had not, and were kept in a patch, though entries in `bugs/` named them.
One of them, the repeat of a cut `accept-loss`, had failed once in 13 runs on two busy cores, when etcd timed out at its first insert.

They are now in the suite, and the patch is gone. All run on [the simulator](simulated-cluster.md), where a busy machine changes nothing, and each passed with two seeds.

| Tests | How they came back |
|---|---|
| The repeat of a cut `accept-loss`, the five cases of spare layouts, forty takers of a snapshot, and repeated matches | Unchanged. |
| A removal that the location has not heard of takes no seat away | Its coordinator had no location, and now has one that is out of reach. |
| The smaller side goes on only on the admin's word | Likewise. Its roll is therefore refused for want of the location, and not of three machines. |
| Abandoning a catalog with no backup, and a restore without one of five machines | Unchanged, on the rolls that 0.6.0 wrote with no location. The stand-in for those rolls wrote none before the first backup or purge, whereas 0.6.0 did from four machines on. It now does too. |
| Abandoning a catalog that has left no roll | It was expected to fail. [A required location](recovery-location-required.md) fixed that, so it is a plain test. |
| Revocations during an upgrade, two cases that were expected to fail | They have no scene, since 0.5.0 no longer runs beside this release. A coordinator cancels all work that has no token on record before it serves. `test_work_that_a_release_before_the_last_left_running_is_cancelled` shows that, now for the team `admin` too. |
