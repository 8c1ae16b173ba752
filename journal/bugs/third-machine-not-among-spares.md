# Segments got two copies while a third machine had a working node

- **Found by** a model testing the third copy.
- **Showed** on three machines of seven nodes, with six nodes of one killed: 17 of 48 new segments had two copies when their batches were dropped.
- **Cause.** The eight spares were taken from the machines in turn, and a dead node used up its machine's turn. So the other two machines filled the list before the living node came up. Repair chose from the same list.
- **Fix.** A machine's turn lasts until it has given a node that works. Nodes that seem down still come last, one of each machine before a second of any.
- **Test.** `test_a_machine_with_one_working_node_is_among_the_targets` in `tests/data/test_copies.py`.
- **What is left.** A coordinator that has not called that machine since the nodes died still names them, once. In the same scene that was 6 of 48 segments, all in one seal, and repair makes up for it.
  It takes a cluster with only three machines in reach, and about five dead nodes on one of them.
- **Not chosen.** Naming every node in each order. A node would then try all those of a paused machine, 0.2 s apart, before its first seal ended.
