# A purge's roll went to the bare mount point

- **Found by** the first fault run that unmounted the recovery location, written by a developer (a model).
- **Showed** as a roll in the empty folder under the share. Its write had succeeded, so the purge counted as recorded, and the share hid the roll once it was back. A restore could then have missed the purge.
- **Cause.** The location's mark was read once for each piece of work. If the share went just after that, a write made its folders anew, and a read found no purges.
- **Fix.** A catalog's folder now knows its mark. After every write and delete, and after a read or a listing that finds nothing, the mark must still be there. A write never makes that folder itself.
- **Tests.** `test_a_share_that_goes_after_its_mark_was_read_is_out_of_reach`, and the fault `unmount` in `tests/faults/test_governed.py`.
- **Cost.** One more small read for each such call.
