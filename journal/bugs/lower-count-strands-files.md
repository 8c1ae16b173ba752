# A lower `--count` left folders of files unserved

- **Found by** a model testing `medoid run` and the chart.
- **Showed** in a `helm upgrade` that lowered `nodes.cores`: pod after pod was ready, with its last node down. On three machines those can hold all copies of a file, and no purge reaches them.
- **Cause.** Only a changed name was checked for folders left behind.
- **Fix.** `medoid node` runs as many nodes as hold files, and says so. A refusal would have left the upgrade stuck with a pod down.
- **Test.** `tests/operations/test_node_names.py`.
- **On real processes,** three nodes restarted with `--count 1` all came back, and jobs gave the same answer. But the advice to drain them was not enough. A drained node's files are deleted 30 s after the drain ends, and never if it is removed first, which the drain's last line suggests. It then joins again at the next start, not draining. Drain, wait, restart and remove worked, and the warning and the manual now say so.
- **Judged no fault** that such a node joins again. Every removed node does at its next start, which is how a disk is moved and how its purged rows are deleted. No file is harmed: the machine just runs one node more than was asked for.
  The usual way to retire a node, which ends by wiping its folder, avoids it. A drain that waited for the deletes would make every drain 30 s longer.
