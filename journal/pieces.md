# Tasks of 3 GB

## The problem

The plan may not know the machines, so every task should fit a 4 GB box. A search for hubs did not. Its leaves thinned their rows; past that a merger
got up to 16 GiB; past that rows visited fewer regions; and past that the job was refused, after the leaves had run.

`python -m experiments.task_memory` runs each stage's largest task in a fork, and prints its peak beside what the plan stated. A real figure includes the task's
inputs, and the node's copy of its output. Hubs were not the only trouble, and some statements were too low. All figures are GB, from one run on a busy box.

| job | task | before: stated, real | after |
|---|---|---|---|
| stars of 3 in 3M x 64 | merger | 3.9, 2.9 | 3.0, 1.1 |
| stars of 5, partitions of 150,000 x 768 | leaf | 8.1, 8.5 | 2.5, 2.4 |
| by hash, 1.2M x 768, k = 20,000 | root | 11.8, 7.8 | at most 3.0 stated |
| a target of 300,000 in 1M x 768, k = 20,000 | root | 3.6, 2.2 | 2.4, 1.8 |
| a target, partitions of 250,000 x 768 | leaf | 3.6, 1.5 | 3.0 stated |
| a filter, partitions of 250,000 x 768 float32 | leaf | **2.25, 2.9** | 3.0 stated |
| 160,000 x 4,096 | leaf | **1.8, 2.2** | its output is counted in full |
| 2B x 768, by hash, k = 1,000 | root | 5.8 stated | 3.0 stated |
| 2B x 768, k = 200,000 | merger | 6.7 stated | 3.0 stated |
| 400,000 x 4,096, k = 10 | root | 8.4 stated | 2.1 stated, for a merger |

The last three are the plan's arithmetic, on made-up reports.

## The designs

A hub is seen only by a task that has it *and* most of its few rows. Those rows lie far from it: among 3M rows, each had to visit 6.2 of 8 regions.

| design | worst job | bytes and seconds | lines | verdict |
|---|---|---|---|---|
| The ladder (10b10eb) | Stars of 3 in 100,000 rows: 0.72 with room for 16,500, and stars of 5 refused at 15,000 | 3M rows: 18.7M visits, mergers 913 s | | replaced |
| Smaller mergers, each with a part of a region's picks | not built alone | Each part still takes all the visitors, which are most of the memory | | kept, for the picks |
| Each with a part of the visitors | not built | A hub's rows are then in different tasks. The root would have to add up every pair of near rows | | |
| More regions | not built | The visits of a row grow almost as fast, and the leaves' outputs with them | | |
| A chain of stages, each with some leaves' rows | not built | Needs nothing of the nodes, but each link is a round | | |
| Graphs joined piece by piece | not built | Exact, but pulls everything twice and rewrites the merger | | |
| **Pull in pieces, and keep a few rows for each candidate** | 0.92 with room for 12,000, where unlimited memory gives 0.91 | 3M rows: 18.5M visits, mergers 406 s | 280 more | chosen |

The hope was a design with fewer lines. This one has one rule where the ladder had four, and no answer that gets worse with size, but it is longer.

Each row goes with its nearest candidate. When the room is full, only the candidates with the most rows give some up, and the rest then weigh as much as all did.
A task takes so few picks that each has room for four rows. So rows are dropped only once the *average* candidate has four, and a hub is worth twice that.
Under `coverage` a row that no candidate reaches is dropped outright. Were such rows thinned and weighted up, one that the search had missed would make a false hub.

Thirteen planted instances had 100,000 rows: stars of 3 to 500, with pairs and wide clusters as decoys, near misses, heavy tails, crowds, `rbf` and hashing.
With room for 12,000 rows, none lost anything. Most took 1.1 to 2 times the CPU time, and one under `rbf` three times.

