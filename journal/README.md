# The journal

One file for each decision: the problem, the options with their numbers, and what failed. A figure here is of the commit that it names.
[docs/](../docs) describes the product as it is.

[bugs/](bugs/) has one file for each bug since 0.3.0: who found it, how it showed, its cause, the fix, its test and its cost.
[cost-of-the-fixes.md](cost-of-the-fixes.md) times them together.
A note says what was left open when it was written. The manual has today's [open bugs](../README.md#known-issues) and [limits](../docs/limits.md).

| Choosing the subset | |
|---|---|
| [one-search.md](one-search.md) | today's tree, algorithm 3: one search at every level, judged by its worst job |
| [leaner-mergers.md](leaner-mergers.md), [sketches.md](sketches.md), [leaves-in-two-steps.md](leaves-in-two-steps.md) | algorithm 5: where mergers and leaves got cheaper |
| [kept-rows.md](kept-rows.md), [stored-shortlist.md](stored-shortlist.md), [amx.md](amx.md) | what leaves keep for the root; a shortlist that was not kept; scoring's roofline |
| [tables.md](tables.md), [the-last-savings.md](the-last-savings.md) | scoring by table lookups, which failed; every saving that was tried for leaves and mergers |
| [routes.md](routes.md), [quicker-root.md](quicker-root.md), [fresh-frames.md](fresh-frames.md) | the single tasks that many machines wait for |
| [dedup.md](dedup.md), [downsample.md](downsample.md), [annotations.md](annotations.md) | a verdict on every row, and where it is kept |
| [cheaper-search.md](cheaper-search.md) | which cells a row visits, what ceilings buy, and why fewer pairs are not enough |
| [fewer-edges.md](fewer-edges.md) | the root's faint edges, a check in two searches, what buys time only with quality, and whole jobs from commit to commit |
| [small-k.md](small-k.md), [last-misses.md](last-misses.md) | a race with no graph, for k up to 300; swaps that lost picks, `rbf` with uneven lengths, and `coverage` |
| [ablation.md](ablation.md) | which of the tree's numbers and mechanisms earn their place |
| [pieces.md](pieces.md) | tasks of 3 GB, and even mergers |
| [core-sets.md](core-sets.md), [cheaper-tree.md](cheaper-tree.md) | algorithm 2: greedy at the leaves, and what made it cheaper |
| [random-placement.md](random-placement.md), [routing-by-region.md](routing-by-region.md) | why rows are spread at random, and picks are not |
| [large-k-greedy.md](large-k-greedy.md), [kernel-speed.md](kernel-speed.md), [settling.md](settling.md) | one machine's greedy, and the race with k-means |
| [around-the-products.md](around-the-products.md) | the native loops against their rooflines: greedy waited for memory |
| [quotas-and-targets.md](quotas-and-targets.md), [parameters.md](parameters.md) | groups and targets in three rounds; `auto` and the least gain |
| [auto-for-each-group.md](auto-for-each-group.md) | `auto` for groups of different widths |
| [least-gain.md](least-gain.md) | a least gain that is exact at any size, in three rounds |
| [avoiding.md](avoiding.md) | who checks that no pick is near a row to avoid, and what replaces one that is |
| [arithmetic.md](arithmetic.md), [exact-scoring.md](exact-scoring.md), [certificate.md](certificate.md) | the same bytes on any CPU; the last round; what a value is worth |

| Running jobs | |
|---|---|
| [running-jobs.md](running-jobs.md), [driving.md](driving.md) | the contract between plan and cluster; fewer calls |
| [machines-do-the-work.md](machines-do-the-work.md) | bundles, sums by machine, and a grid of hops |
| [eight-hundred-machines.md](eight-hundred-machines.md), [rehearsal.md](rehearsal.md) | the driver against stand-ins; what 800 labels and 52 machines showed |
| [two-billion-rows.md](two-billion-rows.md) | 2B x 64 on 496 machines, and where the time went |
| [admitting-jobs.md](admitting-jobs.md), [serial-time.md](serial-time.md), [fitted-model.md](fitted-model.md) | what was mended after that run, and the prediction for 800 machines |
| [shared-board-mask.md](shared-board-mask.md) | a corrupt heap that only 800 nodes on one box brought out |
| [job-kinds.md](job-kinds.md) | one table of job kinds, and inputs with names |
| [sharing-a-box.md](sharing-a-box.md) | memory as a limit, and turns that always come |
| [slow-cores-and-bursts.md](slow-cores-and-bursts.md) | which help for slow tasks pays; small jobs beside large ones |
| [outside-the-tasks.md](outside-the-tasks.md) | what a job loses to slow boxes, lost packets, full memory and idle cores |
| [baseline.md](baseline.md), [full-size.md](full-size.md) | the first timed version; from 100 nodes to 1,000 |

