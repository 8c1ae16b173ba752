# Two billion rows

[rehearsal.md](rehearsal.md) has the question, and what was mended first. **2B x 64 loads in 154 s, and the main job takes 52 to 54 s on 496 cores.** Small jobs beside it fared badly.

The run was of 9c5a9d3b: 2B x 64 float16 in 10,000 partitions, on 496 workers in 16 racks. Each had one core of an AMD Zen 5 with VNNI and 4 GB. The three coordinators had four cores each, with etcd beside them and no spares.
All traffic had TLS, and passed through a tunnel on the machine's own core, at about 130 MB/s. Speeds on these machines vary from run to run. 0.4.0 was not run, since its import would take about 50 minutes.
The machines were held for 23 minutes, of which 9 went to starting them and copying the kit. That is 193 core-hours.

| Step | Seconds | Aim, for 800 machines | CPU s of its tasks |
|---|---|---|---|
| Import of 1,984 files | 154 | 180 | 19,600 of the nodes: about 70 a GB, where the aim is 20 |
| The first snapshot, with the client's start | 3.8 | | |
| k = 50,000 | 53.6, 51.9, 53.1 | 1.3 times what the CPU time fills. This is 1.39 to 1.41 | 18,941, 18,493, 18,710, where the aim is 20,000 |
| k = 1,000 | 14.5 | | 4,036 |
| k = 100 of 400,000 rows | 3.7, 5.0, 4.2 | 2 | 151 to 161 |
| Twelve of those at once | 7.4 to 11.8 | 5 | |
| A snapshot while 2,000 rows a second arrive: automatic; named | 0.75 to 1.1; 2.7 to 3.2 | 1.5 | |
| Twelve jobs of the teams' mix in 90 s, with inserts, and a machine paused half-way: those with k up to 1,000 | 6.6 to **107** | 5 | |
| The main job among them; the inserts | 131; a median of 0.045, and at most 0.6 | | |
| k = 50,000, with that machine paused and a rack of 31 cut off during the job | 64.1 | | 19,090 |
| k = 100 of 400,000 rows; a snapshot, both with those 32 away | 4.6, 4.1, 9.0; 2.4 | | |

Equal requests gave equal IDs and values, with and without the faults. Each worker then generated its rows again and scored the 1,000 picks with none of medoid's code. The sum over all 2B rows equalled the result's value.
The value of the 50,000 was not checked in that way. No node died, and no node or coordinator logged a warning. The disks peaked at 1.11 times what the import left, and no machine had under 1.9 GB of memory free.

## Where the main job's time goes

| Stage | Seconds | What its CPU time would fill | |
|---|---|---|---|
| Leaves | 9.7 to 10.5 | 7.5 to 8.1 | 0.37 to 0.40 CPU s a partition |
| The hop, and the mergers | 2.7 to 3.5 | 0.6 to 0.8 | 6.7 GB, twice |
| The root, with its hop | 2.2 to 3.2 | 0 | It pulls 138 MB for about a second, and runs for 1.1 to 2.0 |
| Scoring | 34.6 to 35.1 | 29.1 to 29.5 | 1.45 CPU s a partition. The median machine is idle for the last 2.1 s |
| Adding up | 1.2 to 1.6 | 0.1 | |

A machine was busy for 43 of the 53 s, and its tasks account for 38 of those. Scoring is 77% of the CPU time, and [near its roofline](amx.md).
0.4.0's CPU time had been predicted at 31,000 s, but that was never measured, so the ratio of 0.6 is no measurement either.

The 7 s of hops, mergers, root and sums do not shrink with more machines. [The fitted model](fitted-model.md) thus gives 37 to 38 s for 800 of one core, which is 1.6 times the CPU time.
So the next gain lies in those 7 s and in the grain of scoring, and no longer in the tasks' arithmetic.

## Wrong guesses

- The stand-ins had given 1.26 to 1.29 for 800 machines. They move no bytes, and their machines do nothing but run tasks.
- We feared first packets to new peers most. The slowest pull of any relay or merger took 1.1 s.
- Nobody expected admission to matter. It weighed a job by its partitions, and 10,000 are more than its whole budget for big jobs. So a filtered k = 1,000, whose stages took 6 s, waited for about 100 s before them.
  The run on 52 machines had only 650 partitions, and could not show that. [admitting-jobs.md](admitting-jobs.md) has the fix, which has not run at this size.

The teams' mix costs about 2,300 CPU s a job at this size, since a third of its jobs read every row. So 3,600 jobs an hour need some 2,300 cores, and these 496 were offered 480 an hour.