A leaf cannot hold six copies of 768 float32 either. So one that has no room sends each row once, and every merger reads them all and finds its own visitors.
That took up to 1.8 times as much again of the CPU time there, and its traffic is rows times mergers: 34 TB for tiny stars in 200M x 64, by arithmetic.
Past 8,192 mergers, some 400M rows of 768 numbers that no leaf can judge, the job is refused. Only the leaves can tell, so that comes after them.

The 3M rows' time did not fall through the pieces alone. A hub's least price had been 0.9 of a row, so every row passed for one by covering itself, and 3M were offered. Now 6,791 are.

## What went wrong

- **Wrong guess:** that splitting a region by leaves is always fine enough. On 768 numbers with no clusters one region drew nearly every row, and with two
  leaves a merger was stated at 5.2 GB. A merger can now take every n-th pick: 3.0 stated, 0.5 real, and 0.97 of the planted value.
- With fewer offers, a test of shared axes lost one pick in four, as it already did on one seed in five. **Two wrong guesses:** that the root's check drew too
  few rows, and that it ran too few times. An offer stood for all the rows nearest to it, even those at right angles, so the root took it for a large cluster.
  Its floor is now what it really leaves them. Twelve seeds in twelve pass, and four panel jobs did not move.
- With one figure for all rounded rows, 8 to 13 mergers of an ordinary job at 100M x 768 went in pieces. The statement now follows the sample's bits.

## Even mergers

Regions have about equal rows, but not equal visitors. On 4M x 768 with k = 10,000, a merger's time followed its picks times the sum of its visits and the median's.
A load above 1.7 times the median of that is taken apart: into its regions, and then by leaves.

| `python -m experiments.core_sets 4e6 10000 20 dim=768` | mergers | median CPU s | most | all | value |
|---|---|---|---|---|---|
| `bench.corpus`, before | 50 | 2.43 | 6.35 | 142 | 2,414,012 |
| after | 59 | 2.27 | 3.42 | 134 | 2,414,026 |
| `data=tail`, before | 47 | 0.89 | 2.35 | 49 | 2,850,687 |
| after | 56 | 0.82 | 1.46 | 46 | 2,850,369 |

`python -m experiments.region_loads corpus 1e8 768 5e4` plans 100M x 768 from one real leaf. The leaves send 38 GB, and 33 GB on the long tail. Picks are 19 GB of each.

## Groups, and jobs in process

| what | before | after |
|---|---|---|
| two groups with a target, 800,000 x 384 | Every group went whole: 3.8 GB stated, growing with the rows | The root reads a large group's candidates in pieces, and does a leaf's work on each: 1.5 GB. The gain is 0.998 and 1.010 of what it was, at k = 200 and 4,000 |
| many whole groups | A task took 2^28 numbers, which is stated at 6 to 11 GB | They are dealt by memory if dealing by time does not fit |
| stars in two domains, 1.1M x 256, in process | A row visited 24 of 50 regions, and the leaves' outputs were 27 GB | A leaf sends each row once past 16 visits and a third of the regions. The process peaks at 8.5 GB, and reaches 0.999. Its time was not compared |

Outputs also go to disk once they fill half of the free memory. Alone, that held the last job to 14 GB of memory with 18 GB on disk, as far as its mergers, where the run was stopped.

## Not done

- The root of edges takes at least 2 k offers. At k = 200,000 it is stated at 4.4 GB for 64 dimensions, and about 9 GB for 768.
- A target's root takes fewer candidates than it did. At 768 dimensions and k = 20,000 that costs 0.012 of the gain, for 0.4 of its time.
  Its sample is not read in pieces, so a search for hubs in a large target can pass 3 GB, and so can one in a large group.
- Every task holds all the given points.
- On long vectors with no clusters the frame gives one region nearly all rows, which wastes the routing.
- Three refusals depend on what picks earn, so they come after the leaves: past 8,192 mergers, a target whose sample may hide hubs, and a group whose leaves drop nothing.
