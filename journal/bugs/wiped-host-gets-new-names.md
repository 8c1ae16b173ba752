# A relabelled host with an emptied disk came back under new names

- **Found by** a model testing the fix for `renamed-nodes-lose-rows` (`wiped-host-gets-new-names`), before it was released.
- **Showed** as a cluster that stayed unhealthy, with the old name down at the new one's address.
- **Cause.** A name now outlives its label, but was kept only in its folder's name.
- **Fix.** A `medoid node` with no files takes the names that the catalog has for its address and label.
- **Test.** `tests/operations/test_node_names.py`.
- **Cost.** None.
