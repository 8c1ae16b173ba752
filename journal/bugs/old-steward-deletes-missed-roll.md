# A steward of 0.3.0 deleted the only word of a purge that a restore had missed

- **Found by** a model testing the reworked restores (`old-steward-deletes-missed-roll`).
- **Showed** as a purged row that was back for good, in a healthy cluster, after a restore in the middle of an upgrade.
- **Cause.** The restore counts on the steward to read late disks before it collects their garbage. That of 0.3.0 does not.
- **Fix.** A restore is refused while a coordinator of an earlier release is on record, and names it.
- **Test.** `tests/data/test_restore_away.py`: `test_a_restore_is_refused_beside_a_coordinator_of_an_earlier_release`.
- **Cost.** Such a coordinator must be upgraded or stopped first. One that is started only after the restore is not kept out.
