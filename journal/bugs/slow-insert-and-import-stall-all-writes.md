# A slow insert beside imports stopped all writes to a collection

- **Found by** a tester of the fixes to the order of writes (a model).
- **Showed** as an insert of one new ID that took 96 s, while 10 MB came over a link of 100 KB/s. Release 0.7.0 took under 1 s.
- **Cause.** An import's start got the slow insert a 412, and so a place in line for its second upload. The next import's turn waited for that place, and is a write of every ID, so all other writes waited behind it.
- **Fix.** A write of every ID stays out of the line while that has a place for a slow upload. This also covers a drop and a purge's way to annotations. Letting only unhindered writes pass the turn was not enough, since an idle client's write needs a place too. Letting the turn pass the slow write would bring the late write's bug back, unless that write bore the earlier turn, which was not built.
- **Test.** `test_no_write_waits_behind_a_turn_that_waits_for_a_slow_upload`, in `tests/data/test_write_leader.py`.
- **Cost.** The slow insert is still uploaded twice, and an import's start waits for the second upload, or for twice as long if the sender has died. Slow writers that never stop contending for the same IDs could hold it up for as long.
