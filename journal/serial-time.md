# The time for which all machines wait

## The problem

[On 496 machines](two-billion-rows.md), k = 100 of 400,000 filtered rows took 3.7 to 5.0 s against an aim of 2, and the main job 1.40 times its CPU time against 1.3.
We looked for waste that could go without changing any subset. **We found about a tenth of a second, and both aims are still missed.** The CPU times below are of a busy box.

## What changed

| Change | How we knew | Gain by itself |
|---|---|---|
| `medoid coordinator` builds the filters' parser when it starts, as a local cluster's did | The three filtered jobs were each their coordinator's first. Their `snapshot` took 0.30 to 0.36 s, and that of three later ones 0.10 to 0.18 | 0.08 to 0.10 CPU s, once for each coordinator (four runs). The rest of the difference may be cold files |
| The frame's plan counts its cells once | A submission plans the frame to check its memory, and each task summed 10,000 partitions' rows twice | That check: 57 to 71 ms, now 23 to 38 (three runs of eight each) |

## What did not

**Wrong guess:** that the filtered root spends much outside greedy. For 400,000 x 64 from 500 leaves, on one thread with VNNI, it took 1.80 s. Greedy was 1.64 of that, and five native loops 1.27.
Joining the inputs took under 0.05 s, and encoding 0.05. The real root joins 22 tables, which were not reproduced. Only another algorithm would be quicker, and its pull could be halved only if the leaves knew its codes' space.

**Wrong guess:** that the coordinator repeats work on a snapshot. The manifest and the partitions' places are cached already. By the logs, 0.15 to 0.19 s of a filtered job pass between its acceptance and its end outside the tasks' stages, and 0.28 to 0.37 s of the main job.
That covers the frame's lookup, several calls to the catalog, and the result's three copies. They were not timed apart.
A profile of the driver against 496 stand-ins was flat: the plan, the bundles and joining their partitions had about a seventh each.

**The sums' five stages** pull 2 MB a reply. By arithmetic, adding a whole row of the grid at once would take 0.47 s where two stages take 0.5 to 0.6, so it was not tried.
The last task spends 70% of its time on the estimate of a random subset, which is part of the result. That task takes 2.2 s at 768 dimensions, where moving the estimate off the path would pay.

## Where the main job's 15 s are

| | Seconds |
|---|---|
| The tenth of each core that [tasks do not get](fitted-model.md) | 4 |
| The rest of the leaves' and scoring's loss, mostly idle machines at their ends | 4 |
| The hop and the mergers, beyond what they fill | 2.5 |
| The root | 2.8 |
| Adding up | 1.3 |
| Before the first stage and after the last | 0.7 |

1.3 needs 4 s of these. A machine runs only 20 scoring tasks of 1.5 s, so cutting the last of them into parts is the largest gain that changes no subset, at up to 2 s.
