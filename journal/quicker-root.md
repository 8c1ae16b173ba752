# A quicker root

## The problem

Every machine waits for the root. On 52 machines of one core, the main job's root pulled 172 MB for 1.1 to 1.4 s and ran for 1.6 to 3.2, even with the first change below. The target is 1 s.

We kept the real input of a root at the main job's proportions: k = 50,000 of 16M x 64 in 250 partitions, with 176,024 offers, 35M edges and 7.6M sampled rows.
On one core of a busy box it took 1.9 to 2.8 s: greedy 1.1, widening the edges 0.3, ranking the head 0.4, the check 0.2. Equal runs there differ by a third.

## Greedy on the edges as they travel

Lazy greedy visits each edge 4.3 times.

| design | widening and greedy, s |
|---|---|
| before: 8 bytes an edge and 8 a row | 1.45 to 1.54 |
| on the wire's steps and levels with their escapes, and 2 bytes a row ("Run the root's greedy on the edges as they travel") | 1.85 |
| the same, fetching later offers ahead | 0.93 to 1.21 |
| **one word an edge, a native pass, and the rounds in Python** | 0.89 to 1.23 |

**Wrong guess:** that a quarter of the bytes would make it several times as quick. With escapes a visit took 6 ns even when all rows were in the cache, for decoding. A word takes 2.7 ns there, but 6.6 with
real rows, since 15 MB of them did not stay in that box's shared cache. We kept the word because it is less code, and has room to gain where the cache is a core's own. It takes 4.0 bytes an edge, for 3.7.

Starting each offer from its merger's worth, and not from a bound, halved the visits for 0.0013 of the edges' gain. It is a guess, and was not kept.
It also showed how little a merger knows: 158,000 offers had a worth above the gain of the root's last pick, and 50,000 were picked.

## Fewer edges

That cuts the pull too. Gain is over a random subset, on 300,000 rows, for greedy's picks before the check.

| dropped | edges, M | gain |
|---|---|---|
| nothing | 34.9 | |
| every other row | 17.4 | -0.006 |
| those under 0.75 of their offer's mean | 20.7 | -0.004 |
| the faintest two fifths of all | 20.7 | -0.005 |
| those under 0.6; 0.75 of the row's best edge in that merger | 21.2; 17.2 | -0.0006; -0.004 |
| those under 0.7; **0.85**; 1 of the row's best edge to an *earlier* offer | 22.6; 20.1; 18.4 | -0.0008; -0.0012; -0.002 |

The row's best edge does as well here, but would take a hub's edges away for arms that come later and are never picked. On data that it was not chosen on, the rule lost 0.0006 (uneven spreads, k = 20,000)
and 0.0012 (a long tail, k = 50,000). It dropped 40 and 46% of the edges, and 27 and 22% of the root's bytes. It costs the mergers up to a tenth of their time, which is within that box's noise.
It is not used where the root swaps, or in a search for hubs. A pool of 3 k, not 3.5 k, lost 0.002 more, and was not kept.

With both changes the root of k = 50,000 of 6.4M x 64 takes 1.1 to 1.2 s. **So the target is missed.** Most of what is left is ranking and the check.
At 1.6M x 768 the root takes 5 to 6 s with AMX, as before: the check 1.8, ranking 1.4, greedy and swaps 1.

## A root with all the rows

k = 100 of 400,000 rows takes 1.5 s, of which 0.6 are the races' products. Every cut that we tried loses over 0.01 somewhere. Gains are for six data sets, with three seeds at k = 100 and one at 1,000.

| | s | worst | second worst |
|---|---|---|---|
| k = 100 of 400,000 | 1.47 | | |
| a quarter of the first race's effort | 1.25 | -0.044 blobs | -0.008 |
| 0.4 of the shortlist's | 1.16 | -0.025 blobs | -0.005 |
| 0.4 of the later races' | 1.35 | -0.010 blobs | -0.008 |
| both of those | 1.09 | -0.046 blobs | -0.011 |
| a fifth and a quarter, with a third turn | 1.14 | -0.034 blobs | -0.014 |
| k = 1,000 of 1M | 8.0 | | |
| 0.4 of the shortlist's effort | 5.9 | -0.024 copies | -0.011 |
| and three steps of k-means | 6.1 | -0.020 copies | -0.008 |

None was kept.
