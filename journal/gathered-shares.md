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

The IDs and hashes are kept too, so a job that needs no attribute opens no file. The first read costs little more than before, so a lone job gains too. A tail's rows are never kept: they may come from another node, whose purge would not reach them.

The memory is the price. The shares count against the tasks' room, and all go as soon as a task waits for memory while half of the cores have none. None is then made for a minute.
**Rejected:** dropping them whenever a task waits for memory. Jobs of different sizes each fill the cores, so a busy box always has such a task.
The first build also dropped them, and the indexes, whenever the stated memory passed the box's. A busy box often does that for a moment, so it now takes few running tasks too.

## Figures

1M x 768 float16 in 5 partitions of about 8 segments, on 10 cores of a busy Xeon with the AVX2 kernels. CPU seconds of k = 10, in two or three runs each.

| | Sample | Challenge | Score | `weigh`, at k = 100 |
|---|---|---|---|---|
| Before | 0.16 to 0.24 | 4.1 to 4.3 | 3.3 to 3.6 | 1.2 |
| The first job | 0.29 | 4.4 | 2.4 | |
| Later ones | 0.04 to 0.05 | 3.1 to 3.2 | 2.4 to 2.5 | 0.19 |
| On a snapshot with some newer rows | 0.15 | 3.7 to 4.0 | 2.9 to 3.1 | |

## Shares that do not fit

On 50 machines whose rows passed their memory, k = 10 cost a partition 1.0 CPU s in each pass, where a box with cached rows needs 0.5 to 0.6. A read of forty segments takes a third of a second, and those machines pay 0.28 s for a share's fresh pages.

The challengers' pass, scoring with under 4,096 picks, and the stages `sample`, `weigh` and `find` need no order of the rows, or few vectors. Their share now has a number in place of each vector, and they read blocks of 16 MB in the order of the files.
The numbers stay in the table, so any selection of its rows keeps them right, and a task that forgets to read them fails on their type.

| CPU ms for 200,000 x 768 and one pass over them, on a busy Xeon | Whole | Blocks of 16 MB | 8 MB | 4 MB | 2 MB |
|---|---|---|---|---|---|
| Six segments, cached; from disk | 284; 304 | 184; 241 | 175; 224 | 202; 230 | 213; 396 |
| Forty | 336; 391 | 235; 330 | 211; 320 | 239; 308 | 273; 434 |

**Wrong guess:** that blocks would stay in the cache and cost about 70 ms. Of the 235, the copy takes 62, the interpreter 58, the keys' order 40, the pass itself 24 and hashing 15. Smaller blocks only add calls.
On the cluster above, with nothing kept, the two passes of k = 10 took 4.1 to 4.4 and 3.0 to 3.6 CPU s, which is no gain beyond the noise. `sample` fell from 0.21 to 0.08, `weigh` from 1.23 to 0.15 and `find` from 1.05 to 0.19.
What the passes gain is memory: a node's peak at k = 10 fell from 578 and 799 MB to 280 and 427, and the task states less. That should save the fresh pages on real machines, where it has not been timed.

Filtered reads, leaves, and scoring with more picks still copy the share.
