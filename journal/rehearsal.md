# Rehearsing the brief's size

## The problem

800 machines are paid for from the minute in which they start, and 2B x 768 leaves under half an hour on them. The runs on 125 machines were typed step by step, and a typing mistake cost minutes.
So `bench/fleet` is one script for the whole run, which is tried on one box first.

## Choices

- **One folder is the whole install:** the packages, etcd, every host's certificate and the plan, 351 MB. A machine needs only its number. Nothing listens for commands: whoever runs it starts each step on each machine.
- **Each worker generates its share and serves it over HTTP.** 2.5M rows take 3.9 CPU s at 64 dimensions and 43 at 768, while the nodes join. Generating each range on request would save 3.8 GB of disk,
  but its CPU time would then be counted as the import's.
- **Each machine has a meter** of running totals, so the table shows for every step whether the median machine was busy, or only one, or a coordinator. A job's trace has only the CPU time of its tasks,
  and at 125 machines two thirds of the time lay outside them.
- **The job that is checked has 1,000 picks.** The independent check of 50,000 is 16 TFLOP on each worker at 64 dimensions, and 190 at 768. It can be asked for, if there is time.

## What the first tries showed

- A pool of processes that was forked after the handler for SIGTERM was set hung on one machine of ten. Threads generate the files now.
- `import` does not list a web server's index pages, so the files are named one by one.
- `python -m` put the checkout's `bench` before the packed one, which a real machine would not have had.
- Newer source was copied over the packed one, to save a build. uv had hard-linked equal files of all its installs, so that also changed the built 0.4.0 that we compare with. It was built again, and the kit now has copies.

## The main job on one box, beside 0.4.0

32 quiet cores of an AMD EPYC with AVX2 and no VNNI. `bench.job`, float16, k = 50,000, a data seed that nothing was tuned on, three runs each in turn, at cbe8ceb. The values were not checked independently in these runs.

| | 0.4.0, seconds | cbe8ceb | CPU s of leaves | mergers | root | scoring |
|---|---|---|---|---|---|---|
| 6.4M x 64 | 14.3, 13.4, 13.1 | 11.9, 12.6, 12.0 | 75 to 72 | 85 to 65 | 4.3 to 4.1 | 177 to 162 |
| 1.6M x 768 | 43.0, 37.7, 38.1 | 33.6, 33.6, 33.4 | 108 to 111 | 576 to 442 | 22 to 17 | 239 to 227 |

That is 0.89 and 0.88, where the aim is 0.65. With 32 partitions there was no overhead to remove, and scoring is near its roofline ([amx.md](amx.md)).

On the same box, 25 of the panel's 26 synthetic tuning jobs ran on both (a8bf2c0); the largest was cut off by a time limit. Their gain changed by -0.007 to +0.007, but for `corpus1m-capacity`, which lost 0.015.
Each saving had been judged on a few jobs only, and none of those had so few rows for each pick.
That saving is now made only with 64 rows for each pick ([leaner-mergers.md](leaner-mergers.md)), and the job has 0.4.0's gain again. 1.6M x 768 has 32, so its figure above is out of date.

## The cost of 10,000 partitions, beside 0.4.0

The same kind of box, 50 machine labels, a million rows of 64 float32 in 10,000 partitions. Three runs each in turn, at bb312f5, with two jobs and two snapshots in each. The ranges cover all of them.
CPU time is given with the idle rate taken off, which was measured over only 3 s.

| | Seconds: 0.4.0 | bb312f5 | CPU s of nodes: 0.4.0 | bb312f5 | of coordinators: 0.4.0 | bb312f5 |
|---|---|---|---|---|---|---|
| Import of 256 MB, and a snapshot | 24 to 43 | 3.9 to 4.3 | 424 to 450 | 21 to 25 | 12 to 14 | 1.1 to 1.6 |
| k = 10 of 2,740 rows | 16.6 to 17.4 | 1.0 to 1.1 | 267 to 287 | 6.2 to 7.0 | 8.4 to 9.9 | 0.27 to 0.34 |
| A snapshot after 20,000 rows | 8.6 to 10.6 | 1.1 to 1.3 | 140 to 153 | 3.2 to 3.9 | 7.0 to 7.9 | 0.13 to 0.25 |

The nodes ended with 864 files in place of 82,000, and about 3,400 descriptors in place of 16,000. An empty idle cluster's nodes take twice the CPU time that they did: 0.16 of a core for 50.
On a busy box the same snapshot had cost 11 CPU s ([tablets.md](tablets.md)).

