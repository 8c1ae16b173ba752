# The repair of a rack at full size filled disks, and a job was refused

- **Found by** the run of 2B x 768 on 496 two-core machines, in 16 racks of 31. One rack was cut off at 13:12:16, under a main job and the teams' traffic. Repair began at about 13:13:20.
- **How it showed.** Live machines timed out, small jobs took up to 563 s, 93 disks filled up to their reserve, `status` once got no answer, and one job of eleven was refused. No answer was wrong.

| Fault | Cause | State |
|---|---|---|
| Full disks | Shown: a rack's copies go to 93 of 465 machines. | Open, with a test |
| The refused job | Shown in the driver, and inferred for the run: its wait ignored the other tasks' progress. | Fixed, but not run at that size |
| Live machines timed out | Not found. Full cores go with it more closely than copies do. | No test |
| `status` got no answer | Not found. | No test |

## What the meters and logs show

The figures are of the 465 live machines. Growth is that of the used disk from 13:13:15 to 13:22:30, so it includes tasks' outputs. A time-out is a line "did not answer (timed out)" that a coordinator or a live node wrote about a live machine.

| Disk grew by | Machines | In all | At the reserve | With a time-out | With five or more | Time-outs |
|---|---|---|---|---|---|---|
| over 2.5 GB (88 of them by 4.4 to 5.0) | 93 | 447 GB | 93 | 44 | 23 | 543 |
| 0.3 to 2.5 GB | 76 | 111 GB | 0 | 13 | 10 | 218 |
| less | 296 | 21 GB | 0 | 35 | 25 | 577 |

- Each machine held 19.3 GB, and had about 5 GB more above its reserve of 1 GiB. The rack had held about 600 GB. At 13:22:12, 664 of 5,394 copies were still missing.
- **The machines that filled up are exactly those that took the most.** From 13:20:42 to 13:22:00, tasks failed with "no room in memory or on disk for a task's output". They ran elsewhere, and no job was refused for room.
- **The machines that timed out are mostly others.** Of 92, 44 are among the 93, which had 41% of the time-outs. The one with the most, 87, grew by only 58 MB. Taking copies did raise the odds, from 13% to 47%.
- The 1,338 time-outs came in 131 bursts, counting a gap of over 15 s as the end of one. Half lasted 2 s or less, and 63 machines had only one.
- They began and ended with full cores, while repair went on:

| Minute | 13:12 | 13:13 | 13:14 | 13:15 | 13:16 | 13:17 | 13:18 | 13:19 | 13:20 | 13:21 | 13:22 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Median machine busy, % | 94 | 100 | 100 | 99 | 100 | 99 | 99 | 99 | 99 | 74 | 71 |
| Disks grew, GB | 1 | 63 | 54 | 58 | 62 | 49 | 64 | 52 | 57 | 78 | 55 |
| Time-outs | 0 | 37 | 176 | 59 | 306 | 176 | 146 | 291 | 147 | 0 | 0 |

- No machine had under 2.7 GB of memory free, or waited over 4 s in all for its disk. In the 15 s around a time-out, the silent machine's CPU time and stolen time had the same medians as another machine's, within 0.04 cores.
- The refused job began at 13:13:21, and was in its stage `merge` by 13:14. Nodes logged 950 failed pulls for it, from 79 machines. It ended at 13:20:34 with "gave up after 120 s: merge task 156 is out of reach: m477-1 could not pull from m158-1". That machine was alive, and had only two time-outs in the whole run, both at about that moment.
- While `status` went unanswered, from 13:19:45, all three coordinators went on logging. The one that ran repair, and drove the refused job, used a whole core for much of that time.

## Why the disks filled

A machine has a place in three triples, and each place of a dead machine goes to one live machine. So 31 dead machines give 93 others a third of a machine each. [triples.md](../triples.md) chose that for one machine, and did not weigh it for a rack on nearly full disks.

`Placement` shows it with no cluster. For these 496 machines and 10,000 partitions, exactly 93 get 20 or 21 partitions more, on top of about 61. An even share is 4. That is 6.4 GB each, where there was room for 5.
Repair stops only at the reserve, so it left no room for outputs. We infer that the 76 machines of the table's second row are the spares that took the rest.
The disks had about four times the data's size, where [the manual](../../docs/install.md) asks for five. By calculation, five would have held the copies.

- **Not fixed.** Spreading wider needs more triples, which makes more outages take all copies of a file. Keeping room for outputs would stop repair earlier. Neither is a small change.
- **Test.** `test_the_copies_of_a_lost_rack_are_spread_over_the_other_machines`, a strict expected failure. The fullest machine has 82 partitions, and the mean is 64.5.

## Why the job was refused

- **Cause, from the code.** A task's trouble dates from its first failure. It is forgotten after 15 quiet seconds, but only five times. From 120 s on, the third further failure refused the job, whoever had been silent, and however many other tasks were finishing.
  A merger pulls from many machines, so it fails if any one of them is silent just then.
- **Inferred.** The driver does not log lost inputs or finished tasks, and a refused job keeps no trace. So the logs do not show task 156's failures, or when another merger last finished. `_review` refuses with the same words, but only when no task runs, and other mergers were still failing pulls then.
- **Fix.** After a failed pull, the 120 s count from when a task of the job last finished for the first time, if that is later. Making an output again does not count, so a job whose nodes cannot reach each other is still refused. Other failures keep their wait.
- **Tests.** `test_missed_inputs_do_not_end_a_job_whose_other_tasks_are_finishing` failed before the fix with the run's message. `test_making_inputs_again_is_no_progress` shows that the wait still ends.
- **Cost.** A job with a task that can never get its inputs runs the rest of that stage before it is refused.
- **What is left.** A stage's last tasks are still refused if they miss inputs for 120 s in which no other finishes. So we cannot say that the fix would have saved this job. The time-outs ended within half a minute of its refusal.

## What is not explained

- **Why a live node is silent for seconds.** Our first guess was that repair's copies swamped their takers, but 59% of the time-outs were of other machines. We now guess that several large jobs on two cores keep a node from answering pings. Repair and the refused job began in the same seconds, so the run cannot part their effects.
- **How much of the 563 s was repair's.** The cores were full, and these logs have no such traffic beside a main job without the cut.
- **Why no coordinator answered `status`.** The calls at 13:13:01 and 13:22:12 took 6 s.
- One task failed with "file ... is not here" from three holders. No job was refused for it.
