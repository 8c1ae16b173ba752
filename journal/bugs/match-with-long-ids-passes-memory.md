# A match against long IDs passed the box's memory

**Found by** a tester of limits and quotas (a model).

**How it showed.** 200,000 rows were matched against 20 whose IDs had 4,000 bytes, with `--top 10`. One node took 1,674 MiB under `--memory 512M`.

**Cause.** `nearest` repeats an ID in every row. It was made for all rows before the best were chosen, and the plan counted rows, not bytes.

**Fix.** The best rows are chosen first. `Inputs.repeat` adds up the lengths and sets that memory aside before it makes the column, also for `downsample`. Each task reports its bytes, by which the parts are cut and their memory is planned.

**Test.** tests/jobs/test_long_ids.py.

**Cost.** An answer with long IDs has more parts, and one whose single partition does not fit a box is refused.

**Second fix.** `dedup`, `downsample` and assignments still planned for short IDs. With 10,000 rows and IDs of 4,000 bytes, one task of `dedup` gave 1 GB, since each of a row's 32 words of sightings had its ID twice. They now have none.
The sample reports the IDs' mean length, and the stages that move rows are planned by it. Tasks that repeat a representative's ID set its bytes aside first and report them, and the last stages are planned by those.
Planning by the longest ID would have been simpler, but one long ID would then get a sound job refused. `test_a_task_with_verdicts_has_room_for_the_ids_that_it_takes_and_gives` compares each task's plan with its input and output.
We did not measure a node's memory again.

**Third fix.** A task that reads a partition was still planned for short IDs, in every kind of job. With 160,000 IDs of 4,000 bytes, a `select` with mergers took 1.1 GB under `--memory 600M`.
A plan cannot know their length, but the node can, from the sizes of its segments' columns. It now sets four times their bytes aside before it copies them, and refuses the task only if the box cannot hold two copies.
Small partitions are read together by their real size. The test is tests/node/test_reading_long_ids.py. The cost is that fewer such tasks run at once.

**Open.** That job still took 0.8 GB, since one of its four partitions needs more than the box has, though less than would get it refused. A merger or root of `select` still plans for short IDs. A root that took all those rows needed 1.5 GB.
The leaves would have to report the IDs' length, and the sizes of the tree would follow it, which changes the picks. That was not built. [The node now measures what they pull](long-ids-pass-memory.md).
