# One disk from another cluster stopped a sound catalog

- **Found by** a model testing the fix of `lost-members-revive-old-catalog`, which caused it (`moved-disk-stops-live-catalog`).
- **Showed** as 503 from every coordinator, with advice to empty etcd's folders, after a machine joined from a cluster that had abandoned this catalog's stray files.
- **Cause.** A node's records of successions held in any cluster, and one node's word stopped a coordinator.
- **Fix.** The records count only under the secret with which they were told. After a new secret the heir tells them again (see `replaced-catalog-answers-reads`). A coordinator stops only on the word of two
  machines, and logs the name of a lone one. The message no longer says to empty anything.
- **Tests.** `tests/node/test_generations.py`, `tests/operations/test_node_names.py`.
- **Cost.** A replaced catalog that reaches only one machine that knows still takes changes that need no node. It stores no row, which takes two machines.
- **Since then** [generations](../generations.md) have replaced the successions, and keep this fix. A catalog that cannot confirm its generation takes no change.