| Storing rows | |
|---|---|
| [storage.md](storage.md), [splits.md](splits.md), [a-weeks-records.md](a-weeks-records.md) | batches, epochs and snapshots; growing; a week of jobs in the catalog |
| [format-5.md](format-5.md), [releases-and-declarations.md](releases-and-declarations.md) | one new format, and the plan for tablets; the gate before it, and what each table and file declares |
| [tablets.md](tablets.md), [triples.md](triples.md) | files that follow machines and bytes; few sets of machines for their copies |
| [imports-by-the-nodes.md](imports-by-the-nodes.md), [wide-imports.md](wide-imports.md) | loading with no coordinator in the way; seals in two hops |
| [overload.md](overload.md), [etcd-trips.md](etcd-trips.md) | group commit and admission; fewer trips, and a sick member |
| [three-copies.md](three-copies.md), [accepting-loss.md](accepting-loss.md) | the third copy before the answer, and where copies lie; going on after all are gone |
| [many-parts.md](many-parts.md) | an import by 496 machines: the coordinators' memory, the last files, the first minute, and the bytes sent |
| [checking-rows.md](checking-rows.md), [import-speed.md](import-speed.md) | the speed of a write |
| [late-requests.md](late-requests.md), [etcd-members.md](etcd-members.md) | fences; a member that has forgotten |
| [purge.md](purge.md), [reading-purges.md](reading-purges.md) | erasing rows, also from backups |
| [recovery-location.md](recovery-location.md), [generations.md](generations.md), [automatic-backups.md](automatic-backups.md) | a record of purges off the cluster; fencing a lost catalog; hourly backups |
| [quotas.md](quotas.md), [guards.md](guards.md) | what a team may keep; limits under a burst |

| Users and operators | |
|---|---|
| [updating-verdicts.md](updating-verdicts.md) | `--update`: what has changed, one commit, and judging new rows against kept ones |
| [outside-sets.md](outside-sets.md) | targets, given points and rows to avoid from elsewhere; which next batch trains best |
| [reading-files.md](reading-files.md), [export.md](export.md), [filters.md](filters.md) | files as people save them; files that come back the same; what a condition means |
| [which-files.md](which-files.md), [what-files-hold.md](what-files-hold.md), [readers-second-look.md](readers-second-look.md) | rules in place of the readers' guesses |
| [client.md](client.md), [pictures.md](pictures.md) | failing over; the report's examples |
| [a-shorter-manual.md](a-shorter-manual.md), [figures-from-the-manual.md](figures-from-the-manual.md) | halving the manual; the older figures that it no longer holds |
| [upkeep-by-machine.md](upkeep-by-machine.md), [ailing-nodes.md](ailing-nodes.md), [busy-or-dead.md](busy-or-dead.md) | a cluster that is never whole; a node that is lossy or slow |
| [operations.md](operations.md), [upgrading.md](upgrading.md) | the launcher, access and backups; two releases in one cluster |

| Checking | |
|---|---|
| [faults-found.md](faults-found.md) | every fault, its cause, and why the tests had missed it |
| [checking-promises.md](checking-promises.md), [golden-data.md](golden-data.md), [sanitizers.md](sanitizers.md) | the fault runs; recorded data and answers; the native loops |
| [fault-tests.md](fault-tests.md) | the check of each promise, the workload, and every kind of fault |
| [ten-minute-ci.md](ten-minute-ci.md) | where the tests' time went |
| [promises-settled.md](promises-settled.md) | where the documents disagreed, and which hedges still excuse a loss or a leak |
| [benchmarks.md](benchmarks.md), [judging-the-tree.md](judging-the-tree.md) | data on which a method can look bad |
| [design-review.md](design-review.md), [library-review.md](library-review.md) | the system as a newcomer finds it; the code against its libraries |

