# A new etcd disk can copy another member's damage (open)

- **Found by** a model fixing `etcd-bit-loses-writes`, by reading. It has no script.
- **Shows** as the leader's flipped bit on a second member, whose disk was emptied before the audit had found the first.
- **Cause.** A learner gets the leader's database as it is, and earns its vote with no comparison. By reading, the audit then sides with the two against the sound one.
- **Test.** `tests/faults/test_catalog_damage.py`: `test_a_member_that_lost_its_disk_does_not_copy_anothers_damage`, expected to fail.
  It failed in 3 of 3 runs, where the new member's copy no longer matched its digest. Each took about 40 s on a loaded box, so it runs only with `--runxfail`.
- **Tried.** No fix, for lack of time. A learner could wait until the other two agree, but then two that differ would have no third to decide.
