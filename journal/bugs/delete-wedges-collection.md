# A large delete could never be sealed

- **Found by** a model testing storage (`delete-wedges-collection`).
- **Showed** as a collection with no new snapshot for good, and full disks for all teams, after 4/5 of its rows were deleted on disks 57% full.
- **Cause.** Each tombstone was stored with a vector of zeros.
- **Fix.** Segments are ragged tables (`rows/ragged.py`), on disk and in memory: a column takes room only for the cells that it has. A tombstone has
  only keys.
- **Test.** `tests/data/test_room.py`, and the model in `tests/storage/test_versions.py`, which now mixes both formats.
- **Cost.** Such a segment is in file format 2, which 0.3.0 refuses by name. So it is written only once every process is upgraded. Until then segments
  are padded as before, and a seal that would add over 1 GiB of padding to one partition waits.
- **Tried.** Nothing that failed.
