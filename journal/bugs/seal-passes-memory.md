# A seal could pass `--memory`

- **Found by** a model testing the latest fixes (`seal-passes-memory`).
- **Showed** as a node of 661 MiB under `--memory 256M`, during an import of 245 MB into one partition.
- **Cause.** An epoch took up to 256 MiB of batches whatever the partitions and the boxes, a seal holds its part six times, and work that can never fit runs alone.
- **Fix.** An epoch ends before a partition's part would pass a sixteenth of the least `--memory`.
- **Still open.** An epoch has at least one batch. So one request whose part is too large, which the client's usual 16 MB are not from `--memory 256M` up, is still sealed whole.
  That needs a seal in pieces, which was not tried.
- **Test.** `tests/cluster/test_memory.py`, with many requests, and with one, which is expected to fail.
- **Cost.** More and smaller epochs where partitions times the least `--memory` is under 4G, so such an import is slower.
- **Closed.** A seal now works in pieces, and that expected failure is a plain test.
