# A stored shortlist for each partition

Every job's leaves search all their rows. A partition could instead keep what it would send for k = 50,000, and later leaves would see only that and a random share of the rows.
**It is not kept.** `experiments/stored_shortlist.py` runs it in the real tree, with the lists held in memory. Nothing was built to store them on a node.

Gain over random at k = 1,000, against leaves that see every row, with one seed. The times are CPU seconds for each partition of the long tail, which had 1.4M rows of 64.

| | every row | a stored quarter | a stored sixteenth |
|---|---|---|---|
| long tail; `Taxonomy` | 1 | 0.998; 0.993 | 0.999; 1.001 |
| the same at k = 100 | 1 | 0.995; 0.996 | 1.003; 0.997 |
| beside 7,000 given points | 1 | 0.990 | 0.991 |
| weights that favour some topics | 1 | **0.980** | **0.946** |
| picking, once the list is there | 0.62 | 0.18 | 0.07 |
| picking and making the list, as a cold job must | 0.62 | 1.0 | 0.8 |
| the same at k = 100 | 0.20 | 1.0 | 0.8 |

The prototype had also found 0.989 for the main job, 0.966 on a long tail at 4,000 rows a pick, and only 1.5 times the speed under a filter.

- The limit is 0.99. It holds only for plain jobs with a small k, so weights, the main job and probably filters would need the usual leaves as well.
- Whether a list is stored may not change a subset. So a plain job would always have to make it, and its leaves would pick for 1.3 to 4 times as long when cold.
- The list pays from the second plain job on the same rows at k = 1,000, and from the fifth at k = 100. The teams' jobs are mostly filtered, and inserts reach every partition between them, so few would find it.
  That is an argument from the traffic's description, and no run of it.

The alternative stores nothing, and makes [a first cut](leaves-in-two-steps.md) within each job. It is kept for a large k.
A stored list would be worth another look for a collection that never changes, and that gets many plain jobs.
