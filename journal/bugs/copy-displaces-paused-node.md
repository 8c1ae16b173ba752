# A pause let a waiting copy of a node take its name

- **Found by** a model testing the fixes to nodes' names (`copy-displaces-paused-node`).
- **Showed** as a snapshot out of reach after a pause of 8 s, with the originals still running and not named in `status`. One of them kept a purged row.
- **Cause.** One unanswered call counted as proof that the original had ended, even for a copy that had just been refused. A node never looked at its record again.
- **Fix.** A process that has been refused gets the name only if the other's port refuses connections, or that node is removed. Every 10 s or so a node asks
  whether its name has another address, and then joins again: `status` names it, and it gets the name back when the other stops.
- **Tests.** `tests/operations/test_node_names.py`: `test_a_waiting_copy_does_not_take_the_name_of_a_paused_original`, and the next.
- **Cost.** One small call per node every 10 s, answered from memory. A waiting copy must be restarted if the original's host goes silent for good.
- **Later,** a copy that starts while the original is silent was refused too, and needs `nodes remove` where it needed a restart: see `three-ways-to-a-wrong-disk`.
