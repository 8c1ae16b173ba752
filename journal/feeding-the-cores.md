# Keeping two cores busy at 768 dimensions

*The first two changes in the table have since landed, and [the reading of few rows](reading-a-share.md) in another form. [shelved-work.md](shelved-work.md) says where the rest is.*

## The problem

On 52 machines of two cores and 8 GB, k = 50,000 of 168M x 768 took 144 to 148 s, where its CPU time would fill 93 to 98. A scoring task waited 8 s and ran for 4.3.
**None of the cures below had been timed on real machines when this was written.** The local figures are from a busy box.

**Wrong guess:** that the disk would be the limit. It gave 2 GB a second. But a leaf stated 1.8 GB and a scoring task 1.5, and the long lane had about 2.8.
So a machine ran one task at a time, and one core idled whenever that task had work for only one thread.

## What each change gains

| Change | Gain by itself |
|---|---|
| A plain leaf that sends few of its rows states 0.97 GB, and asks for more before it makes float codes. Scoring no longer counts the mapped copy of its share, which is released | Two tasks run at once. Four leaves on two cores: 10.6 to 10.8 s, now 7.9 to 9.1. That run also had the next three changes |
| A node keeps a large task's freed pages for its next | A leaf's system time in one process: 0.16 s, now none. In a job on three nodes: 1.9 to 2.1 s, now 1.5 to 1.6, of 21 CPU s. Scoring alone gained next to nothing. The nodes' peak rose by 0.5 to 1 GB, which the board counts |
| A waiting task's vectors are read ahead | It can hide 0.13 s of waiting for each partition, and costs 0.05 CPU s |
| Stages read partitions in opposite orders, and a box's nodes take turns | Not measured |
| The few rows that pass a filter ask for just their pages | A cold partition of 320 MB in 40 segments: 246 MB read and 0.42 s, now 83 MB and 0.19 s. Each touch had read 8 MB around it |
| Under `cosine` the leaves start beside their trial, which can still refuse the job | One leaf's time, by arithmetic |
| On 16 boxes or more, one scoring task for each core is cut in up to four, and those run last | In `bench.model` for 496 machines, scoring took 75.3 to 79.7 s, and now 72.1 to 74.3. The model leaves out the parts' own cost, about 0.9 s |
| The last task's estimates run side by side | 1.46 s, now 0.70, on two threads with more cores free; one run each |

Leaves of 200,000 rows really took 0.65 to 0.85 GB on the corpus and on one cloud. On tight clusters they took 1.6 to 1.8 GB, and had asked for it.
The price is that such a leaf can be refused on a small box as it runs, even if the cluster has larger ones.

Keeping pages is the weakest of these. It stays because fresh pages cost the real machines 0.9 CPU s a GB, several times what they cost here.

On 16 local boxes, scoring in parts gave the same value, gains, estimate, examples and map as scoring whole partitions, also with a machine paused.

## What failed

- **Reading ahead with `posix_fadvise`.** It fills the cache with small pages. For 319 MB it took 0.07 CPU s, and mapping and reading them 0.14 more. `sendfile` to the null device gets large pages: 0.01 and 0.05.
- **Parts gained only 2 s at first.** We blamed the forecast of each box's end, but a better one changed nothing. A whole task that moved to another box had joined its queue behind the parts.
- **Cutting every task in two** gained about as much in the model, but would pay for preparing the picks twice.
- **Preparing rows while the root runs** was not built. Memory holds only a few shares, and each takes 0.35 s to prepare.

The model now gives 1.37 to 1.38 times the CPU time for 1.6B x 768 on 496 machines, and 1.56 to 1.57 for 2B on 800. Hops, mergers and the root are 15 s of that, so 1.3 is still missed.

## Three machines that seemed to send 850 MB

In the traffic on 496 machines, they were the new homes of the paused machine's three tablets. Each one's disk grew by 749 MB, starting 75 s after the pause.
The meter reads the busiest interface, which behind that tunnel counts what a machine receives. Two other machines "sent" 145 MB in those seconds, which is what the root and its twin pull.

## Measured again

On 50 machines of two cores and 8 GB, the two changes together took the main job from 205 to 189 s, in one run each. The machines' idle time in the leaves fell from 22% to 7%.

Apart, on two cores of a busy box with `--memory 4G`: four leaves of k = 100, in four runs each, in turns. The box's noise was as large as the effects, so the last column says most.

| | Seconds | CPU s | Cores in use |
|---|---|---|---|
| Before | 8.5, 8.1, 7.6, 7.0 | 11.1, 10.9, 10.4, 9.3 | 1.31 to 1.36 |
| Less stated memory | 7.2, 6.5, 5.7, 8.0 | 11.7, 10.2, 9.4, 13.0 | 1.56 to 1.65 |
| And kept pages | 4.5, 4.7, 7.8, 7.3 | 7.6, 7.6, 12.5, 11.6 | 1.59 to 1.68 |

So these runs do not show what kept pages gain. Fresh ones for one copied share take 43 ms here.
