# A merge can pass `--memory` (open)

- **Found by** the list of known bugs, with no script.
- **Showed** in a test: 590 MiB under `--memory 256M`, for a partition of 130 MB.
- **Cause.** A merge holds its rows, their encoding and the file, and work that can never fit runs alone.
- **Fix.** None.
- **Test.** `tests/cluster/test_memory.py`, expected to fail.
- **Cost.** None.
- **Tried.** Nothing was built. Leaving such a merge undone would keep deleted rows and shared files for good. A cure needs files that are written and
  sent in pieces.
