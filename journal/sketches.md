# Sketches of long codes

For k = 18,750 of 600,000 x 768, the proportions of the main job on one box, mergers took 109 of 170 CPU seconds. They met every pair on all 768 numbers, and one pair in 180 to 570 was an edge.
Leaves already search on the main axes alone. But a merger's edges go to the root, and must be true.

So codes may carry a narrow twin, a sketch. Cells are found on it, and `pairs` screens on it and measures what passes in full. A search for the nearest sites lists a few more on the sketch, and measures those.

## Which estimate

Pairs that pass for each edge, if 97% (99.5%) of the gain is to be found. The axes are fitted to 2,048 rows.

| | corpus, 128 of 768 | 192 of 768 | sentences, 128 of 384 |
|---|---|---|---|
| the distance on the axes, scaled | 21 (60) | 7.2 (23) | 4.8 (9.7) |
| **each row stretched back to its length** | 12 (33) | 4.6 (12) | 2.2 (4.6) |
| the remainders' lengths, times the cosine at the limit | 12 (31) | 4.8 (13) | 2.4 (5.1) |

We built the first, because it is also a true bound, which a search for hubs could use. We had guessed that 2.5 pairs would pass for each edge. With 20, six mergers in 16 declined it.
The second is no bound, so hubs and `coverage` list their edges without it.

## What went wrong

- Measuring one pair costs about 8,000 dimensions of a pair in a tile, twice our guess. Its row comes from memory. At 384 dimensions that leaves the screen no gain, and only cells and nearest sites are cheaper.
- The trial of how many cells to visit took its edges from the sketch too. Those lie in near cells by construction, so rows visited too few, and sentences lost 0.012 of the gain. With true edges they lost 0.007.
- 64 axes looked cheapest for the sentences, but lost that 0.007. Ceilings from missed neighbours also gave 2.4 times the edges. A sketch now has at least 128.
- Leaves gained nothing. Their 384 axes need no second look, and routing needs those anyway. A leaf of one box took 23 s for three, with a sketch or without.
- A root that takes all rows was up to twice as fast with a sketch, but lost 0.006 to 0.011 of the gain on `Modalities`. It has none now. The figures above for sentences are from that root.
- With the dearer pair in the model, the trial declined the corpus itself, and only a run beside 0.4.0 showed it. It now counts on one edge in 400 pairs, not 200.

## Results

Only mergers use a sketch. All three sets have 768 dimensions, and each figure is one run with one seed, on a busy Xeon.

| | kernel | mergers' CPU seconds: without; with | gain over random |
|---|---|---|---|
| corpus, k = 18,750 of 600,000 | VNNI | 73; 43 | 1.000, and 0.997 of 0.4.0's |
| long tail, k = 8,000 of 300,000 | AMX | 22; 14 | 0.998 |
| `Modalities`, the same | AMX | 22; 18 | 1.000 |

The long tail's run without a sketch was made before other changes to the mergers. With those, the whole job on the corpus takes 92 s, against 139 for 0.4.0.

A sketch of 256 axes raised the traced peak of a merger with 125,000 rows of 768 from 393 to 433 MB, which is 1.2 copies of it. The plan counts two, for every task that gets int8 codes of 384 numbers or more.
