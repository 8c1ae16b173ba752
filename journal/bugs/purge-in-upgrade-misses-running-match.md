# A steward of the earlier release ended a purge that the new one had accepted

- **Found by** a model that followed the journal's leads.
- **Showed** in a rolling upgrade from 0.6.0, as a purged ID in the answer of a match that was still being sent its rows.
- **Cause.** The steward stayed in office until it was shut out, and its purges reached less far.
- **Fix.** A coordinator takes the office from any of an earlier release at once. What a purge could not reach is added when its state is read, so that does not depend on who ended it. Release 0.6.0 can no longer run beside this one, so the first case cannot be played again.
- **Test.** tests/cluster/test_upgrade_gate.py: `test_a_steward_of_the_last_release_is_replaced_at_once`, in place of a test that required the old order.
- **Cost.** None.
- **Left.** While no upgraded coordinator runs, one of 0.7.0 is the steward again, and purges as that release does.
