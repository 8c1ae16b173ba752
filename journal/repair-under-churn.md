# Repair under churn

## The problem

A tester (a model) kept 1,000 collections of 100 rows on 12 machines, and destroyed, removed and replaced one machine every 30 s. Acknowledged rows were lost at the fifth death.
In another scene a machine joined every 4 s, and 195 of 600 segments still had one copy after 60 s. With no joins, repair took 12 s.

A layout records the set of nodes for which its homes were dealt. After any change of members the steward wrote every layout again, one after another, mostly with the same homes.
It then left those collections' segments to the next round. If the members changed in every round, that round never came.

## The design

- **Homes are worked out in memory** (`upkeep/rehoming.py`). A layout is written only if its homes or its holders change, and one write records both.
  Repair aims at the new homes at once, so a copy is not made on a spare and then moved. It gives the dealing 0.5 s a round, and the collections that this does not reach make do with spares.
- **Repair and rebalancing have waves of their own, side by side.** Repair has the files with fewer than three copies, the fewest first. Rebalancing has drains, then the fourth and fifth copies of layouts and manifests, and then moves.
  A wave of rebalancing goes on in the background, so a large or hanging move delays no repair.
- **Rebalancing gives way, and never stops.** While there is anything to repair, it has one lane of each box and starts four steps a second in all.
- **Commits keep pace with the copies** (`upkeep/recording.py`). A layout is written as soon as the last of its segments of one rank is copied. Sixteen commits may be under way, and further copies wait for a place.
  So a round takes about 5 s with any number of collections. Before, a wave's commits followed it one by one.

Five smaller causes of the same harm were found by reading:

| Cause | Now |
|---|---|
| A collection with few partitions always preferred the largest machines, so one larger machine that joined drew all of them | One whose partitions nearly all have different first machines is not evened out. That also makes dealing it independent of the number of nodes |
| Dead machines that nobody removed counted as silent, and past half of all the steward stopped for good | Nodes that were given up do not count while three machines answer |
| The steward rested for up to 20 s between surveys of a large catalog | A removal or a new disk ends the rest |
| Each round waited up to 20 s while many nodes were joining | It does not wait if the last survey found anything to repair |
| A new steward fetched the layouts one by one | It fetches 16 at a time |

## Figures

Every run had 19 servers and their keepers on 4 cores of a busy box, with the disks in memory. Each was run once. The cells count the segments, of 1,000, that had no copy, one and two, 30 s after that death.

| Death | 0.6.0 | First attempt, with other work on its cores | Rebalancing gives way |
|---|---|---|---|
| 1 | 0, 0, 244 | 0, 0, 0 | 0, 0, 0 |
| 2 | 0, 0, 259 | 0, 0, 0 | 0, 0, 0 |
| 3 | 0, 83, 346 | 0, 0, 117 | 0, 0, 0 |
| 4 | 0, 158, 240 | 0, 0, 183 | 0, 0, 0 |
| 5 | 0, 161, 369 | 0, 0, 278 | 0, 0, 0 |
| 6 | **39**, 192, 337 | 0, 4, 244 | 0, 0, 0 |
| 7 | **39**, 284, 283 | 0, 10, 354 | 0, 0, 0 |
| 8 | **76**, 254, 353 | 0, 0, 449 | 0, 0, 0 |

In the last column, every segment had three copies again 21, 24, 29, 18, 13, 12, 14 and 21 s after the deaths.
With the whole design, which also leaves fifth copies to rebalancing and ends the steward's rest, that took 15, 16, 13, 15, 13, 15, 19 and 18 s, and no segment lacked a copy 30 s after any death. That run shared its cores with another cluster.

In the scene with a join every 4 s, no segment had one copy after 16 s, and all had three after 24 s. With no joins that took 17 and 26 s. These two ran side by side on the same four cores. A later run with joins had all three copies after 12 s.

## What was tried, and what was wrong

- **No rehoming while any file is short.** The tester tried this one line, and six deaths lost nothing. But among 800 machines some file is nearly always short, and each change would still write every layout.
- **One lane a box for rebalancing** was the first attempt's only brake. I had thought of disks and links. With tiny files the steward's own time is the limit, a dead machine's copies go to only three boxes, and rebalancing had a lane on each of the others.
  That run also shared its cores with a soak and with tests, so the table overstates what the brake gained. It does show that last copies are served first when repair cannot keep up.
- **Fifth copies as the last rank of repair.** Ranks order only one box's queue. Sampled each second, manifests went from four copies to five on other boxes while segments still had two. So they went to rebalancing.
- **A cap on the collections in one wave** would be simpler than commits that keep pace. But every few hundred commits would then pay for a survey of all files. Not built.
- **Dropping `placed_on`.** A steward of 0.6.0 would then write a layout again after each seal by this release, and put off its repair. So it stays, and also saves a deal.

## What is left

- Each survey still looks at every file and layout in memory, so finding the work grows with the catalog, though doing it does not. Nothing was run with more than 1,000 collections.
- A tiny segment costs a layout with five copies and a transaction. That gave about 30 segments a second here. Machines that die faster than repair goes can still take rows, as `medoid status --safe` warns.
- On a box that takes both, repair and rebalancing may together use 25 MB/s more than repair's own limit.

The tests are in `tests/data/test_churn.py`, `test_survey_reach.py` and `test_placement.py`.
