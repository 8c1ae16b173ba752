# A machine that came back during a select ended it with a KeyError

- **Found by** a tester of jobs on 16 separate machines (a model).
- **Showed** as "internal error: KeyError" when a machine that was paused before the job resumed during the leaves.
- **Cause.** A task got its node in three ways. The placement chose one and noted it. A box that took over a queued task noted it itself.
  A task that overtook one that waited for a core was only pinned to its node, and nothing was noted. If that box had no other task in the
  stage, it had no relay and no load. Overtaking needs 16 boxes, and the nodes of `medoid up` share one.
- **Fix.** `Placement.choose` is the only way to a node. Stealing, overtaking and a second try at pulling give it a wish, which it checks like any
  other choice: the node is a member now, is up, is not avoided and has the memory. It then notes the load and the relay.
- **Test.** `tests/coordinator/test_changing_members.py` has this case by hand, and 875 seeded orders of joins, pauses, moves, reboots, upgrades and tasks that
  outgrow their box, on 3 to 47 unequal boxes. 29 of its 35 groups failed before. `tests/cluster/test_separate_boxes.py` runs 17 real machines, and gives the KeyError on 0.5.0.
- **Cost.** One more entry in a dictionary for each task. An overtaking task now counts towards its box's load.
- **Why the older simulation missed it.** It has 1,000 nodes, but its members never change, and its boxes are equal.
- **Tried.** Noting the load at every choice would count a task twice on a box where it only pulls again, and halve its threads. So a wish that is granted on the same box adds nothing.
  The cluster test first had the real thresholds, but 600,000 rows gave leaves of 1.5 s in all, where levelling starts at 4 s. Its coordinator now takes short tasks for long ones.
