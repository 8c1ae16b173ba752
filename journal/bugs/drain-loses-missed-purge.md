# A drain let go of the only disk that knew of a missed purge

- **Found by** a model testing purges and restores (`drain-loses-missed-purge`).
- **Showed** as a healthy `status` with the purged row back for good, after a late machine was drained and removed while another was still dead.
- **Cause.** While the purge waited for the other machine, it was known only from the late disk's roll. A drain did not count that roll or its mends.
- **Fix.** No node that answers is drained while a missed roll waits. The collection is also noted in `missed-purges/`, so `status` names it even if that disk dies.
- **Since.** The [roll lies in the recovery location](../recovery-location.md), and the code of this fix is gone.
- **Test.** `tests/data/test_restore_away.py`: `test_a_purge_goes_on_though_no_disk_has_heard_of_it`.
- **Cost.** Drains wait until the absent nodes have joined or are removed, as `status` says.
