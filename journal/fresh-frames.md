# A frame for every fresh snapshot

## The problem

A named snapshot, and an unfiltered job on a fresh one, wait for the frame. At 2 billion rows one task fitted it to 524,288 rows in 7 CPU seconds, and the machines have one core each.
The aim for the whole snapshot is 1.5 s, with 2,000 rows a second arriving.

No sample is stabler. If it follows from the rows alone and treats them alike, the row that came last is in it with the chance m / n. That is once in two seconds.
Only a sample of about 16,000 rows would last a minute, and that cannot place 8,192 cells.

| Option | Verdict |
|---|---|
| Let a named snapshot return before its frame | The first job would wait instead. Built later, for large ones: see the end |
| Fit coarse cells first, and each one's finer cells apart | A small topic's rows scatter over the coarse cells, so its cell would never form. Not built |
| Spread the old fit | 40% of it is one greedy, and its three rounds of k-means would take six more stages |
| **Another fit, whose work is a sum over rows** | Chosen |

## Finding that fit

The measure is the share of 20,000 rows that meet their nearest pick, among a real job's picks, when they visit 11 of 750 regions. Each figure is one run, and repeats with other rounding differed by about 0.005.
The columns are 2M rows of 64 of the corpus and of the long tail, with 8,192 cells.

| Fit | Corpus | Long tail |
|---|---|---|
| The old one: greedy, then three rounds | 0.842 | 0.967 |
| Random rows, then two rounds; three | 0.756; 0.780 | 0.947; 0.955 |
| The same, with each step lengthened by half, and other rows in the second | 0.778; 0.802 | 0.953; 0.961 |
| Greedy on each of 32 parts, then two such rounds | 0.768 | 0.923 |
| Twice as many random rows, cut after one round: by their counts; by Ward's joins; by their stakes | 0.796; 0.794; 0.806 | 0.944; 0.963; 0.958 |
| Four times as many, cut by stakes without moving, then one round | 0.806 | 0.964 |
| Four times as many, cut by stakes after each of two rounds | 0.836 | 0.969 |
| **That, with the three changes below** | 0.850 | 0.972 |

A centre's *stake* is what its rows would lose by going to their second choice. We expected greedy on each part to win, as it does in the tree. But the parts cannot see each other, and a part has two rows of a typical cell.

Six more data sets then showed what those two had hidden:

1. Two centres in one tight cluster each have no stake, so both dropped out. On 2,000 even blobs the share fell to 0.854. A dropped centre now gives its rows to the nearest that stays.
2. That made one cell of nearly all blobs: a mean of several lies near the middle, and draws the next. The largest of 64 regions had 32 times the mean load, where the old fit gave 9.
   Adding the distance between the centres to the old stretch changed nothing, since that stretch is capped. Each centre now lies exactly as far out as its rows do, which gives 1.3, and 0.008 more on the corpus.
3. Tight crowds got few cells, which added a tenth to the mergers' pairs on two data sets. Every row now also stakes a fifth of the mean.

Ward's ordering joins a third of the cells in a round, not a sixth. That saves 0.13 s and changed no figure. The order itself matters far more than we thought: on a cloud with 64 regions it lifts the share from 0.50 to 0.82.

On that cloud the new fit is still worse by this measure, 0.553 against 0.584 with 750 regions. The panel's job on it, which has fewer regions, does not show that.

| Gain, of the best release's | Old | New |
|---|---|---|
| `blobs-given` | 0.976 | 0.976 |
| `cloud-k5000` | 1.005 | 1.006 |
| `copies-k10000` | 0.991 | 0.992 |
| `corpus3m-k2500` | 0.982 | 0.982 |
| `norms-rbf` | 0.990 | 0.989 |
| `spreads-k15000` | 1.001 | 1.001 |
| `tail384-k4000` | 1.005 | 1.007 |
| `corpus1m-capacity` | 1.038 | 1.040 |
| `domains-weights` | 0.986 | 0.986 |
| `fewtopics-k10000` | 0.993 | 0.992 |
| `manytopics-k20000` | 1.010 | 1.010 |
| `sheets-coverage` | 1.043 | 1.038 |
| `spreads-rbf` | 0.994 | 0.994 |
| `tail768-k10000` | 0.991 | 0.991 |

The held-out jobs and the real embeddings were not run.