| The fixes of 0.6.0 | |
|---|---|
| [import-plans.md](import-plans.md), [one-way-to-read.md](one-way-to-read.md) | what an import is known by; one reader for rows, entries and lists |
| [merges-and-room.md](merges-and-room.md), [outputs-on-disk.md](outputs-on-disk.md) | keeping the disk room that writes need |
| [format-6.md](format-6.md) | a second gate for upgrades |

| The redesigns of 0.7.0 | |
|---|---|
| [folders-and-old-processes.md](folders-and-old-processes.md) | a folder for each subject; only the last release beside this one |
| [staged-imports.md](staged-imports.md), [checking-imports.md](checking-imports.md) | one turn and one commit for each import; that rule as the tests' model |
| [repair-under-churn.md](repair-under-churn.md) | repair that never waits for rebalancing, with any number of collections |
| [purges-wait-for-earlier-work.md](purges-wait-for-earlier-work.md), [purges-beside-faults.md](purges-beside-faults.md) | which work holds a purge open; what made purges take minutes |
| [recovery-location-required.md](recovery-location-required.md) | why every cluster has a recovery location, and what of the old code had to stay |
| [guessing-only-to-refuse.md](guessing-only-to-refuse.md) | inputs with the same bytes and two meanings; tables with a log |
| [half-or-refused.md](half-or-refused.md), [unjudged-rows.md](unjudged-rows.md) | a least gain's list keeps half of greedy; saved verdicts know which rows they judged |
| [simulated-cluster.md](simulated-cluster.md), [searching-histories.md](searching-histories.md) | whole clusters in one process; seeded histories on them, and the bugs that they find |
| [test-edits-checked-0.7.md](test-edits-checked-0.7.md), [bug-scripts-at-0.7.md](bug-scripts-at-0.7.md) | an independent reading of the changed tests; which bugs' scripts hold |
| [release-checks-0.7.md](release-checks-0.7.md) | upgrades, installs, sanitizers, Slurm and the chart on 0.7.0, with each failure |

| The speed and features of 0.7.0 | |
|---|---|
| [where-the-time-goes.md](where-the-time-goes.md) | the main job at full size, stage by stage, beside its limit; an import that failed there |
| [one-box-in-turns.md](one-box-in-turns.md) | the main job, small jobs and the teams' load on 32 cores, in turns with 0.6.0 |
| [targets-of-0.7.0.md](targets-of-0.7.0.md), [the-last-tuning.md](the-last-tuning.md) | each speed target beside its roofline and the designs tried; where filtered jobs wait, and less serial time in a root |
| [fifty-machines.md](fifty-machines.md) | the teams' load, power losses and borrowed machines, on real disks and networks |
| [challengers.md](challengers.md), [tighter-screens.md](tighter-screens.md) | a small k in one cheap pass; the tree for a large k on long vectors |
| [weighted-axes.md](weighted-axes.md) | better sketches; cheaper leaves, mergers and lone tasks on long vectors |
| [refresh.md](refresh.md) | starting from an earlier result: which picks to change |
| [rescoring.md](rescoring.md) | scoring again from each row's records, which beat lists; the nodes' memos |
| [judging-the-new-routes.md](judging-the-new-routes.md) | an outside check of their quality, and one loss that is still open |
| [quality-against-0.6.0.md](quality-against-0.6.0.md) | the whole panel and the planted cases, before the release |
| [one-pass.md](one-pass.md), [reading-a-share.md](reading-a-share.md) | scoring against its rooflines; exact reads, and the index for filters |
| [the-teams-ledger.md](the-teams-ledger.md), [gathered-shares.md](gathered-shares.md) | what the teams' mean job costs; keeping a share's vectors, or reading them by blocks |
| [cheaper-passes.md](cheaper-passes.md) | why scoring needs its products; few picks in float64; challengers on hashed rows |
| [smallest-job-first.md](smallest-job-first.md), [a-paused-coordinator.md](a-paused-coordinator.md) | one size for each job in place of two lanes; adopting a silent machine's jobs |
| [early-picks.md](early-picks.md), [teams-and-floods.md](teams-and-floods.md) | the IDs before they are scored; shares, priorities, and a pace for new collections |
| [under-slurm.md](under-slurm.md), [under-kubernetes.md](under-kubernetes.md) | a cluster for one command, and who clears up after SIGKILL; the chart |
| [top-and-alerts.md](top-and-alerts.md) | how the machines' figures reach `top` and Prometheus, and what is worth an alert |
| [compute-only-nodes.md](compute-only-nodes.md), [removing-dead-machines.md](removing-dead-machines.md) | nodes with no copies; machines that come and go with no person |
| [checking-teams-and-indexes.md](checking-teams-and-indexes.md) | an outside check of early picks, teams, indexes and overlapping epochs |
| [checking-the-release.md](checking-the-release.md) | the last outside check of 0.7.0; power cuts that drop unsynced writes; edited tests |
| [checking-refreshes-and-kernels.md](checking-refreshes-and-kernels.md) | an outside check of refreshes, outside sets and updates under faults; the same bits at every kernel level; edited tests |
| [lance-delta-iceberg.md](lance-delta-iceberg.md) | tables by their own libraries, and following their versions |
| [measuring-0.7.0.md](measuring-0.7.0.md), [figures-before-0.7.0.md](figures-before-0.7.0.md) | every run behind the manual's times, with each target beside its figure; the times that it gave before |

