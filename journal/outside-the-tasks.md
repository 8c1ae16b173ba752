# What a job loses outside its tasks

At b3966d8 the main job's CPU time would fill 1,000 cores for 4.0 s, and it took 13.6. The machines here are 8-core AMD EPYC virtual machines on shared hosts, with tunnelled
traffic. Each candidate had a switch that a job's ID turned on, so that variants took turns on one cluster.

| Stage, at b3966d8 | Seconds | Floor | The rest |
|---|---|---|---|
| leaf | 2.9 | 1.4, a task's CPU time | 1.3 for the slowest box, 0.1 to give the orders |
| merge | 1.8 | 0.3 of CPU time, and 0.15 for 60 MB into a machine | 0.7 for the slowest pull, 0.6 for the slowest run |
| root | 3.3 | 0.65 for 262 MB, and 0.9 of CPU time on 8 cores | 0.4 in the pull; it keeps 3.5 cores busy |
| score | 4.1 | 2.3, and 0.1 for the picks | 1.5 for the slowest box |
| adding up; submit and result | 0.5; 0.5 | 0.2; some 20 calls to etcd | lost packets |

The network's limits come from plain sockets. One connection carries 65 MB/s at a round trip of 1 ms, and 32 at 3 ms. A machine takes 400 and 160.

## Some boxes are slow, and stay so

[slow-cores-and-bursts.md](slow-cores-and-bursts.md) found on 16 machines that only cores differ, and deleted paces. That was a wrong guess from a small cluster, and from
judging a box by its quickest task's wall time. On 32 machines we took each box's mean *CPU time* for its eight tasks. The slowest box had 1.2 to 1.65 times the median, and was the same one in
eight of eleven jobs. A box's leaves predicted its scoring with a correlation of 0.7 to 0.87, and the next job's leaves with 0.6 to 0.84.

Those paces had also been used for extra attempts, which start late and load the hosts further. Now they only decide where a task goes: the box that would end last gives tasks to their other holders.

| 51.2M x 64, k = 50,000, 32 machines: seconds | leaf | score | job |
|---|---|---|---|
| first holders | 1.76, 1.99, 1.92 | 3.19, 3.20, 3.33 | 11.0, 10.7, 11.3 |
| by paces | 1.51, 1.63, 1.53 | 2.61, 2.62, 2.95 | 9.5, 10.1, 10.0 |

That trial averaged paces over jobs. In a simulation on those jobs' figures, the last box ends at 1.47 times the median with no help, at 1.27 with the leaves' paces, and at 1.30 with half of each difference. Counting boxes that are quicker than
the median as usual also gives 1.27, with 8 moves and not 14. It also keeps all jobs' roots from meeting on the quickest box. Mergers and the root go by the same paces, which was not timed by itself.

A driver that adopts a job must ask the nodes that hold its outputs. So a cached task reports its CPU time again, and the paces that the leaves start with are in the job's record while it runs.
*Paces in the coordinator's memory alone* were simpler, but an adopter would have run mergers and root again.

## Lost packets

Pulls kept ending after 0.21 s, or 0.44, or 0.64: TCP's least timeout. Receive windows had grown to 5 to 18 MB, and one connection had sent 15% of its bytes twice.

| 32 x 1 MB into one machine, plain sockets: mean and slowest of ten | Seconds |
|---|---|
| as it was | 0.166, 0.314 |
| a least timeout of 20 ms, which needs Linux 6.15 | 0.119, 0.150 |
| **a receive buffer of 128 KB** | 0.105, 0.108 |
| 64 KB | 0.106, 0.107 |

CUBIC was no better than BBR. On 32 machines the slowest merger's pull fell from 2.06, 2.15 and 2.69 s to 1.02, 1.18 and 1.25. The stage gained less, 2.57 against 2.90 by means, as slow boxes then ended it.
The root's pull did not change. Only pulls and pieces have the small buffer, since they use many connections: a file that is read over one would crawl between data centres.

## A box whose room for outputs is full

At 768 dimensions scoring waited 2 to 11 s for 77 MB of picks. We blamed the single connection, and then the event loop. A job that only scores the same number of picks waited 1.8 s, which showed that it was neither.

1. Leaves that end together each saw room for their outputs, and together overfilled it.
2. So the root's output went to disk. It then travels whole, and was read back for each request.
3. A box's copy went to disk too, and the memory that its keeper lent was freed at once. So every node fetched the picks for itself.

Now an output counts from before it is copied, tables with buckets leave a fifth of the room, and a shared table's copy stays in memory, where its tasks held it anyway.

| 3.2M x 768, k = 50,000, 4 machines: seconds | Before | After |
|---|---|---|
| scoring's median pull, with that cure | 2.9, 7.0 | 1.0, 1.1 |
| the same in a job that only scores, with 16 pieces for few boxes | 1.8 | 0.8, 1.0 |
| the root's pull of 482 MB, with several calls to each of few crews | 4.1, 5.0, 5.1 | 2.5 to 3.5; later 4.0, 5.0 |

The last row is within the noise. The network allowed about 3 s.
A piece for each of 32 boxes made 13 MB slower (0.29, 0.14 and 0.35 s against 0.14, 0.17 and 0.14), so large clusters keep one for every two.

## Idle cores

| Change | Figures |
|---|---|
| Twice a task's part of the cores in threads, and not only a second one | Scoring with four tasks on a box: 9.3 and 10.2 s, against 10.3 and 10.5. Nothing with eight |
| A task that had to wait shares the cores with those that still do | Where memory lets three of four run, scoring took 4.7 to 8.9 s (median 6.7), against 6.0 to 16.0 (9.4). That run had both changes. Leaves gained little |

## A fresh snapshot

The frame's sample is the first 200 MB of one partition at 768 dimensions, and of three at 64. It came over one connection from each. The frame's task now runs where the first partition is, and takes
the rest in four pieces each. At 51M x 64 a snapshot took 3.05 s, of which that pull was 0.9 and the fit 1.7. At 3.2M x 768 it took 3.2 s before and after, on clusters whose networks differed by a factor of two.

## Large jobs beside endless small ones

On a quiet box, k = 50,000 takes 2.7 to 3.2 times as long beside four streams of k = 100, not the sevenfold that a busy box had shown. Beside twelve it takes 5.8 times.
A long job is now owed half of the cores. When it is far behind that, quick tasks lose their priority.

| Behind by | Beside 12 streams | Slowest small job in two bursts of 50 | On under 40,000 rows |
|---|---|---|---|
| no limit | 5.8 times; 5.8 on 4 busy cores | 18.6, 13.1 s | 13.0, 6.6 s |
| 10 s | 4.3, 4.3 | 27.3, 13.2 | 16.4, 10.4 |
| **30 s** | 3.9 on 4 busy cores, one run | see [figures-before-0.7.0.md](figures-before-0.7.0.md#jobs-that-share-a-box) | |

A task that takes minutes longer than planned, as a search for hubs can, also counts as behind. Small jobs in a burst wait for each other's leaves, so only cheaper leaves help them.

## What did not pay

| | Figures |
|---|---|
| glibc never unmaps or trims; huge pages for its heap; both | 6.4M x 64 on 4 machines: 109, 111 and 108 to 117 CPU s for a job that follows another, against 109 to 111. After a pause most take about 122 |
| Less Python in the coordinator | A job with k = 10 on 1,000 nodes costs it 0.22 CPU s, of which 0.05 come before each wide stage. The profile is flat |

Page faults are a tenth of a job's CPU time. Most of that is probably the host's, which is given the guest's free pages. Only holding every node's peak for minutes would avoid it.
