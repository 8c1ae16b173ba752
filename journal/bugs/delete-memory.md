# Sealing a delete passed `--memory`

- **Found by** a model testing storage (`delete-memory`).
- **Showed** as 1.2 to 2.4 GiB on nodes with 768 MiB, for a request of 0.4 MB. It is now 184 MiB.
- **Cause.** The zero vectors of tombstones were made in memory too, while the room asked for went by the request's bytes.
- **Fix.** As in [delete-wedges-collection](delete-wedges-collection.md). A build that has failed also gets twice the time at its next try, up to 32
  times, where it was retried unchanged.
- **Test.** `tests/data/test_room.py` (the room on disk, which is what the seal holds).
- **Cost.** None beyond the format.
- **Tried.** Nothing that failed.