| The fixes of 0.8.0 | |
|---|---|
| [fixes-of-0.8.0.md](fixes-of-0.8.0.md) | what was fixed and checked, what it cost, and what is open |
| [order-of-starts.md](order-of-starts.md), [serial-commits.md](serial-commits.md) | late requests and stopped imports; what a commit must leave |
| [followed-tables.md](followed-tables.md), [what-libraries-say.md](what-libraries-say.md) | knowing a table again; reading just what its library reads |
| [purge-versions.md](purge-versions.md), [what-may-hold-a-row.md](what-may-hold-a-row.md) | purging entries by value; disks, exports and links that a purge must reach |
| [what-has-changed.md](what-has-changed.md) | one rule for updates and for reads of verdicts |
| [short-cuts.md](short-cuts.md) | each short cut of the search, with the condition of its proof |
| [wide-topics.md](wide-topics.md) | where the main job had lost gain on long vectors |
| [sizes.md](sizes.md) | measuring in bytes whatever a user can enlarge |

| Shelved | |
|---|---|
| [gpu.md](gpu.md) | scoring and searching on a GPU, kept as a patch because it has never run on one |
| [shelved-work.md](shelved-work.md) | speed work that is kept as a patch, with an entry for each part |
| [readers-size.md](readers-size.md) | what the readers' lines pay for |

[tests-that-were-loosened.md](tests-that-were-loosened.md) reviews earlier changes to tests, and [leads-at-0.5.0.md](leads-at-0.5.0.md) says what became of the suspicions about that release.
[leads-after-0.5.0.md](leads-after-0.5.0.md) lists the suspicions that nobody has followed up.

| Other entries | |
|---|---|
| [clients-at-full-rate.md](clients-at-full-rate.md) | what held imports by clients at 150 MB/s |
| [feeding-the-cores.md](feeding-the-cores.md) | keeping two cores busy at 768 dimensions |
| [import-passes.md](import-passes.md) | an import's passes over its bytes, and its idle time |
| [long-rows.md](long-rows.md) | billions of long rows |
| [needless-work.md](needless-work.md) | work that nobody needed |
| [pools.md](pools.md) | pools for small leaves |
| [quality-against-0.4.0.md](quality-against-0.4.0.md) | quality against 0.4.0 |
| [small-partitions.md](small-partitions.md) | a large k on thousands of small partitions |
| [test-edits-checked.md](test-edits-checked.md) | a check of edited tests |
| [tests-awaiting-repeats.md](tests-awaiting-repeats.md) | tests that awaited their repeated runs |
