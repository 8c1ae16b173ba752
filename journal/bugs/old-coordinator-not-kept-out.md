# A coordinator of 0.3.0 was not kept out of an upgraded cluster

- **Found by** a model checking the upgrade from 0.3.0. It has no script.
- **Showed** as a coordinator of 0.3.0 that started on format 4 and said Healthy, and as a drain that returned early if it was watched through one.
- **Cause.** It does not know the record of the least release (see `old-node-joins-upgraded-cluster`), nor that a drain now waits for writes under way.
- **Fix.** Once there is a least release, the clock is stored at version 4, which 0.3.0 refuses by name. It then writes and deletes no file, and its `status` and its watch of a drain fail.
  That alone would let it become a steward that does nothing, or adopt jobs. So its key for the steward is taken for good, and one record among the drivers is at version 4 too
  (`catalog/least_release.py`). A node of 0.3.0 that joins through it is marked as down. `status` names both. A restore records the least release again.
- **During the upgrade** a drain is refused while an earlier coordinator is known, and one under way does not end. The command line does not take such a coordinator's word for its end.
- **Tests.** `tests/cluster/test_mixed_releases.py`, the last three; with the real 0.3.0, `tests/release/check_going_back.py`.
- **Cost.** No drain in the middle of an upgrade of the coordinators. A node of 0.3.0 that joins through one counts as up for about a second.
- **Out of reach:** a drain that a client of 0.3.0 watches through a coordinator of 0.3.0, before the upgrade is finished. No new code takes part. The changelog says so.
