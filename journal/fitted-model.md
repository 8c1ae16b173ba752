# A model that fits the run of 2 billion rows

## The problem

[The real job](two-billion-rows.md) took 1.40 times what its CPU time fills, where the model and the stand-ins had promised under 1.3 for more machines. Neither moved a byte, and both gave tasks whole cores.
Only 500 machines could be had, and only 64 dimensions were run, so the full size is still a prediction.

## What `bench.model` now charges

The driver, its placement and its hops are real, as before.

| Cost | From |
|---|---|
| Each stage's CPU seconds and bytes | The three real jobs |
| A tenth of a core on each machine that tasks do not get | In the middle of scoring the machines were busy throughout, and their nodes had 0.91 of the time. The rest is outside the node, and includes the tunnel and the meter. **It alone makes 1.10 of the 1.40** |
| 130 MB a second for a pull, as much again for serving it, and a little for sorting or adding | The root's pull, and the hops' medians |
| Six pulls' time until a machine has the picks | Scoring's slowest pull |
| 0.7 s before the first stage and after the last | The client's time, less the stages after `snapshot` |
| Speeds 1.7 times apart, and 3% of the time at half speed | One of five settings tried, which all gave 52 to 56 s. So the run does not pin these down |
| One task in a hundred stalls for up to 0.5 s | By eye, from the short stages' slowest tasks |

| Seconds on 496 machines | Whole | Leaves | Hop and mergers | Hop and root | Scoring | Adding up |
|---|---|---|---|---|---|---|
| Real, three jobs | 51.9 to 53.6 | 9.7 to 10.5 | 2.7 to 3.5 | 2.2 to 3.2 | 34.6 to 35.1 | 1.2 to 1.6 |
| Model, three seeds of two jobs | 51.9 to 54.0 | 9.2 to 10.6 | 2.5 to 2.9 | 2.4 to 3.1 | 35.0 to 36.3 | 1.6 to 2.1 |

That is a fit, and proves little. One job was not fitted: with a machine paused and a rack cut off late in the leaves it took 64.1 s. The model gives 65 to 70 s if 31 machines fail at 9.4 s, when the driver noticed the real ones, and 58 to 68 s if they fail at 5 s.

## 768 dimensions

The real CPU seconds at 64 are multiplied by what one task takes at 768 over 64, on one core of a busy box with VNNI.

| | Times | From |
|---|---|---|
| Leaves | 5.5 | A partition under the frame of 2B rows: 3.0 to 3.3 s, and 0.56. `bench.partition` gave 4.1 |
| Scoring | 4.3 | `bench.partition`: 11.6 to 12.9 s, and 2.7 to 3.0 |
| The root | 5.5 | k = 50,000 of 800,000 x 768 and of 1.2M x 64: 11.1 s and 2.0 |
| The last task | 8.4 | 800,000 rows of each: 2.2 s and 0.26 |
| Mergers | 6.5 | Only the plan's estimate. They pull 39.6 GB |

The plan then also starts with a trial of one leaf.

## Fitted again, to the runs of 2B x 768

Those multiples were too kind: scoring was predicted at 62,000 CPU s, and took 91,400 with VNNI. The costs at 768 are now the CPU seconds and bytes of [the two runs at full size](where-the-time-goes.md). Nothing else was changed, so the rest of the model is tested by them.

| Seconds on 496 machines of two cores | Whole | Leaves | Hop and mergers | Hop and root | Scoring |
|---|---|---|---|---|---|
| VNNI, ba21dfb5: real | 161.5 | 30.5 | 7.6 | 6.7 | 109.4 |
| The model, one seed | 151.9 | 26.6 | 5.8 | 5.7 | 110.9 |
| AVX2, ad7ce960: real | 350.1 | 50.2 | 10.5 | 7.0 | 278.3 |
| The model | 317.5 | 39.6 | 7.1 | 6.2 | 261.2 |

It is 6 and 9% too fast. It reads no disk, and its stalls last half a second, where a real leaf took up to 19 s. We did not tune that away on two runs.
For 800 machines it gives 210 to 214 s with two AVX2 cores and 79 to 80 with eight. With VNNI it gives 105 to 106, and 44 to 46. No run had more than two cores on a machine.

## The first predictions

k = 50,000 of 2B rows in 10,000 partitions. Seconds, from three seeds of two jobs, and in brackets what the CPU time fills.

| Cores on each of 800 machines | 1 | 2 | 8 |
|---|---|---|---|
| 64 dimensions | 37 to 38 (23) | 21 to 23 (11.6) | 12 to 14 (2.9) |
| 768 dimensions | 155 to 163 (105) | 83 to 88 (53) | 40 to 43 (13) |

On 496 machines, 768 dimensions take 120 s with two cores and 70 s with four (one seed).

- **Nothing with more than one core was fitted.** With eight, a stage is two waves of tasks, and the slowest machine decides. Without slow spells that column is 11 s and 33 s.
- **The model reads no disk and has no memory.** At 768 a machine reads 4 GB in each of two stages, which 4 or 8 GB of memory cannot keep.
- The root at 768 states 3.0 GB, so it needs `--memory 3.2G` on some box. A machine of 4 GB gives tasks 2 by default, so such a cluster would refuse the job at its root. A leaf states 1.8 GB, a merger 1.6, and scoring 1.5.

## Whether 2B x 768 fits 496 disks of 23 GB

**It does not. About 1.6B rows do.** This is arithmetic on the code's limits, and was not run.

An import of 200,000 rows of the corpus stored 1,595 bytes a row at 768 dimensions, and 187 at 64. The real run's disks showed 187 too. A source file has 1,550.

| GB on each machine | 2B rows | 1.6B |
|---|---|---|
| Source files, on 8 GB of their own | 6.2 | 5.0 |
| Three copies | 19.3 | 15.4 |
| The fullest disk's peak, if it is 0.9 GB over the mean as at 64. Epochs have the same limit of 67 GB | 20.2 | 16.3 |

The disks would hold that, but the quota would not. A node keeps 1 GiB in reserve, and one team may hold 0.79 of the rest, which is 17.3 GB, or 1.79B rows. Batches that wait to be deleted lower that.
With 1.2 GB of them (a guess: three epochs) it is 1.69B. So 2B rows need 27 GB on each of 496 machines, or 17 on each of 800.

**A tidying merge may then fill the disks.** After 120 s with no job, the steward cuts each tablet of 5 GB into its partitions and rewrites them, 0.3 of the collection in a wave.
That share is of the collection and not of a disk. A machine holds three such tablets, and their old files stay until the wave ends. With all three in one wave it needs twice its rows, so only about 1.1B rows are safe from that.
We did not try what a cluster does then. A wave should be bounded by the free room of its homes.
