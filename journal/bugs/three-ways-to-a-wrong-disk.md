# A silent node's copy, an unmounted path, and an emptied host each got a node's name

- **Found by** the model that fixed `renamed-nodes-lose-rows` and `copy-displaces-paused-node`, as what it had left undone. They have no script.
- **Cause.** Silence at a node's old address counted as a move, and any empty folder at its own address as a new disk.
- **A copy** now gets the name only if that address refuses connections, another process has it, or the node is removed. Otherwise it is refused by name.
- **An unmounted path.** A node's record says where its file system was mounted. Another disk, at a path under that place while nothing is mounted there, is refused by name.
  An empty node listens only once it has been let in, since at its old address it would be sent files that the next mount hides.
- **An emptied host** must get its name back, as nothing tells it from one with a new disk. The moved disk was already refused by name, and the message now says to rename its folder.
  With all three copies moved in that way, every row was there after the renaming.
- **Tests.** `tests/operations/test_node_names.py`, the last four. The test of a node that lost its name while paused relied on the first bug, and now removes the node first.
- **Cost.** A disk from a host that is off needs `medoid nodes remove`. An empty node joins twice.
- **Not told apart:** a copy that starts while the original's process is down and its host is up. That is a move, and counts as an old disk; `status` names the original when it is back.
  Nor is a bind mount within one file system noticed, or a mount that was missing before the node's first join under this release.
