# A lower `--count` left folders of files unserved

- **Found by** a model testing `medoid run` and the chart.
- **Showed** in a `helm upgrade` that lowered `nodes.cores`: pod after pod was ready, with its last node down. On three machines those can hold all copies of a file, and no purge reaches them.
- **Cause.** Only a changed name was checked for folders left behind.
- **Fix.** `medoid node` runs as many nodes as hold files, and says so. A refusal would have left the upgrade stuck with a pod down.
- **Test.** `tests/operations/test_node_names.py`.
