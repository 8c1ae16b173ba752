# Two etcd machines that came back after a restore ran the old catalog beside the new one

- **Found by** a model testing the operator's tools (`lost-members-revive-old-catalog`).
- **Showed** as two coordinators that each acknowledged rows that the other lacked, with `status` healthy. One side's rows were then deleted.
- **Cause.** The third machine had become a spare of the new catalog. Its empty disk counted as a member that is behind, which is the evidence on which the other two start.
- **Fix.** A keeper tells its `--members`. One that lists neither of the other two, and does not know their catalog, is no evidence for them, so they wait.
  A later founding on its disk could not be the sign, since that is also how a member with the wrong disk looks.
- **Test.** `tests/operations/test_etcd_admission.py`.
- **Cost.** An emptied member whose `--members` has neither of the present two holds up a full restart, until that list is put right.

## All three members came back (`--all`)

- **Also** `emptied-member-revives-old-catalog`: two came back beside the third, which was emptied but kept its `--members`.
- **Cause.** They ask no one who knows. The restored catalog bears the lost one's name, and nodes served any coordinator with the secret.
- **Fix.** Before it takes the name, a restore leaves a *succession* on the nodes: the name, its own founding, and the earlier heirs that the nodes knew. `abandon`
  does the same. Calls say which name and founding they are made for, and a node serves only heirs that no later one lists. Coordinators exchange these records with a few
  machines each second, and before their first write after a start or a pause. One that finds itself replaced stops its work and answers 503.
- **Not chosen.** A list of barred foundings misses a catalog of 0.3.0, which has none until it returns. An order by the clock would let a late disk bar the only live catalog,
  after a restore with `--skip-lost` that saw none of the disks of the one before. Two such restores do not know of each other, and neither is barred.
- **Tests.** `tests/operations/test_etcd_foundings.py`, `tests/node/test_generations.py`.
- **Cost.** Up to four small calls and two reads of etcd a second for each coordinator. A restore that is cut short at its last step has already given up the old catalog.
- **Limits.** A coordinator that reaches fewer than two machines that know, or is of 0.3.0, still takes changes that need no node, such as a new token. They stay in the old catalog.
  Nodes of 0.3.0 refuse nothing.

## What stayed open

[Generations](../generations.md) have since replaced the successions, and settled both. The tests are in `tests/data/test_generations.py`.

- **A coordinator that reaches under two informed machines.** With none, it is in just the state of a live catalog whose nodes are down, and that must go on: revoking a token or removing a node
  cannot wait for nodes. With one, it is in the state of `moved-disk-stops-live-catalog`, where stopping was the bug. Release 0.3.0 asks no one, and cannot be changed.
  Test: `test_a_returning_coordinator_asks_the_nodes_before_its_first_answer`, with one machine, expected to fail.
- **Two restores with `--skip-lost` that share no disk.** Each has only acted on disks that the other never saw, and both may have acknowledged rows. The nodes later see the same two records whether the first
  or the second is the one in use, and the clocks are equal. So any rule bars the only live catalog in one of the two histories.
  Test: `test_only_one_of_two_restores_that_shared_no_disk_is_served`, expected to fail.
