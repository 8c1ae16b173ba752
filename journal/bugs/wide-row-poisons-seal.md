# One wide row made a seal exhaust every coordinator or node

- **Found by** a model testing the guards (`wide-row-poisons-seal`) and one testing storage (`sparse-attributes-memory`).
- **Showed** as processes past 4 GB, again after each restart, for 18 MB of valid rows. The largest now has 0.43 GB.
- **Cause.** Joining batches or segments gave every row a null of full width for each attribute of any of them.
- **Fix.** Ragged tables in the coordinator's cut, the seal and merges. An attribute that under half of a segment's rows have is stored as its cells
  and their places. Batches that 0.3.0 left waiting are sealed the same way.
- **Test.** `tests/data/test_room.py`.
- **Cost.** Such a segment is in file format 2, which 0.3.0 refuses by name. So it is written only once every process is upgraded. Until then segments
  are padded as before, and a seal that would add over 1 GiB of padding to one partition waits. A sparse cell takes 4 bytes more.
- **Tried.** Nothing that failed.
