# Leaves in two steps

One of 10,000 leaves sends 1,250 of its 200,000 rows for k = 50,000. It compared 494M pairs to find 1.1M edges, about five for each candidate, and that search was 0.57 of its 0.87 s.
Nearly all of it went on rows that had no chance.

## A cheap measure

A whole job of that size was out of reach. So we scored what four leaves send (two at 768 dimensions) on other rows, exactly, as the joint gain over 12,500 to 16,000 earlier picks.
Its noise is about 0.01. For scale, the second row is a leaf that sees only half of its rows.

| pairs for each row | corpus, 64 | long tail, 64 | corpus, 768 | seconds of picking: corpus, 64 |
|---|---|---|---|---|
| 2,400, as in 0.4.0 | 1 | 1 | 1 | 0.52 |
| half of the rows | 0.975 | 0.918 | 0.835 | 0.32 |
| 600 | 0.977 | 0.943 | 0.845 | 0.27 |
| 600, on four times the demand | 1.004 | 0.936 | | 0.42 |
| 600, and then 300 among a sixteenth | 0.996 | 0.983 | | 0.29 |
| 430 to 600, and then 300, on 1.5 times the demand | 1.033 | 0.997 | 0.981 | 0.30 |
| 2,400 on 192; 128 axes, not 384 | | | 0.969; 0.955 | |
| 1,200 on 128 axes, and then 300 in full | | | 0.971 | |

## It fails for a small k

The same measure said that two steps do as well at k = 1,000 (0.986 to 1.015). The commit "Try a first cut in every leaf, on fewer axes" builds that. Whole jobs said otherwise.
They had 3 to 17 leaves of full size, which sent only 2 to 20 candidates for each pick, so that every mistake shows.

| gain over random, against one step | k = 100 | 500 to 2,000 | 5,400 to 7,500 |
|---|---|---|---|
| corpus, 64 | 0.996 | 1.000 | |
| long tail, 64 | 1.000 | 0.980, 0.966, 0.972 | 1.004 |
| `Taxonomy`, 64 | | 0.988, 0.981 | 0.996 |
| three sets at 768, cut on 128 axes | 1.004, 0.991 | 0.972, 0.991 | |

A small k already had a cut, and few pairs to give up. So the first cut is made only from k = 20,000 on, with 560 and 340 pairs, and on the frame's usual axes.
Fewer axes would save about 3% of the job at 768 dimensions, and could not be shown to be safe. No job of the panel has leaves enough to take this way, and no whole job at k = 50,000 has been compared.

## Time

A whole leaf for k = 50,000, as a share of 0.4.0's CPU time. Both ran at once on one core of a Xeon.

| | 64 dimensions | 768 |
|---|---|---|
| VNNI, three runs | 0.81, 0.74, 0.74 | 0.68, 0.67, 0.68 |
| AVX2, one run | 0.64 | 0.63 |
