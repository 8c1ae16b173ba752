# The baseline

Commit 8754b56. The first version in which the main job ran end to end, before any work on speed. Later versions are timed
against it with `python -m bench.job`.

## 20M x 64 float32, 100 partitions on 100 nodes of one box, k = 50,000

`python -m bench.job --points 20000000 --nodes 100 -k 50000`, at 18dfca3, on a 32-core Xeon. The box was
shared with other work (load 40 to 90), so the wall times are about twice those of a quiet one; the CPU seconds
are the better guide. One run.

| stage | round | tasks | wall s | CPU s | peak MB of a node |
|---|---|---|---|---|---|
| leaf | 1 | 100 | 3.0 | 38 | 567 |
| merge | 2 | 256 | 30.4 | 399 | 699 |
| root | 3 | 1 | 4.8 | 13 | 1,850 |
| score | 3 | 100 | 18.8 | 249 | 857 |
| sums of the scores | 3 | 5 | 0.2 | 0.3 | 491 |
| whole job | | | **57.2** | 700 | |

The value, 13,938,830.0255, matched `bench.check` to 1e-9. Generating and inserting took 50 s, the snapshot 2.2 s.

The trace said that the mergers pulled 21 GB, from a collection of 5 GB. The count was wrong, not the traffic:
a slice of a node's own output was counted with the whole buffer behind it.

## Real data, through the tree

`python -m bench.quality --data text64/5 pixels784/2 --objective cosine --variant region-scaled hash-scaled`, at
4e907e7. Gap closed, with the merge capacity cut down until three rounds are needed:

| data | k | partitions | by region (default) | by hash |
|---|---|---|---|---|
| text, 134,000 x 64 | 10 | 1,000 | 0.928 | 0.834 |
| | 33 | 1,000 | 0.973 | 0.947 |
| | 520 | 64 | 0.966 | 0.933 |
| | 4,000 | 8 | 0.878 | 0.827 |
| Fashion-MNIST, 35,000 x 784 | 10 | 875 | 1.018 | 1.001 |
| | 130 | 67 | 0.994 | 0.930 |
| | 800 | 10 | 0.977 | 0.895 |
