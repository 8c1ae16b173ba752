# A large k on thousands of small partitions

*Longer bundles in scoring have since landed, and may span a node's tablets. Jobs with a target, groups, a least gain or a default parameter still scan each partition by itself.*

k = 50,000 of 1.5M x 64 in 10,000 partitions had not ended within 120 s on a busy box. **It was no hang, but costs that go by the partition.** These are CPU seconds on four cores, from one run each.

| | 8 partitions | 10,000 | 10,000, now |
|---|---|---|---|
| Leaves | 15 | 86 | 86 |
| Mergers | 31 | 78 | 78 |
| The root | 2.4 | 9.4 | 8.4 |
| Scoring | 14 | 83 | 30 |
| Adding up | | 16 | 0.2 |
| Seconds in all | 20 | 98 | 65, with four nodes in place of three |

A scan prepares all picks and answers with 2 MB of sums, whatever its rows. The bundler counted that time once for each partition, so its bundles had only 1,200 rows.

- A stage now states that time apart, and a bundle may be 32 times as long. It scans about as many rows at once as there are picks.
- Jobs with a target, groups, a least gain or a default parameter scanned each partition by itself. Now only what they draw or round is made by partition.
- `add_sums` adds whole arrays, and then mends the few rows at a lower place. Its gain was not measured apart.

With a filter that leaves 400,000 of those rows, scoring takes 4.7 CPU s. With one that leaves 99,000 of 300,000 x 768, it takes 11. Neither was run before the change.

## What is left

A leaf of 150 rows costs 8.6 ms, with a flat profile. The number of mergers goes by the leaves, so these rows get 389 where 30 would do. Mending either changes subsets.

## Traffic on one box

`bench.teams` sent twelve jobs in 90 s to 2M rows in 10,000 partitions, on four cores. That overloads them, as each unfiltered k of 1,000 or more pays 85 CPU s for its leaves.
The seven filtered jobs took 2.5 to 7.8 s, and none waited for admission. Two unfiltered jobs with k = 1,000 took 98 and 114 s, and a third waited 53 s for its own team's.
That one and the main job had not ended when the run was stopped at 200 s.

An unfiltered k = 100 took 25 s, against 6 alone. Its leaves only send their rows, but were estimated as full ones, which is enough for the long lane. That estimate is mended, and the traffic was not run again.

k = 100 of 400,000 filtered rows takes 3.6 to 3.9 s there, and 7.5 CPU s. Twelve take 38 to 40 s, with the cores 88% busy.
