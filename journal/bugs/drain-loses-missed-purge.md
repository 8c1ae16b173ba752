# A drain let go of the only disk that knew of a missed purge

- **Found by** a model testing purges and restores (`drain-loses-missed-purge`).
- **Showed** as a healthy `status` with the purged row back for good, after a late machine was drained and removed while another was still dead.
- **Cause.** While the purge waited for the other machine, it was known only from the late disk's roll. A drain did not count that roll or its mends.
- **Fix.** No node that answers is drained while a missed roll waits. The collection is also noted in `missed-purges/`, so `status` names it even if that disk dies.
- **Test.** `tests/data/test_restore_remains.py`: `test_word_of_a_missed_purge_is_neither_drained_nor_lost_with_its_disk`.
- **Cost.** Drains wait until the absent nodes have joined or are removed, as `status` says.
