# On a busy machine, writers with IDs of their own made each other start over

- **Found by** the full test run: `test_no_outdated_row_is_served_after_a_loss_under_load` failed twice. It came with the fix of [late-write-undoes-other-writes.md](late-write-undoes-other-writes.md), and was never released.
- **Showed** as three writers that did not get 30 writes each in 60 s. At a load of 170 on 32 cores it failed again, with writes of 2 to 21 s and no refusal.
- **Cause.** Any other write to the collection made a commit's first transaction fail. It asked the other coordinators, and tried again with a slack of 1 s, which doubled.
  So the slower the machine, the more transactions a write needed. After 2 s the client sent copies, which did the same.
- **Fix.** With [an arbiter](given-up-write-lands-within-a-grace.md), a commit is one transaction, however slow.
- **Test.** `test_a_write_of_other_ids_is_committed_in_one_transaction_however_slow_that_is` in tests/data/test_overtaking.py counted five before. The fault test is unchanged.
- **Wrong guess.** Shared IDs had no part in it: that test's writers have none.

These are the inserts acknowledged in 10 s, with the longest wait, on three cores of a box at a load of about 100. There was one run before, between two runs after.

| Writers | Before | After |
|---|---|---|
| 3, with IDs of their own | 220 (0.4 s) | 375, 380 (0.3 s) |
| 32, with IDs of their own | 614 (1.0 s) | 990, 988 (0.8 s) |
| 32, which all share one of their two IDs | 150 (3.6 s) | 336, 334 (1.5 s) |
| 128, likewise | 135 (33 s) | 325, 352 (15 s) |
