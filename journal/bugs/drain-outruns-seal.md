# `drain` returned while files for those nodes could still be committed

- **Found by** a model testing storage (`drain-outruns-seal`, `drain-outruns-merge`).
- **Showed** as segments whose three holders had all been drained, removed and wiped.
- **Cause.** A drain counted only listed files. A seal, a merge or a paused steward had chosen its holders before, and committed afterwards.
- **Fix.** A node's record has the clock at which its drain began, and it counts as drained only once the floor is past that. A coordinator reads the members before it shows
  a new time, so no later stamp has that holder. Repair checks its choice again under its stamp. A drain also counts unlisted copies of files that lack copies, and a lost catalog's files.
  `drain` and `remove` no longer answer 412 because a node started between their own writes.
- **Tests.** `tests/data/test_drains.py`, `tests/faults/test_renamings.py`.
- **Cost.** A drain takes at least 11 s, and as long as any seal or merge that began before it. One more small read of etcd a second on each coordinator.
- `drain-outruns-merge` now reads every row, but exits 2: its scene needs a drain that ends before the floor moves, which is what was removed.
