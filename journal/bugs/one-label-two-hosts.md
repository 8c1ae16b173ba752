# Two hosts with one rack label displaced each other

- **Found by** models testing storage (`one-label-two-hosts`) and the operator's tools (`rack-label-shares-names`).
- **Showed** as files out of reach with every process up, and a purge that missed a running host.
- **Cause.** Names defaulted to the label, and a join took a new address with a new disk for a replaced machine.
- **Fix.** Such a join is refused until `nodes remove`, as is one whose namesake still answers (a copied folder). `status` names the refusal for as long as the process asks.
  A `medoid node` with no files and no `--name` first reserves the label, and takes `LABEL-HOST-PORT` if that is refused. It locks its folders.
- **Tests.** `tests/operations/test_node_names.py`, `tests/faults/test_renamings.py`.
- **Cost.** A replacement at a new address no longer inherits the name. A new `medoid node` listens only once a coordinator has answered.
- **Not done:** always naming nodes after the host. An existing node with an emptied disk would have come back under another name.
