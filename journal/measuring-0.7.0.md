# Measuring 0.7.0

Every run was on 32 otherwise idle cores of an AMD EPYC (family 25, model 1), which has AVX2 and neither VNNI nor AMX. The data is `bench.corpus` with the seed 71403, on which nothing was tuned.
Each cell has its runs in order.

## In process, at a9a5a6c2

| 1.6M x 768 float32, 32 cores | 8754b56 | a9a5a6c2 |
|---|---|---|
| k = 1,000, s | 41.2, 26.5, 28.2 | 6.3, 6.2, 6.7 |
| Its CPU s | 717, 672, 698 | 58, 53, 59 |
| Its value | 763,964.3 | 766,819.7 |
| k = 50,000, s | 66.9, 59.8, 61.8 | 38.5, 33.6, 39.7 |
| Its CPU s | 1,492, 1,501, 1,523 | 452, 394, 449 |
| Its value | 1,019,939.9 | 1,025,521.6 |

One process keeps only 9 to 12 of the 32 cores busy. So the cluster does twice the rows in less time. The cause was not found: on six cores and 400,000 rows, 4.7 were busy.

The runs on one core went side by side, 18 processes at once, so they may have shared physical cores. k is 1,000, but 5,000 against apricot.

| Seconds | medoid | SuperKMeans | FAISS k-means | Their shares of the gain |
|---|---|---|---|---|
| 200,000 x 64 | 4.45, 4.04, 4.80 | 0.70, 0.73, 0.90 | 15.8, 16.1, 18.8 | 0.57, 0.80 |
| 100,000 x 768 | 9.35, 10.63, 9.91 | 6.30, 6.84, 6.88 | 56.3, 58.1, 58.2 | 0.51, 0.87 |
| 1M x 384 | 29.5, 30.3, 30.0 | 21.1, 21.1, 21.2 | 65.9, 67.1, 67.5 | 0.60, 0.91 |
| 1.6M x 768 on 32 cores, alone, at bcdd7989 | 5.99, 5.87, 6.07 | 9.64, 9.25, 8.91 | 17.3, 17.7, 17.4 | 0.60, 0.92 |

8754b56 took 35.4, 35.5 and 35.1 s on the 100,000 x 768, for a value of 45,598.1 against 45,770.6.
On 100,000 x 64 medoid took 5.13, 4.72 and 3.99 s, for 62,538.4. apricot took 55.3, 57.5 and 54.3 s on an exact graph, for 62,416.0, and 38.7, 39.2 and 36.0 s on HNSW, for 62,420.5.

**Three tries at the peers on 32 cores were lost** to a limit of 200 s. `bench.check` chose whether to start processes by the pairs alone, and so checked 768 dimensions on one core. It now counts the products.
