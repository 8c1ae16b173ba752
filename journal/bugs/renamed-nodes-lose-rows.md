# Nodes under a new name at an old address lost every copy

- **Found by** models testing the operator's tools (`renamed-nodes-lose-rows`) and storage (`new-name-same-address`).
- **Showed** as rows on no disk, 30 s after hosts were restarted under rack labels, while `status` was healthy.
- **Cause.** A node was whoever answered at its URL. One disk was surveyed under two names, and each name's files were the other's strays.
- **Fix.** A node's URL ends in its name, and it hangs up on any other path. Callers only append to a URL, so 0.3.0 carries the name too. A name now stays with
  its folder when the label changes, and a new `--name` that would strand a folder is refused. A 401, or a ping that is not answered with 200, no longer counts as up.
  Garbage collection takes no copy of a listed file from a node whose URL has no name; records with one URL count as one machine, and `status` names them.
- **Tests.** `tests/operations/test_node_names.py`, `tests/net/test_background.py`, `tests/data/test_drains.py`, `tests/faults/test_renamings.py`.
- **Cost.** A node that is still on 0.3.0 keeps surplus copies until it is upgraded.
