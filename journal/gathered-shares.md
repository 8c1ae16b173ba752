# Keeping a share that has been gathered

## The problem

A partition lies in several segments, and the kernels take one matrix in the order of the hashes. So every task on a whole partition copied and verified it, which took 0.17 to 0.22 CPU s for 200,000 x 768.
That was a quarter of a partition's cost at k = 10, and a job pays it two to four times. [reading-a-share.md](reading-a-share.md) had brought the copy near the memory's speed, so only not copying was left.

## Options

| Option | Verdict |
|---|---|
| Kernels take a list of rows in the mapped files | Not built. Each pass would still hash the pages before and after, for 80 ms, and every user of a share would need a second kind of column |
| Merge each partition into one segment | The same two hashes, and the first insert brings the copy back |
| Keep a job's share from one stage to the next | It saves half, and each job holds its own copy |
| Put the vectors in the filters' index | An index leaves out the last small segments, and has every version, so most snapshots would still be copied |
| **Keep the matrix of the first whole read, and where each version is in it** | Chosen. The same rows need no copy. Any other snapshot copies long runs from it, and reads only what it lacks |

The first read costs no more than before, so a lone job gains too. A tail's rows are never kept: they may come from another node, whose purge would not reach them.

The memory is the price. The shares count against the tasks' room, and all go as soon as a task waits for memory while half of the cores have none. None is then made for a minute.
**Rejected:** dropping them whenever a task waits for memory. Jobs of different sizes each fill the cores, so a busy box always has such a task.

## Figures

1M x 768 float16 in 5 partitions of about 8 segments, on 10 cores of a busy Xeon with the AVX2 kernels. CPU seconds of k = 10, in two or three runs each.

| | Sample | Challenge | Score | `weigh`, at k = 100 |
|---|---|---|---|---|
| Before | 0.16 to 0.24 | 4.1 to 4.3 | 3.3 to 3.6 | 1.2 |
| The first job | 0.29 | 4.4 | 2.4 | |
| Later ones | 0.04 to 0.05 | 3.1 to 3.2 | 2.4 to 2.5 | 0.19 |
| On a snapshot with some newer rows | 0.15 | 3.7 to 4.0 | 2.9 to 3.1 | |

Machines whose rows do not fit in a fifth of their memory gain only for the part that does.
