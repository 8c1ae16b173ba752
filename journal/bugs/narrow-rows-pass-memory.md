# Seals of narrow rows and of deletes pass `--memory`

- **Found by** a model testing the bound on seals (`narrow-rows-pass-memory`).
- **Showed** as over 400 MiB under `--memory 256M`, for a delete of 750,000 IDs among 3M rows in one partition.
- **Cause,** by reading. Only the batches' bytes are counted, and not the keys that a row gains, or those of the older segments.
- **Open.** No fix was tried. Asking for more room would not do, since work that can never fit runs alone. It takes a seal that reads the keys in pieces.
- **Test.** The last of `tests/cluster/test_memory.py`, expected to fail.
- **Closed.** A seal now works in pieces, and that expected failure is a plain test.
