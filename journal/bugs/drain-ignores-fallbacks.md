# A drain could end while its node had a fallback's files

- **Found by** a model reading the code. It was not shown on real processes.
- **Showed** as a count of 0 copies to move, on a node that kept the replaced files of rows whose new files had two copies.
- **Cause.** The count took only the files that the catalog lists.
- **Fix.** It also takes a draining node's unlisted segments and batches, while a fallback needs that machine.
- **Test.** tests/data/test_fallbacks.py: `test_a_drain_waits_for_the_files_that_its_node_keeps_for_a_fallback`.
- **Cost.** Just after an outage, a drain waits for the repair.
