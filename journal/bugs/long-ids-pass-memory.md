# Mergers and roots took long IDs that they had no room for

- **Found by** a tester of limits (a model). It was what [an earlier fix](match-with-long-ids-passes-memory.md) had left open.
- **How it showed.** With 120,000 IDs of 4,000 bytes, a `select` made one node grow by 1,028 MiB under `--memory 500M`.
- **Cause.** A plan counts vectors and IDs of about 40 bytes. A node corrected that for a task's share, but not for what a task pulls.
- **Fix.** The node [measures the texts](../sizes.md) of all that a task pulls, while it arrives, and sets four copies aside. Plans are unchanged, and so are the picks.
- **Test.** `tests/node/test_long_texts.py`. It replaces `test_a_root_has_room_for_the_ids_of_its_candidates`, which asked the plan for room that only a node can know of. The new test compares every task's tables with what its node had set aside, in 13 kinds of job.
- **Cost.** A task may start over once it has seen its texts. A job that overran `--memory` by much is now refused, with the size that it needs.
