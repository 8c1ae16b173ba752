# Quality against 0.4.0

*The changes in this entry are not in the product, apart from fixes of bugs. [shelved-work.md](shelved-work.md) says where they are.*

## The problem

The speed work may cost no job more than 0.01 of its gain over a random subset, and every planted case must keep half of greedy. Each change was checked on a few jobs, and nobody had run them all.
Doing so found one loss, `tail6m-k50000`. [Its cause](leaner-mergers.md) was the mergers' cheaper shortlist, which is now gone.

## The panel

`python -m bench.panel JOB --no-heads --threads 1 --json FILE`, with each release's interpreter, on the same data. The random value is the stored yardstick. A job has one seed, or three if k is at most 300.
The box was busy, so equal runs differ by a quarter in CPU time. The last column has the eight jobs that were run again with the full shortlist. The others that have mergers may have moved by a few thousandths.

| job | gain | at commit | CPU s, then 0.4.0's | with the full shortlist |
|---|---|---|---|---|
| `blobs-k10` | 0.974 | 23037c36 | 7; 7 |  |
| `tail6m-k50000` | 0.981 | a1bbc0b0 | 154; 205 | 0.999 |
| `folded-filter` | 0.990 | 23037c36 | 30; 41 | 0.993 |
| `quarter-p100` | 0.993 | 23037c36 | 92; 124 | 0.998 |
| `sheets-k20000` | 0.994 | 23037c36 | 45; 54 | 0.995 |
| `documents-k40000` | 0.995 | 23037c36 | 118; 134 |  |
| `taxonomy5m-k50000` | 0.995 | 23037c36 | 135; 188 |  |
| `quarter-p1000` | 0.996 | 23037c36 | 118; 152 |  |
| `taxonomy256-k30` | 0.996 | 23037c36 | 5; 8 |  |
| `norms-rbf` | 0.996 | 23037c36 | 29; 31 |  |
| `copies-k10000` | 0.997 | a1bbc0b0 | 52; 68 | 1.000 |
| `documents-hash` | 0.997 | 23037c36 | 31; 35 |  |
| `activations-k8000` | 0.997 | 23037c36 | 26; 42 |  |
| `heavycloud-weights` | 0.998 | 23037c36 | 36; 55 |  |
| `fewtopics-hash` | 0.998 | 23037c36 | 19; 24 |  |
| `modalities-k20000` | 0.998 | 23037c36 | 71; 114 |  |
| `tokens768-k12000` | 0.999 | a1bbc0b0 | 40; 56 |  |
| `spreads-k15000` | 0.999 | a1bbc0b0 | 41; 55 | 1.000 |
| `fewtopics-k10000` | 0.999 | 23037c36 | 38; 40 |  |
| `blobs-given` | 1.000 | 23037c36 | 21; 30 |  |
| `sentences-k20000` | 1.000 | 23037c36 | 40; 55 |  |
| `clips-coverage` | 1.000 | 23037c36 | 29; 41 |  |
| `modalities-target` | 1.000 | 23037c36 | 13; 12 |  |
| `domains-target` | 1.000 | 23037c36 | 3; 4 |  |
| `cone-k100` | 1.000 | 23037c36 | 4; 5 |  |
| `corpus1m-k50000` | 1.000 | 23037c36 | 72; 89 |  |
| `tokens-k10000` | 1.000 | 64813638 | 60; 73 |  |
| `phrases768-k5000` | 1.000 | a1bbc0b0 | 17; 16 |  |
| `phrases768-k200` | 1.000 | a1bbc0b0 | 6; 6 |  |
| `taxonomy256-k15000` | 1.000 | 23037c36 | 28; 46 |  |
| `sentences-coverage` | 1.000 | 23037c36 | 54; 57 |  |
| `corpus1m-capacity` | 1.001 | 23037c36 | 44; 61 |  |
| `sentences-k100` | 1.001 | 23037c36 | 7; 7 |  |
| `subspaces-given` | 1.001 | 23037c36 | 60; 67 |  |
| `spreads-rbf` | 1.001 | a1bbc0b0 | 28; 34 |  |
| `sentences-given` | 1.001 | 23037c36 | 24; 27 |  |
| `clips-k25000` | 1.001 | 23037c36 | 40; 78 |  |
| `boilerplate-k10000` | 1.001 | 23037c36 | 65; 68 |  |
| `manytopics-k20000` | 1.001 | a1bbc0b0 | 71; 100 | 1.002 |
| `domains-weights` | 1.001 | 23037c36 | 25; 29 |  |
| `tail768-k10000` | 1.001 | a1bbc0b0 | 51; 58 |  |
| `tail384-k25000` | 1.002 | a1bbc0b0 | 67; 100 |  |
| `corpus3m-k2500` | 1.002 | a1bbc0b0 | 50; 51 |  |
| `manytopics-k300` | 1.002 | a1bbc0b0 | 7; 8 |  |
| `sheets-coverage` | 1.003 | 23037c36 | 15; 16 |  |
| `subspaces-k30000` | 1.003 | 23037c36 | 74; 87 |  |
| `cloud-k5000` | 1.004 | a1bbc0b0 | 61; 61 | 1.002 |
| `activations-rbf` | 1.004 | 23037c36 | 20; 26 |  |
| `tail384-k4000` | 1.007 | a1bbc0b0 | 38; 48 |  |
| `domains-filter` | 1.008 | 23037c36 | 28; 39 |  |

`blobs-k10` is the mean of twelve seeds, give or take 0.04. So the limit is neither shown nor refuted for it.

## Other cases

One run each, before the shortlist changed. Two long tails from a generator outside the panel had 0.983 (6.4M x 64, k = 50,000) and 1.004 (800,000 x 384, k = 25,000) of 0.4.0's gain. With the full shortlist the first has 0.999.

Four planted cases had 1.000 of their hubs' value in both releases: 200 weighted rows among 1.5M under `coverage`, the like under `rbf`, little left after given points, and a target with popular rows.

The fifth has 10,000 stars of nine rows, at a cosine of 0.42, among 1.1M x 256 in two narrow cones. It had once been stopped after 550 CPU s, and we took it for a fault. It is only dear:

| | share of the hubs' value | CPU s | mergers | scoring |
|---|---|---|---|---|
| 0.4.0 | 0.9993 | 1,679 | 1,316 | 195 |
| a1bbc0b0 | 0.9998 | 1,720 | 1,375 | 184 |

Each of 51 mergers reads every row, and spends about four fifths of its time in the sieve's search for each row's nearest candidate. So faint a spoke lies in nearly any cell, and that search compares most pairs.
A screen on half of the dimensions could at best halve it. That is not built.
