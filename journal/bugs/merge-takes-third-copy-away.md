# A merge left rows with two copies that had had three

- **Found by** a tester of storage (a model).
- **How it showed.** One of three machines was down for 25 s, in which nobody wrote. The other two then lost their disks. The first came back with every row, and the collection was called lost.
- **Cause.** A merge wrote its output as any write does, to as many machines as could take it, and unlisted inputs that had more.
- **Fix.** `Domains` in `coordinator/safety.py` is the one count of what a file's copies are worth. `status`, repair, drains and new files all use it.
  The merge goes on, and the third machine keeps its inputs as a [fallback](seal-takes-third-copy-away.md). That looks at the holders that the new files really got, so it does not rest on knowing in time that a machine is down.
- **A wrong first idea** was to check only the merge's segment. The layout is written again with every change, so closing an idle tail alone would have left the whole collection hanging on two copies.
- **A fix that was undone.** Such merges waited for the third machine, so deletes freed [no quota](outage-keeps-quota-full.md) and [no disk](full-disk-never-freed-by-deletes.md).
- **Test.** `test_what_was_merged_sealed_or_split_during_an_outage_is_made_again`.
