# Segments got two copies while a third machine had a working node

- **Found by** a model testing the third copy.
- **Showed** on three machines of seven nodes, with six nodes of one killed: 17 of 48 new segments had two copies when their batches were dropped.
- **Cause.** The eight spares were taken from the machines in turn, and a dead node used up its machine's turn. So the other two machines filled the list before the living node came up. Repair chose from the same list.
- **First fix.** A machine's turn lasts until it has given a node that works. That left out the coordinator that has not called the machine since its nodes died: 6 of 48 segments.
  Full nodes, and eight dead machines in a row, use up the list in the same way.
- **Fix.** No short list can be sure to hold a third machine, so the list is no longer the last word. A file that comes back with two holders is not committed until the coordinator has offered it to
  every node of the other machines that was not on the list (`Replicas.completed`). Repair also goes on to all nodes.
  A small file used to name a silent node as its third holder, which hid the missing copy. It now names only nodes that have synced it.
- **Tests.** `test_the_last_working_node_of_a_third_machine_gets_every_third_copy` in `tests/data/test_copies_on_disks.py`, with killed and with paused nodes.
- **Not chosen.** Naming every node in each order, which is 400 KB an order at 6,400 nodes.
