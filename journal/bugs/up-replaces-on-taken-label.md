# `up` put a replacement node on a label that was taken

- **Found by** a model testing the operator's tools (`up-replaces-on-taken-label`).
- **Showed** as "3 nodes on 2 machines" after `nodes remove` and `up`, in a cluster made with `--machines 3`. It never became healthy.
- **Cause.** A node's label came from its number, and the numbers of removed nodes are skipped.
- **Fix.** A new node gets the label with the fewest nodes.
- **Test.** `test_a_replacement_gets_the_label_that_lacks_a_node` in `tests/operations/test_launcher.py`.
- **Cost.** None.