## A loss that seemed to be the fit's

With the new frame, k = 12,500 of 400,000 x 768 of `Subspaces`, in two partitions, lost 0.03 of its gain. We guessed that the old fit's crowded cell had kept rare topics together. That was wrong.
Leaves were cached, and then combined with either frame, in one run each:

| The first leaf searched | Cells | Gain over random picks |
|---|---|---|
| whole codes | old | 0.0701 |
| whole codes | new | 0.0703 |
| the frame's 384 axes | old, from three samples | 0.0677 to 0.0681 |
| those axes | new | 0.0680 |
| those axes, and its lone rows again on whole codes | new | **0.0702** |

Each leaf tries whether the frame's axes will do, and this data is on that trial's edge. The axes now come from other rows, and so one leaf passed. Its rare topics' rows then missed their own picks:
1.7% of the ceilings, not 0.4%, were as high as the distance between unrelated rows. We take it that their edges used up the mergers' shortlists' budget.

Rows with over twice the median spacing, up to a sixteenth of all, now meet every pick on whole codes. Three long-vector jobs of the panel moved by at most 0.001.
Their CPU time rose by 2% to 26%, but the box was far busier than before, so that is no measure of the cost. Adding such rows to the shortlist, or checking eight times as many home rows, gained nothing.

## Where it runs

Sixteen voters each read the first rows of one partition, and stay on its machine. The partitions lie far apart, since neighbours share a machine. So no row travels.
The price is that the frame now depends on the partition count too, as every subset already does.

The plan for 2 billion rows in 10,000 partitions, run task by task with AVX2 on one thread of a busy box, on a seed that nothing was tuned on. CPU seconds, in three runs each in turn:

| | Old | New, in all | New, the longest task of each stage, added up |
|---|---|---|---|
| 64 dimensions | 7.1, 6.7, 7.6 | 7.6, 7.8, 7.8 | 1.08, 1.09, 1.14 |
| 768 | 8.6, 7.7, 7.3 | 8.1, 7.8, 7.0 | 1.63, 1.70, 1.37, of which the axes take 0.6 |

The first voter's machine gathers 45 MB of votes, and sends up to 55 MB of centres. At 120 MB/s that is 0.8 s more, and more voters would add as much traffic as they save time.
So with its seal a named snapshot should take 2.5 to 3 s, which misses the aim. That is arithmetic. Vectors of varying length have two views, which doubles the frame's time.

On three cores the old fit's threads did as well. With 4.3M rows, a named snapshot took 1.73 to 1.92 s before and 1.75 to 1.89 s after, in four runs each.

## Around the fit

- A job of its own used to draw the sample only for its digest. Now the one job is told the known digests, and ends early if it draws one of them.
- Taking a named snapshot for a job took two trips to etcd, and an unchanged automatic one four. Both take one, since the coordinator guesses the collection's uid and the snapshot's name, and checks both in the reply.
- The coordinator that has sealed an epoch takes the manifest from its layout, which saves a trip and a read.

`bench.fresh` on 1.1M rows in 10,000 partitions and 12 nodes that share three cores, with 2,002 rows a second arriving: automatic snapshots took 0.26, 0.28 and 0.26 s, and named ones 1.10, 1.25 and 1.11.

## Left

- Give the second view voters of its own.
- Send votes as 4-bit differences from their centres.
- The seal still makes about twelve trips to etcd, one after another.

## Not waiting after all

*This was shelved, and has since landed without being timed again. It gains more now, since a small k by challengers never reads the frame.*

On 496 machines a named snapshot of 2B rows took 2.7 to 3.2 s, and an automatic one 0.75 to 1.1. Nothing that a snapshot promises needs its frame, and a job with a narrow filter never reads it.
So with over 50M rows the frame is now made in the background, one at a time for each collection and coordinator. Smaller snapshots still wait, as the frame would be a large part of their first job. That bound was not tuned.

With the bound lowered, on 10.4M x 64 and four nodes, three snapshots took 0.20, 0.26 and 0.18 s, against 1.69, 1.63 and 2.31. With a job right after each that does read the frame, both together took 4.7, 4.8 and 5.5 s, against 4.7, 4.4 and 5.3.
So the wait has only moved, for whoever starts such a job at once. It was not timed at 2B rows.
