# Why small jobs waited on 496 machines

Twelve jobs came in 90 s on 2 billion rows in 10,000 partitions, one of them the main job. A filtered k = 1,000 whose stages took 6 s was answered after 107 s.
Nothing below has been timed again on many machines. The causes are from that run's logs and meters, and the cures are checked by tests that count and do not time.

## Admission

| Job | Submitted | Waited | Began when this one ended on its coordinator |
|---|---|---|---|
| k = 20,000 of 20M rows | 12:43 | 58 s | k = 1,000 of all, at 13:41 |
| k = 1,000 of all | 13:08 | 52 s | the one above, at 14:02 |
| k = 1,000 of 6M rows | 13:19 | 101 s | the main job, at 15:00 |

A job was "big" if the snapshot's rows times k passed 10^12, whatever its filter left and however large the cluster was. Here that is any k over 500.
It then weighed its 10,000 partitions, against a budget of 7,936. So each ran alone. No machine had less than 2.3 GB free meanwhile.

| Option | Verdict |
|---|---|
| Raise the budget | Several runs of dedup, at 1.5 TB each, would get in too |
| One queue, by bytes | A small job still stands behind a large one that waits. If it may pass, the large one can starve |
| Ask for bytes stage by stage | Jobs that hold some and wait for more can deadlock |
| Two classes, by bytes | The main job would wait for a dedup, which is 60 times as large |
| **Classes that grow eightfold, each first come, first served** | Chosen. No job starves, and none waits for one of over eight times its estimate, except among the smallest |

A job's size is its outputs against the cluster's memory, or its products against the cores if that is more. The estimate is four copies of each row that travels, and 40 bytes for each pick in each partition's scores.

| Job, 64 numbers | Estimate | Moved by the stages after leaf and score |
|---|---|---|
| k = 1,000 | 1.01 GB | 1.02 GB |
| k = 50,000 | 25.8 GB | 26.8 GB |

The 40 bytes come from this same run, so the table checks only the rows' part. At 768 numbers the estimates are 5.5 and 68 GB, and were not measured.

A filter's rows are not known at submission. Guessing few would let in a burst of dedups with broad filters. So a job is weighed as if all pass, and only if it would then wait is there a sweep that counts them.
A narrow filter's whole leaf stage took 0.7 to 1.8 s here, which bounds what that costs. A job that finds room pays nothing.

The price of classes is that their rooms add up. A coordinator may drive 30,000 more partitions for each class in use. Jobs that are too large for a room run one to a class, where they ran one in all.
Coordinators still do not know of each other's jobs, so three can each start a dedup of everything, and nothing compares that with the free disk.

## Idle cores beside waiting tasks

We guessed that the order of turns on a box was wrong. The traces say otherwise: no hop or sum waited over 0.19 s for its turn, and filtered leaves took 2 to 6 s beside the main job.

The meters showed the median machine 30 to 70% busy while two jobs had thousands of tasks to run. The long spells of that were when an unfiltered job read a *fresh* snapshot.
Each of its 10,000 tasks asks one of the tail's three holders for its own few rows, and again for the scores. Those machines have one core, and answering comes before their own tasks.
The three machines that we looked at, because calls to them timed out, were 100% busy for 30 s or more while the others idled.
The log names one of them as a holder of a file that four distant partitions could not read. For the other two that is inferred. Two things followed:

1. A task held its core while it waited for the holder, so all machines stood idle, for the main job too.
2. The holders' own tasks and outputs were late. Pulls from two busy machines timed out during the main job's `leaf.1`, which took 18.7 s.

The cache of slices had not helped, as it serves only the very same range. Filtered jobs hid this, since their tasks are bundles.

| Option | Calls in a stage | Verdict |
|---|---|---|
| As it was | 10,000 | |
| Each node fetches the whole file | 496 | A file of 10 MB is 1.6 GB for each holder to send |
| **Each fetches aligned blocks of 64 to 128 KB** | 1 to 3 for each run of 20 neighbours, in the test | Chosen. A node's partitions are neighbours |

Only the tail is read so. Another segment may hold one tablet, all of which would fall in one block.
A task that has waited 0.2 s for another node now also lends its core, so one slow holder cannot idle the cluster for other jobs. A share so large that it is fetched in parts still keeps its core.

The `score.1` of 3.8 s ran in the seconds when the paused machine was found silent. The k = 100 of 35 s met that pause too, and then the fresh job.
