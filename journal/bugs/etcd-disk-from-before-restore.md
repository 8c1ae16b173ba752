# A disk from before a restore made two catalogs answer at once

- **Found by** a model testing the operator's tools (`etcd-disk-from-before-restore`).
- **Showed** as 600 rows through one coordinator and 700 through the other, with `status` healthy.
- **Cause.** etcd derives its IDs from the members' addresses, so a catalog that was founded again had the lost one's. The old disk had the longer
  log, and won the election.
- **Fix.** The founders agree on a random token. A disk whose cluster ID, read from its log, differs from that of two others is unusable: its data is
  moved aside, and it rejoins as a learner. For catalogs that 0.3.0 founded twice, a roster two or more epochs away counts the same.
- **Test.** `tests/operations/test_etcd_foundings.py`, `tests/operations/test_etcd_admission.py`.
- **Cost.** The data that is set aside stays until the operator deletes it.
- **Tried.** At first any two keepers that agreed could outvote a disk, for good. A model testing the operator's tools then had two former members outvote
  all three sound disks (`former-members-outvote-sound-disks`). Now only the other two seats count, and the verdict is worked out afresh on each turn.
