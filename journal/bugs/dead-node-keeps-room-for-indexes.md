# A dead node kept its room for indexes (fixed)

- **Found by** a tester (a model), by reading.
- **Showed** as a box that had no room for an index after a node with indexes had been killed. Answers were right, and filters stayed slow.
- **Cause.** The board outlives its nodes, and a dead node's row was cleared only when memory ran short.
- **Fix.** Asking for room for an index clears such rows too.
- **Test.** `test_a_dead_nodes_indexes_leave_their_room_to_others` in tests/node/test_board.py.
