# The smallest job goes first

## The problem

Under `bench.teams --at-once 12` on 32 cores, the slowest small jobs took 78 to 88 s, and scoring tasks of 2 s waited 24 to 28 s for their turn.
`bench.waiting` runs that traffic on a cluster of this box, and adds up each kind of job's waits. On 4 cores, with 400,000 x 768 and six jobs at once, it showed three causes:

| Where a small job waited | The most | Why |
|---|---|---|
| For admission | 89 s | A class went by the greater of outputs and work. k = 10 has a third of the main job's outputs, so the two shared a room that holds one job |
| For a core | 15 s | After 3 s of each core a job fell into the long lane, where a task waited for the main job's tasks to end |
| For memory | 5 s, in a job of 1 CPU s | A filtered leaf stated the 1.8 GB of a whole partition |

The third has its own cure: such a task now starts with what a narrow filter needs. The first two have one cause. *Quick* and *long* were cut at fixed seconds,
so whether a job counted as small depended on the CPU and on the algorithm's costs, and not on the jobs beside it.

## The design

Each job has one number, its *size*: the seconds of each core that it is known to need. That is what it has used plus its present stage, and at least its products at a core's peak rate.
It is least attained service, with a head start for what the plan knows. [architecture.md](../docs/architecture.md#sharing-the-machines) has the rules.

| Before | Now |
|---|---|
| Long from the start above 5 x 10^8 pairs a core; long after 3 s; a task long after twice its estimate | the size |
| A stage under 0.1 s is quick; no task waits for one whose stage is four times as long | a stage counts as at most 16 times its length |
| Two nicenesses | niceness follows the size |
| A width for each lane, and another when starved; a deadline for long jobs; half of the memory for each lane | the oldest job's lane is owed a quarter |
| Two rules for second attempts | one: the box is not full of work that is as small |

Niceness can only be raised, which suits a size that only grows.

## Options

| Option | Verdict |
|---|---|
| Pause a large task at its next call of a kernel | Not built. The board would have to know how many cores the small job really uses, and a root with 32 threads uses two or three. The kernel's scheduler knows. In the model, a priority without limit gains nothing at 70% |
| Stop a large task and run it again, to free its memory | Not built. Memory without limit would gain 1.4 s of 7.7 in the model, and at full load each stop would waste up to 30 CPU s |
| Cut long tasks into parts | Not needed for cores. For memory it would pay for preparing the picks several times |
| Earliest deadline first, with a deadline of some times the size | At full load every main job is overdue, and small jobs would wait for all of them |
| Fair shares between teams first, and size second | A small job beside three teams' main jobs would get a quarter of the box |
| Pure least attained service | A new main job would go before a job of k = 1,000 that is scoring |
| A fixed size above which jobs may fill only three quarters of the memory | On the target's machines k = 1,000 is as long as the main job is here. So the rule is relative: each lane leaves a quarter to those four times smaller |

## In a model

A slowest 1% needs a thousand jobs, which is half an hour of a 32-core box for each variant. `python -m experiments.turns` plays them in ten seconds, through the real `admit`, `niceness`, `Sizes` and `Claim`.
*Dear* has the tasks' costs at e2fae4e4, and *cheap* has about the targets'. It knows nothing of caches or the GIL. One seed each; seconds of the slowest 1% of jobs with k up to 1,000, and the main job's median.

| | Cheap, 70% busy | Dear, 70% busy | Cheap, 12 at once |
|---|---|---|---|
| two lanes | 8.2; 34 | 42.9; 81 | 25.1; 203 |
| **smallest first** | 7.7; 34 | 31.2; 91 | 17.6; 239 |
| with no admission | 7.0; 35 | 35.2; 91 | 16.5; 283 |
| with memory for all | 6.3; 31 | 30.3; 81 | 14.3; 249 |
| 6 steps of niceness for each doubling, not 4 | 7.8; 34 | 35.0; 87 | 16.4; 235 |
| 12 steps, and no limit at 19 | 7.7; 34 | 30.3; 90 | 16.8; 235 |
| nothing is owed to the oldest | 7.7; 34 | 31.2; 91 | 16.6; 233 |
| a team's earlier jobs do not count | 7.7; 34 | 31.2; 91 | 17.7; 229 |
| the stage alone is the size | 8.7; 33 | 27.9; 87 | 19.6; 223 |

With 12 at once, the slowest 10% fell from 11.2 to 5.8 s, and both kept the box 98% busy.

**Wrong guess:** that the order of turns was most of the problem. No constant matters, and even a strict priority leaves the figures where they are. At 70% the slowest small jobs are behind *each other*:
they alone need over a quarter of the box, and three of k = 1,000 that arrive together take three times as long. Only cheaper tasks cure that. What the order gives is that this holds at any cost and any load.

**A first real run looked worse.** On 4 cores and 8 GB only four tasks fit, so filtered jobs that stated 1.8 GB waited 2.3 s on average where they had waited 0.7: the old quick lane had half of the memory, and the smallest job now finds a quarter of what is left.
That went with the filtered tasks' memory. A box that fits only a few tasks remains the worst case, since memory is never taken away.

**Admission again.** With the classes apart, small jobs still waited 39 s for each other. A job of k = 1,000 was weighed as the 5 GB of the tree's leaves, though challengers send a tenth of that. So each coordinator ran one at a time, with its lone root.
Weighed by its own route, the slowest small job did not wait for admission in three runs on 4 cores, and the median job of k = 10 took 13 to 17 s where it had taken 25 to 39.

**Memory that is set aside** for the oldest job's task held up jobs of 0.1 s, while that task waited for tasks of middling jobs. It now binds a lane only once the task would fit but for that lane and smaller ones. This was found by reading, and has a test but no figure.

## On 32 idle cores

`bench.waiting` on 3.2M x 768 and an AMD EPYC, at b2dd7a0f and at the same commit with the two lanes and the old admission, in turns. One run of each load, with 26 to 37 jobs.

| Two lanes; smallest first | Jobs an hour | CPU s of tasks for each job | The slowest small job, s | The main jobs, s |
|---|---|---|---|---|
| 12 at once, for 25 s | 1,354; 1,380 | 67; 64 | 48; 36 | 55; 46 |
| 2,200 an hour, for 60 s | 1,180; 1,159 | 73; 75 | 40; 33 | 68; 74 |
| the same, with a coordinator's machine paused for 10 s of every 20 | 1,046; 1,181 | 70; 68 | 34; 31 | 68; 63 |

**The target of 10 s is not shown.** We guessed the top rate too high: a job still cost 70 CPU s, so 2,200 an hour was an overload, and 70% would have been about 1,100. No run was made at that rate.

- Small jobs no longer wait for admission or for turns. The slowest had waited 19 to 26 s for admission under the old rules, and now none of the three did. No small job's stages waited over 4.6 s in all.
- They are slow because they share the cores with each other. k = 1,000 cost 93 to 105 CPU s, and k = 10 over 30. The median job of k = 10 was no quicker than before, and in the first row it was slower, 22 s against 16.
- Two lone tasks, `first` and `root`, are 35 to 40 of k = 1,000's CPU s, and took about 19 of the slowest jobs' 31 to 36 s.
- The cores were 17 to 22% idle without a pause. That includes the start and the end of such short runs, and was not told apart from time in which only lone tasks ran.
- etcd, coordinators and clients took about 1.8 cores, which at this rate is 5 to 5.7 CPU s a job. That is a fifth more than on 4 cores below.

Not built: a lone task gets all 32 threads even on a full box. On 4 cores a root took 12 to 17% more CPU time with 32 threads than with 4. Fewer threads on a full box might gain 4% of the rate, and needs a run on 32 cores.

## Sizes on 50 machines

In an overload there, k = 5,000 of 2.9M filtered rows, which cost 930 CPU s, waited 150 s behind unfiltered jobs of 2,000 to 5,000. The plan had priced each of its leaves as a whole partition, and k = 10 had counted hardly any reading.
A stage's length is now corrected by what its finished tasks took. Until one has finished, a filtered stage of the first round counts a twentieth. A job's least size counts reading as 300 picks. This has a test, and no figure from such a cluster.

## CPU time outside the tasks

`bench.waiting --points 64000 --dim 64 --partitions 16 --nodes 32 --per-hour 3600`, so with the target's rate and hardly any work in the tasks, on 4 cores of a busy box:

| etcd and its keepers | Coordinators | Nodes' event loops | Clients |
|---|---|---|---|
| 0.97 CPU s a job | 0.47 | 0.33 | 0.08 |

That is 6% of the 33 s that a job may cost. An idle cluster takes 0.6 of it ([etcd-trips.md](etcd-trips.md)), and the benchmark's eight inserts a second more. etcd got 125 trips through its log each second, as 320 calls.
Only about 25 of those trips were for jobs. The rest come from some forty loops, of which none makes over six. A coordinator's profile is flat too, and the board takes a twentieth of a node's time in the interpreter.

One loop grew with the open jobs: each looked at its token twice a second, on a trip of its own. Those looks now share the coordinator's beat. Everything else would take watches in place of polling, for at most 2% of the box, and was left.

## The finer rules, as of 0.7.0

The manual gives the main rules. These are the cases and numbers that it leaves out.

### Sharing the machines

The nodes of a box share its `--cores` and `--memory` through a memory-mapped *board*, with no process in charge.

- A box runs five tasks for every four cores, if it has the memory that the plan states for them. A task that is only pulling, or that has lost a race,
  does not count. A lone task gets every core, and tasks of which only a few fit in memory share them all. Any task of a quarter of a second
  or more gets twice its part in threads, so the last ones of a stage use the cores that come free.
  One that had to wait shares the cores with those that still do.
  Sealing, merging and copying files wait for memory in the same way.
- A task that has waited 0.2 s for rows from another node before it starts lends its cores to other tasks until they come.
- Each node measures what it holds besides, and that counts too. A large task's freed pages stay half a second for the node's next task. When memory is short, nodes give back their spare pages.
- Outputs stay in memory until their job ends. Past a tenth of the box's memory they go to disk, with digests. A table that every partition needs never does.

**The smallest job goes first.** A job's *size* is the seconds of each core that it is known to need: what it has used and its present stage will, or the least that its products could take.
A task that outruns the plan raises it. So do the team's earlier jobs of about that size and all its tiny ones, which makes a flood sink. A very brief stage of a large job counts as small.

- A task never waits for the core of a job twice as large. It starts at once, and the other yields by its niceness: between sizes of 1 s and 16 s, each doubling gives 2.4 times less of a core.
  Among jobs of a size, the team with the fewest cores for its share goes first, and then the oldest job.
- Memory that comes free goes to the smallest job. Jobs of a size over 1 s fill at most three quarters of what far larger ones leave, so there is room for a smaller one.
- Nothing starves. The oldest job, with others of its size, is owed a quarter of the cores and of the memory. Once it is 10 s behind that, smaller jobs lose their better niceness.

A coordinator sorts jobs into *size classes*, by estimates of their outputs and of their work. Each class ends at eight times the size of the one before, and a job waits only for others that are in its class by both.

- The smallest class may have jobs on 240,000 partitions at a time, and each other class on 30,000. The outputs of a class may fill a twentieth of the cluster's memory, or 2 GiB if that is more.
- One team may take a third of a class. Jobs enter in turn, and one that is over a limit by itself runs alone in its class.
- Before a filtered job waits in any class but the smallest, the rows that pass are counted, and they decide its class.
- A job that was not admitted at once has a stage `admission` in its trace, with the time that it waited.
