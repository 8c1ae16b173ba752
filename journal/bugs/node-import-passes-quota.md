# An import by the nodes passed its team's quota

**Found by** a tester of limits and quotas (a model).

**How it showed.** Rows with texts of 5,000 bytes took 182 MiB, where all teams had 50.

**Cause.** A part was counted by an estimate of 8 bytes for each attribute, and its real size never was.

**Fix.** Every batch that a node writes is counted again before its commit, by its file and the keys that a seal adds. The estimate is withdrawn first. Only adding the difference would leave the write waiting behind its own claim, and end in 429 where 413 is due.

**Test.** `test_rows_that_a_node_unfolds_count_by_their_real_size` in tests/operations/test_who_pays.py.

**Cost, and what is left.** A refused batch has been written, and stays on the disks as garbage for half a minute.
