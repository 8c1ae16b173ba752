# A group of late third copies ended in an internal error

- **Found by** a second reader of the fixes (a model). It came with [shared commits for such copies](overlapping-writers-swamp-catalog.md), and was never released.
- **Showed** as a ValueError for every write of the group, if another write had landed after their deadline. Nothing was committed.
- **Cause.** The refusal was still made for one write, as such copies used to come alone.
- **Fix.** Each of them is refused, and its client sends it again.
- **Test.** `test_third_copies_that_are_late_together_are_all_refused`.
- **Cost.** None.
