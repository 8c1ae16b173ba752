# Hosts with one hostname counted once, and a renamed coordinator twice

- **Found by** a model fixing nodes' names, by reading. They have no script.
- **Cause.** A box was known by its hostname and folder. Machines from one image share those and their device numbers, so quotas saw one disk's room, and jobs one
  machine's cores. And a coordinator counted as up if anything answered at its address: one that was killed and started under a new name stayed up in `status`, and
  `nodes remove` refused it.
- **Fix.** A box's name includes the kernel's boot ID. `status` and `nodes remove` ask a coordinator for its name.
- **Tests.** `tests/operations/test_node_names.py`.
- **Cost.** While a box runs nodes of both releases, it counts as two. A coordinator of 0.3.0 does not say its name, and is taken for the one on record.
