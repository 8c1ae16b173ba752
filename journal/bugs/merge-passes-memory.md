# A merge could pass `--memory`

- **Found by** the list of known bugs, with no script.
- **Showed** in a test: 590 MiB under `--memory 256M`, for a partition of 130 MB.
- **Cause.** A merge held its rows, their encoding and the file, each receiver held the file too, and work that can never fit runs alone.
  A purge's rewrite and a repair's copy did the same.
- **Fix.** If six times the files would not fit, they are merged or purged a range of hashes at a time, through drafts on the node's disk, and fetched in parts.
  The result is still one Arrow chunk, so no reader changes. A node writes any copy over 16 MiB as it arrives.
- **Test.** `tests/cluster/test_memory.py`, and `tests/storage/test_piecewise.py` against the merge in memory.
- **Cost.** Such a merge writes its output three times, and needs twice its size on the disk meanwhile. A node of 0.3.0 still sends a file only whole.
- **Not tried.** Several chunks or files as the output: jobs would have to copy them together, and the steward would merge them again.
