# A spare could take the seat of a learner that was being vetted

- **Found by** a model testing the fix of `etcd-copies-damage`, by reading. It has no script.
- **Cause.** A learner reported no progress, so after five minutes of vetting a spare would take its seat, and need just as long itself.
- **Fix.** It reports how far its log reaches while it is vetted.
- **Test.** `tests/faults/test_catalog_damage.py`, where a learner waits between two that differ. **Cost.** A small write each second meanwhile.
