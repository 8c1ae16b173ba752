# A reader's jobs can use up the owner's quota if the rewritten rows are the wide ones (open)

- **Found by** a model testing the latest fixes (`reader-uses-quota-with-wide-rows`).
- **Showed** as a lasting 413 for an owner that was charged 47 MiB and needed 18.
- **Cause.** Old versions are charged at the mean size of the collection's rows.
- **Fix.** None.
- **Test.** `tests/data/test_room.py`, expected to fail.
- **Cost.** None.
- **Tried.** Nothing yet. Seals would have to count the bytes that die, as they count the rows.
