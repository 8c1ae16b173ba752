# Triples: few sets of machines, and levelled work

## The problem

0.4.0 drew a random triple for each partition. At 10,000 partitions on 800 machines, 40 dead machines took some partition out of reach 69% of the time, and one rack of 40 did so 73% of the time.
Every job on the collection then stalls. The chance is about the number of triples times that of one, so the cure is fewer triples, as in Cidon and others' copysets.

## How many

`python -m bench.placement --triples F`, for 800 machines of 8 nodes and 10,000 partitions. The mean share is 12.5 partitions, and each share below is the worst of 20 outages.

| Triples | 320 | **800** | 2,400 |
|---|---|---|---|
| Some file out of reach, with 8 down | 0.019% | 0.050% | 0.15% |
| with 40 down | 3.7% | 8.9% | 25% |
| The fullest machine's partitions with 1, 16 and 40 dead, by the next holder | 26, 38, 39 | 22, 27, 37 | 18, 21, 23 |
| the same, levelled (0.05 s) | 19, 38, 38 | 13, 13, 19 | 13, 13, 14 |
| Partitions that the busiest machine takes in to repair one | 34 | 13 | 4.6 |

With 800, one machine more or fewer moves 0.99 of its share, 160 fewer 1.18, and 200 more 1.96.

The cost that I expected was a dead machine's work: it has only two other holders for each of its triples. Taking the next holder does double the fullest machine's share.
But the triples form a graph with short paths, so the two can pass some of their own partitions on. `level` does that with augmenting paths, and is optimal for the fullest machine.
With it the trade-off nearly vanishes. What is left is repair: a dead machine's three places go to three machines, so each takes in a third of it.
At 2B x 768 that is 3.8 GB, or 40 s at the 100 MB/s that repair allows itself (calculated), after a wait of 60 s. On one core it allows a quarter of that, since a job is as slow as its slowest machine. Spreading it wider would need more triples.

## Which design

| Option | Verdict |
|---|---|
| Neighbours on a ring, a pure function of the names | Needs no table. But a new name shifts the thirds against each other, so nearly every triple changes. Not built |
| A stored triple for each machine, of which it is the first choice | A machine that comes or goes brings or takes a whole triple: 5/3 of its share moves, and every tablet is cut to give it one partition. Not built |
| **A stored list of triples that belong to nobody** | A machine only takes or leaves places, so its share moves and no tablet is cut. The list is resized when it leaves 0.8 to 1.125 for each machine. The upper bound is what keeps 40 of 800 under 10% |

The same thought decides the homes. Exactly even first choices after each change would cut most tablets, and a cut tablet is written again. Levelling at the start of a job is free.
So first choices are exact in a new collection, and afterwards only once 15% are misplaced. A change that large moves up to twice its share, since the list is resized too.

The price is uneven disks: after a loss, three machines have four places and the others three.

The table is written once a collection has homes. Before that each coordinator works it out from the members, so the order in which machines first join leaves no trace.
It is in backups. The plan was to deal it anew after a restore, which would have moved every file. Until an upgrade from 0.4.0 is finished it is not stored, and homes that still work are left alone.
Then old collections move once.

Other files take a triple by a hash, and pass over triples with a node that is down, so they need no spare. A segment's spares follow from its triple. Five copies are a triple and its first two spares.
Repair moves whatever lies on no triple to the nearest one, or spares and old tables would add sets without bound.

## What went wrong

- I took the 19 partitions for an effect of uneven places, and let a place move to a lighter machine even if that is closer by name. It stayed at 19, and one machine of 800 still has four places and one has two.
- With the machines of one rack more than a third of all, the rack rule wins, and copies are uneven. First choices stay even.

## Repair by risk

The 60 s of waiting were in the steward's memory, so coordinators that restarted in turn put repair off for ever. They are now a record in the cluster's clock, written only when the set of silent nodes changes.
Every coordinator reads it, so new collections also get no homes on nodes that are given up.

A last copy in reach gets one more at once, and not two. A steward that is cut off from just under half of the machines sees a third of all files as last copies, and the second copy is what removes the risk.
The silent holders stay listed, so nothing moves back when they return.
