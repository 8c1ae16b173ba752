# A collection that had lost a file took writes again when a node fell silent

- **Found by** a model testing `collection accept-loss`.
- **Showed** as an acknowledged insert, after all three holders had answered without a segment and one of them was then killed.
- **Cause.** A silent holder makes a file count as out of reach, and the refusal was lifted whenever no file counted as lost. A `status` on a coordinator that was cut off from the nodes would have done the same.
- **Fix.** The refusal stays until all that a seal needs is within reach.
- **Test.** `test_writes_stay_refused_while_a_holder_that_had_no_copy_is_silent` in `tests/data/test_losses.py`.
- **Cost.** If the lost file turns up during an outage that hides another, writes are refused until that has passed too.
