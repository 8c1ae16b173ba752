# A small k by challengers

## The problem

At 768 dimensions, k = 100 and k = 1,000 of 3.2M rows in 16 partitions cost 120 and 220 CPU s, of which the leaves took 87 and 117. Each leaf searched its whole share
to send a handful. Such jobs are over half of the teams' load. At k = 100 the leaves also searched for hubs, since their own picks earned 0.30 where 0.32 is called safe.

Under `cosine` the best row for a cluster is the one nearest to its mean, exactly, and under `rbf` nearly. So once the clusters are known, a leaf needs no search. It needs
one distance for each row. [algorithm.md](../docs/algorithm.md#by-challengers) has the route that came of this.

Below, *gain* is a job's gain over a random subset, as a share of that of 00aea274 for the same job. One seed varies by about 0.02 at k = 10 and 0.005 from k = 100 on.
Tuning used the generators of the panel's tuning half, with k = 10, 100 and 1,000. The held-out generators and real phrases were run once, after the last change to the search.

## What each choice gains

The first trials took each centre's best rows from all the data, as few leaves would. Each line changes one thing. Means are over 3 to 7 data sets.

| | k = 10 | 100 | 1,000 |
|---|---|---|---|
| the start: 64 sampled rows a pick, 4 k centres, 6 rows for each (2,048 at least), a row counts for 3 centres | 0.998 | 0.989 | 0.976 |
| four times the challengers (16 for each centre at k = 1,000) | 1.012 | 1.002 | 0.992 |
| a row counts for one centre, not three (at k = 10: six) | 0.996 | | 0.987 |
| centres from greedy's rivals, not from rows drawn by loss | | 0.996 | 0.981 |
| only the picks' own centres | | | 0.958 |
| twice the first sample | 1.008 | | 0.989 |
| twice the root's sample | 0.996 | 0.990 | 0.976 |
| rows drawn by loss as further candidates | 0.997 | 0.989 | 0.977 |
| all 768 numbers to find a row's centre, not 128 of the rotated ones | | 0.990 | no change, at twice the time |
| a root that only swaps, from the first answer | 0.005 less | 0.002 less | |

So variety among the candidates decides, and not the demand's size, nor exact centres. I had expected the opposite. The first prototype had one centre for each pick, which explains its 0.96.

Three faults showed only in the real route:

- **Wide clusters lost their best row** at k = 10 (0.967 and 0.974). It ranked low at its nearest centre, which was a rival's small one. A row now counts for one centre of each kind, the picks' and the rivals': 1.003 and 0.992.
- **Copies** (0.946 at k = 100). Greedy on a small sample favours piles of copies, so the centres sat on piles. Sending the sample's best rows along did nothing (0.946), nor did
  dropping near copies (0.947). Three times as many rows from each leaf gave 1.003. Centres that rows pull by their remaining loss, some of them started from rows drawn by loss, gave 0.979.
- **A sample that was topped up** from a second partition had rows of nine times the weight, and the route declined for no reason. Those rows now weigh the same.

## Many leaves

With more leaves than challengers for each centre, a leaf must guess which of its rows matter. It cannot know the others' rows. k = 100 on 1,000 partitions, with 37,000 rows sent:

| A row's gain is measured | copies | corpus | norms | sheets |
|---|---|---|---|---|
| against its centre's best sampled row, in units of the cluster's spread; 16,000 sent by 2,000 leaves | 0.914 | 0.944 | 0.954 | 1.008 |
| the same, with 37,000 sent | 0.963 | 0.983 | 0.993 | 1.015 |
| against the third best | 0.992 | 0.995 | 1.002 | 1.004 |
| that, on 16,384 or 100,000 held-out rows | 0.987, 0.984 | 0.981, 0.987 | 1.002, 1.006 | 0.992, 1.000 |
| held out, with noise, so that no centre can starve | 0.985 | 0.981 | 0.974 | 0.992 |
| held out, as a share of the bar itself (**kept**, without holding out) | 0.999 | 0.994 | 1.006 | 1.002 |
| 00aea274 on the same 1,000 partitions | 1.002 | 0.968 | 1.001 | 1.007 |

The best sampled row is often the centre's own seed, which no other row can beat. Two exact designs were not built. Combining each centre's best rows machine by machine would move
44 GB for k = 1,000 at 10,000 partitions (*calc*). A first wave of leaves that sets the bars is a fourth round.
At 10,000 partitions the leaves send 52,000 rows for k = 100 and 145,000 for k = 1,000, where they sent 70,000 and 250,000. Their samples are 70,000 and 250,000 rows, for 140,000 and 800,000.

## Hubs

I looked for a bound that rules hubs out, and found none that is tight enough. The top k eigenvalues of the rows' second moment bound the square of the optimum, but on the corpus that gives
0.49 against 0.23 at k = 10, and 0.75 against 0.33 at k = 100 (*calc*). A true search takes 12 sampled rows for each hub against every row: 2,200 full distances a row at k = 100.

So the route is itself the search. A hub is the row nearest to the mean of its rows, and it is found if k-means finds those. That is measured, not proved, as the usual search is.
It can fail in three ways, and the route declines in each: the rows are too unlike (a mean score under 0.2), too few of them are sampled, or they are too heavy to be in the sampled partitions.
Rows may also lie nearer to their topic than to each other. So where half of greedy is not safe, k-means runs once more on what the first means leave of each row.

`python -m bench.hidden_stars 0 72` draws such instances. The route took 56, and its worst was 0.91 of what the hubs add. It declined 16, on which the usual leaves' worst was 0.64.
Of 33 instances made by hand, on 400,000 rows or more, its worst was 0.73, with k = 1,000 beside 1,000 given points. One that it declined gave the usual leaves 0.52: k = 100 at 384 dimensions, half of the rows at
cosine 0.42 to a hub, all at 0.55 to one of 100 topics, and 1,000 given points. That is their weakest known case.

## Quality on other data

Of 42 jobs on nine held-out generators and real phrases (k = 1 to 2,000; given points, weights, `rbf`; 8 to 1,000 partitions), 40 took the route. Their median gain was 1.007, and the worst were 0.980 and 0.984.
The rule of 480 rows a pick came after that run, and from it.
On the panel, against the best release: `manytopics-k300` 0.987 (0.986 before), `norms-rbf` 1.009 (0.996), `domains-weights` 1.006 (0.983), `taxonomy256-k30` 1.002 (0.991), `activations-rbf` 0.994 (0.980).
On 20M x 64 in 2,500 partitions, where the sample is a far smaller share, k = 100 and 1,000 had 0.993 and 1.038 of the usual leaves' gain.

## Cost

CPU seconds for 3.2M x 768 in 16 partitions, in process on five cores of a busy Xeon, one run each, without the frame. Scoring became cheaper in the same days.

| | 00aea274 | now | first | challenge | root | scoring |
|---|---|---|---|---|---|---|
| k = 10, VNNI | | 17 | 0.8 | 8.6 | 2.4 | 5.7 |
| k = 100, VNNI | 66 | 25 | 1.5 | 10.9 | 3.2 | 8.9 |
| AMX | | 25 | 1.5 | 10.3 | 3.3 | 9.5 |
| AVX2 | 128 | 40 | 2.4 | 16.7 | 6.1 | 14.4 |
| k = 1,000, VNNI | 121 | 64 | 4.9 | 17.8 | 13.9 | 26.9 |
| AMX | | 65 | 4.6 | 16.6 | 15.1 | 28.5 |
| AVX2 | | 128 | 9.0 | 33.7 | 27.9 | 57.7 |
| k = 1,000 and 2,000 given points, VNNI | 317 | 143 | 26.7 | 35.6 | 18.5 | 62.0 |

What stands in the way:

- **Encoding.** On a quiet core a row costs 1.0 µs to encode, 0.15 to narrow, 0.3 to rank, and 0.36 or 2.65 to find its centres at k = 100 or 1,000 (VNNI; with AVX2 1.45, and 0.82 or 6.1).
  Reading its 1,536 bytes would take about 0.15 (*calc*). Only 128 numbers of most rows are needed, so a kernel that makes just those could halve the pass at k = 100. With 64 numbers the corpus loses 0.018, for a tenth less time.
- **Two passes.** Where the rows do not fit in memory, challenging and scoring each read them from disk.
- **The lone tasks.** At 2B x 768 on 496 machines of two cores, k = 1,000 took 53.8 s, of which `sample`, `first` and the root were 12.7. The sample travels as stored, 149 MB, where codes would be half or less.
- **Given points** double the centres, and k-means for hubs runs on whole codes. Such a job gains least.

## How far up it pays

`first` and the root are lone tasks whose work grows with k and not with the rows. On 400,000 phrases, k = 1,000 took 13.1 CPU s against 13.0, and 29.6 against 25.3 with given points. On 900,000 rows,
k = 2,000 took 23.8 against 18.5. On 800,000, k = 1,000 took 16 against 24. So the route needs five times its first sample, which is 480 rows a pick.
At 768 dimensions the root's 3 GB end it before k = 2,000. Partitions of under 64 eligible rows go to pools, as a task costs 2.5 ms whatever its rows.

A cheaper first answer, on 768 numbers and k = 1,000, with VNNI:

| | CPU s, with a second job | gain | on copies |
|---|---|---|---|
| greedy on whole codes | 13.1 | 1.030 | 0.979 |
| greedy on 128 numbers, then each place's best row (**kept** past k = 300) | 6.9 | 1.026 | 0.978 |
| the same without swaps | 4.2 | 1.022 | 0.971 |
| k-means from rows drawn by loss | 3.5 | 1.014 | 0.956 |

The root hardly responds: sketches and a quarter of the pairs took it from 15 to 11 CPU s. The last three lines had those savings too, which may account for some of their loss.

## The finer rules, as of 0.7.0

The manual gives the main rules. These are the cases and numbers that it leaves out.

### By challengers

The best pick for some rows lies near their mean. So a leaf need not search its share: it only has to look for rows near the right means, which costs about as much as scoring.

| stage | what it does |
|---|---|
| `sample` | The first partitions send 96 rows for each pick, and at least 16,384. If a filter leaves them too few, the next ones follow, as `sample.more` |
| `first` | Greedy on those rows gives a *first answer*. Two steps of k-means, from its picks and from twice as many rivals and rows drawn by loss, give the *centres* |
| `challenge` | Every leaf runs greedy on its share, with the centres as the demand. A row counts for its nearest centre of each kind, by how far it beats the sample's rows there. So greedy takes the best row for each, and then starts over. The leaf sends these *challengers*, its heaviest rows, and a sample of its demand |
| `root` | Greedy and swaps pick from 48 challengers for each pick, on 250 sampled rows for each. The first answer is a finalist too, named `first` |

A hub, too, is the row nearest to the mean of its rows. If half of greedy is not yet safe, `first` therefore adds the means of plain k-means, and of k-means on what those means leave of each row.
The route declines, and the usual leaves run, if a hub could hide from these centres:

- The first answer, with the given points, leaves the rows a mean score under 0.2. Or it leaves them more than 0.83 of the squared distance between two random rows.
- A hub could have fewer than five rows in the sample, because the picks add little or much of the weight lies in a few rows.
- Most of the sample has little left to gain, as beside a huge pile of copies.

`first` checks this on its sample. Heavy rows could lie outside it, so in a job with weights every partition first reports the sizes of its weights, as the stage `weigh`. The route never declines once it has broadcast the centres.
