# A reader's jobs used up the owner's quota if the rewritten rows were the wide ones

- **Found by** a model testing the latest fixes (`reader-uses-quota-with-wide-rows`).
- **Showed** as a lasting 413 for an owner that was charged 47 MiB and needed 18.
- **Cause.** Old versions were charged at the mean size of the collection's rows. So a reader also paid too much for narrow ones.
- **Fix.** Segments have each version's width among the keys, which a seal reads anyway. Heads and snapshots note the bytes that are live, that have died,
  and that are in tombstones, and the ledger applies its bounds to those.
- **Test.** `tests/data/test_room.py`, with wide, narrow and deleted rows. It replaces one that gave the ledger hand-made records, which held no widths to go by.
- **Cost.** Four bytes a version. Rows and snapshots from before the upgrade still count at a mean, which can leave a fixed error in what is taken to be live.
- **Tried.** Widths without the place of a vector in a sparse column: the owner paid 4.5% of the reader's bytes, at two dimensions.
