# A finished `match` stood still beside a hung disk

- **Found by** a tester of jobs on many machines (a model).
- **Showed** as a job with all its tasks done that waited for up to ten minutes, while one machine of eight hung in its reads.
- **Cause.** A node packed a task's output in the four threads that read its disk, and all of them hung.
- **Fix.** Work on rows that are in memory has threads of its own. The copies already go around a disk that hangs.
- **Considered.** A second attempt on another node after some time. That is one more timer, for a step that needs no disk at all.
- **Test.** `tests/node/test_hung_reads.py`.
- **Cost.** Up to four more threads on a node.
