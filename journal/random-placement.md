# Why random placement works, and where it stops

## The problem

Data arrives sorted by source or date. A leaf that holds one source prefers that source's own topics, and the topics that
all sources share, which are the best overall, win nowhere. On planted topics with 1,000 sources, leaves that send k picks
reach 0.002 of the optimum when placed by source, and 1.000 when placed by hash (`python -m bench.skew`, under algorithm version 1).

## Why a hash is enough

Greedy is *consistent*: if it would reject each of several points when offered alone, it rejects them when offered together.
So for a random share, a point of the best subset is either one that its own leaf keeps, or one of a set that a typical leaf
already does as well without. [docs/algorithm.md](../docs/algorithm.md) has the argument, which gives (1 - 1/e)/2.

The hash is of the ID, so the order of arrival cannot matter, and all versions of an ID meet in one partition. The
expectation is over the placement key, which is drawn once: a new job seed does not draw a new placement.

A third level needs fresh randomness. If whole leaves are wired to mergers, adding a point changes its leaf's other picks,
consistency fails, and we know no constant. So the hash tree re-hashes each pick.

## Three things that the theorem does not give

1. **It assumes that every machine can evaluate the true objective.** Facility location sums over all points. A merger that
   judges on one share, as the papers do, closes a median of 0.37 of the gap from random to greedy, which is less than greedy
   on a plain sample (0.45). So picks carry summaries of their points.
2. **A third of the optimum is no use as a quality bar.** A random subset has 80 to 99% of greedy's value under cosine.
3. **A cluster with fewer points than there are partitions is invisible in every leaf.** Random placement is the very thing
   that scatters it. Stars of 50 among 200,000 points in 200 partitions got 0.27 of the optimum through the hash tree. This is
   why the default tree brings neighbours together again: [routing-by-region.md](routing-by-region.md).

## What random placement still does in the region tree

It balances the leaves whatever the skew. It makes any prefix of a share a uniform sample, which the frame, the regions'
needs and the leaves' searches all use. It makes a leaf's evidence valid for the whole: a pick that serves 4 points in one of
1,000 leaves serves thousands overall. And it splits an overfull cell evenly, by a range of leaves, with no second pass.
