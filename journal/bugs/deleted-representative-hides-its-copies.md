# A deleted representative hid its copies

- **Found by** a reviewer of the known issues (a model).
- **Showed** as 20 of 40 groups in an export of `kept`.
- **Cause.** The check before a read took a verdict as current if its own row was.
- **Fix.** It runs the update's search for lost representatives, and counts their copies.
- **Test.** `tests/cluster/test_changes.py`: `test_the_copies_of_a_lost_representative_are_not_left_out`.
- **Cost.** Some reads are refused until an update. The first read of a dedup after a change sends each kept ID once. See [the design](../what-has-changed.md).