## What one box showed before any machine was borrowed

One run each, at 3fc8904. The first three had 32 quiet cores, and the last a busy box.

| Run | Outcome |
|---|---|
| `bench.importing`: 4 GB, 24 nodes, 10,000 partitions | 111 MB/s by eight clients and 116 by the nodes, with most cores idle |
| `bench.fleet`: 24 workers, 4M rows in 10,000 partitions | Unfiltered k = 5,000 and k = 1,000 were each given up after 60 s |
| `bench.upkeep --tls`: 6,400 stand-in nodes | 6,252 had joined after 200 s |
| `bench.labels`: 800 real nodes with TLS, 1 GB in 800 files | The import stood at 18% after 150 s and 1,759 CPU s of the nodes |

The last was a surprise, since 50 labels had met every target. A seal has each tablet pull its slice of every batch, which is 640,000 pairs of machines for each epoch, whatever its size.
The nodes spent 60% of their time in TLS handshakes and connects, with 170,000 sockets open. One tablet's time-out then failed the whole seal, and the steward took busy nodes for absent and began to copy their batches.
Stand-in nodes had shown none of this, because they call nobody. 800 real nodes start in 33 s and take about 30 GB, so there was no good reason to have put this run off.

## The question for 52 machines

One box has one disk, which seems to bound its import, and no network. It cannot tell whether a machine of one core and 4 GB carries its share of the full size, which is 2.5M rows:
how long it needs to import them with its own disk, whether it answers pings while its only core is busy, and whether two hops work over a real network.
The hops begin at 48 machines, so 52 workers are the fewest that still use them with a rack of four cut off. They get 130M x 64 in 650 partitions.

They ran 4961c6a, on AMD Zen 5 with VNNI, with TLS over a tunnel that uses the machine's own core. It cost 14 core-hours. One run each, unless several are shown.

| Step | Seconds | What it showed |
|---|---|---|
| Import of 17 GB | 77 | A machine was busy for 48 s, and its node for 23.5 of those. Bytes on the wire are dear here |
| k = 50,000 | 58, 55, 63, 49 | 1,630 to 1,730 CPU s, which would fill 32 s. A partition's leaf takes 0.69 CPU s and its scoring 1.5 |
| k = 1,000 | 11.3 | The leaves cost twice as much as the scoring. The independent check gave the same value, to the last bit |
| k = 100 of 400,000 rows | 3.2, 3.8, 4.2 | The root pulls for 0.55 s and runs for 1.0 to 1.5. The filter costs 20 ms a partition in each of two stages |
| Twelve of those, with a machine paused part-way | 8 to 17 | |
| 600 jobs an hour, with that machine paused | up to 25 for k up to 1,000 | |
| k = 50,000, with a rack cut off during it | 64 | The same IDs |
| `match` against 10,000 rows; `dedup` at 0.95 | 4.8; 144 | `dedup` moved 67 GB in its largest stage |

The first three main jobs ran beside the compaction that follows an import, which went on for over five minutes and made stragglers. With only 650 partitions the leaves send as much as they do with 10,000, so each machine
relayed 120 MB, and the hop cost more than it saved. Neither had shown on one box.

## 800 labels again

With seals in two hops (6df8e714) the import still did not end. Each node had a fiftieth of a core, so calls timed out, each band fell back to direct pulls, and that made all calls slower still.
A real network's slow first packets could have done the same. Once an import's calls were patient and a failed relay was replaced (b9119f70), it took 75 s and 546 CPU s, with no warning.
But in each of four such runs one to three nodes died of a corrupt heap. One run with 300 labels lost none. We suspected uvloop, whose tracker has the same stack, and then the new reading process, and both were innocent:
the cause was [a mask in shared memory](shared-board-mask.md).

## The question for 800 machines

Does 2B x 64 load, and where does the main job's time go? 52 machines showed what one machine needs for its share, and 800 labels that the bookkeeping ends.
Neither can show what first packets to new peers cost, how much the slowest of 800 machines holds up each stage, or whether a coordinator keeps up while all work at full speed.
Do nodes die of a corrupt heap there too, or only on the overloaded box? One core each is the least that holds the rows.

800 machines could not be had: the pool lent at most 500. So the run has 496 workers in 16 racks, with all 2B rows, which is 4.0M for each in place of 2.5M. Figures for 800 remain a prediction. [two-billion-rows.md](two-billion-rows.md) has the answers.
