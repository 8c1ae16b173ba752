# The speed targets of 0.7.0, beside their rooflines

The aim was three times the teams' load on the same machines, and the main job in half the time. This entry has, for each target, its figure, its roofline and the designs that were tried.
The figures are those that the linked entries had when the tuning ended. [performance.md](../docs/performance.md) has the release's own.

A roofline here is arithmetic, for today's algorithm, with everything but its products and bytes free. It takes 115 G products a second for a core with AVX2, and 386 G with VNNI ([cheaper-passes.md](cheaper-passes.md#few-picks), [where-the-time-goes.md](where-the-time-goes.md)).
Searches run at [about half of the bare loop's rate](the-last-tuning.md#where-the-cpu-time-goes), so leaves, mergers and lone tasks count half of what they took. That part is an estimate.

## 3.2M x 768 on 32 cores with AVX2

The figures are from [one-box-in-turns.md](one-box-in-turns.md), at a381f3b0.

| | 0.6.0 | Reached | Target | Roofline | How it adds up |
|---|---|---|---|---|---|
| k = 50,000, CPU s | 1,132 | 681 | 600 | 350 | Scoring needs [146 dimensions](one-pass.md#rooflines) of 1.6e11 pairs, or 203 s, and takes 384. The tree counts 145 |
| Its seconds | 43.8 | 27.3 | 22 | 11 | 681 CPU s alone fill 21 s, so even no tail at all would only just do |
| k = 1,000, CPU s | 210 | 82 | 80 | 35 | Scoring 21, challengers 5, lone tasks 8, and 1 to read the rows twice |
| k = 100, CPU s | 113 | 32 | 25 | 9 | Scoring 2 and its float64 1, challengers 3, lone tasks 2, reading 1 |
| Jobs an hour | 1,211 | 2,038 | 3,500 | about 4,300 | See below |
| The slowest small job at 70% of the rate, s | not run | [12, on an earlier build](the-teams-ledger.md#the-slowest-small-jobs) | 10 | about 3 | k = 1,000 of all rows has 1.6 s that are serial, and 35 CPU s |

3,500 jobs an hour leave a job 33 CPU s. One job in 25 is a main job, so at 681 that alone takes 27, and at its own target of 600 it would take 24.
With k = 1,000 and 100 at their targets too, and k = 10 free, the mean job costs 37 before any filtered one. **So the four targets for CPU time and rate could not be met together, unless the first three were passed by far.**
At the rooflines the mean job costs 14 for the main job, 6 for the small ones, 3 for the filtered ones and [3.7 outside the tasks](the-teams-ledger.md#the-ledger).

| For | Designs that were tried |
|---|---|
| Scoring many picks | [Cheaper misses, and six designs on paper](one-pass.md). [More bounds and codes](cheaper-passes.md#fewer-products-for-a-large-k). [Tables](tables.md), [AMX](amx.md) and [a GPU](gpu.md). [Earlier records](rescoring.md) take a tenth of the time, but only in a refresh |
| Leaves and mergers | [Tighter screens](tighter-screens.md), [weighted axes](weighted-axes.md), [fewer edges](fewer-edges.md), and [each of their efforts](the-last-savings.md) |
| A small k | [Challengers](challengers.md), [on hashed rows](cheaper-passes.md#challengers-without-codes). [One pass](one-pass.md), and [shares that are kept](gathered-shares.md) |
| The rest of the rate | [The ledger](the-teams-ledger.md): waste, waiting and overhead are a quarter, in a dozen small pieces |
| The slowest small job | [Seven orders of turns](smallest-job-first.md#options), [a paused coordinator](a-paused-coordinator.md), and [less serial time, finer niceness and fewer threads](the-last-tuning.md) |

The varied mix was to gain 2.5 times. It gave [1,962 an hour](the-teams-ledger.md#the-ledger) in one run, with none of 0.6.0 beside it. Its roofline is lower than the plain mix's, since scoring must meet the given points too.
The slowest small job with a machine paused was timed only [with tiny jobs](a-paused-coordinator.md), or in an overload. A pause then added up to 4 s.

## The other targets

| | Reached | Target | Roofline | Designs that were tried |
|---|---|---|---|---|
| One partition of 10,000 with VNNI, k = 50,000, CPU s | 11.0 to 11.2, of which scoring is 9.7 to 9.9 | 10 | [6.3](where-the-time-goes.md) | As above |
| The same for the teams' mean job | about 0.9 | 0.64 | 0.33 | As above |
| k = 100 of 400,000 rows among 2B in 10,000 partitions, CPU s | [914 cold, and 199 with indexes](reading-a-share.md#figures) | 100 | [30 for the columns](reading-a-share.md#the-roofline), and 2 for the root | [Rows' own checksums, an index, bundles](reading-a-share.md), and [pools](pools.md). An imported partition lies in forty segments, and each costs 2 ms of calls |
| In process, k = 1,000 of 1.6M rows on 32 cores | [5.4 to 5.7 s](cheaper-passes.md#in-process), and later 6.3 s with float32 rows | 4.75 s, or half of SuperKMeans | about 2.3 s: 1.6 that are serial, and 22 CPU s | [Fewer calls under the GIL](cheaper-passes.md#in-process), and [less serial time](the-last-tuning.md#what-was-changed) |
| The tail at full size, s | [20](where-the-time-goes.md) | 6 | about 8, while one machine of two cores is the root: it pulls for 3.0 s and runs for 3.3, and the hops' and the picks' bytes take 1.5 | [The estimate in the first partition](where-the-time-goes.md#the-last-task), [fewer edges](fewer-edges.md), and [a quicker root](quicker-root.md) |

The first two rows are from three runs each on a crowded Xeon, and not in turns with 0.6.0. The first is `python -m bench.partition --dims 768 -k 50000 --kernels vnni`.
The second adds the two passes of three jobs each of k = 10, 100 and 1,000, which took a partition 0.62, 0.89 and 2.37 CPU s in process, and divides by 25. It leaves out the filtered jobs and the reading of files.
