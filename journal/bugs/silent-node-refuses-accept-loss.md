# Any silent node held up `accept-loss`

- **Found by** a reader of the manual (a model).
- **How it showed.** Among hundreds of machines one is nearly always down, and a collection with a lost file took no write until each was back or removed.
- **Cause.** Repair strikes a silent holder off, and that node still has the file. Nothing noted who it was, so every silent node might be one.
- **Fix.** A file's record names the holders that were silent when they were replaced. Only those, its listed holders, and a node that last showed the file hold the acceptance up.
  A lost layout is accepted beside silent nodes if all its rows and snapshots are found. Otherwise any of them may have a segment, and all count. So they do while 0.5.0 may run, which notes nothing.
- **What it gives up.** A silent node may have a surplus copy that was about to be deleted, or one that a restore never saw. That no longer holds the acceptance up.
- **Test.** `test_only_a_silent_node_that_may_have_a_copy_holds_up_the_acceptance`.
- **Cost.** A name in the record of each file that was repaired beside a silent holder.
