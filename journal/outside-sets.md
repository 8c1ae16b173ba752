# Outside sets

## The problem

`--represent`, `--avoid` and `--given` named rows of the job's own snapshot. A team that only reads the shared corpus
cannot add its failure cases or its test set to it, so it could not use them at all.

## How the rows reach the tasks

| option | why it lost, or won |
|---|---|
| Teach each route about a second table | A target is read by the sample, the leaves, `auto`, the least gain, idle picks and the scoring. Each would get a second case. Not built |
| Copy the rows into a temporary annotation or snapshot | It needs a write, and purges and quotas would meet a new kind of thing. Not built |
| **Deal them into the shares as guests** | One wrapper, `jobs/outside/hosting.py`, shows the plan a job with larger partitions. Three masks in `shares/eligible.py` do the rest, so the quality is that of the same rows inside by construction |

The price is one more copy of each share in each stage. Rows to avoid are not guests. Every leaf needs all of them anyway, and
as guests they would cost a sweep over the snapshot only to be gathered again.

- **Guests have null IDs.** Any made-up ID could be a real row's, and a real one would have to be purged from results. The
  masks then cannot confuse them with a list's rows. A filter such as `label is null` would still match them, so the filters are masked too.
- **Their order comes from their vectors.** Hashing their IDs would give an array and a collection with the same rows different
  subsets. Hashing the vectors alone would put a pile of copies in one partition, so the vectors only rank them, and the rank is hashed.
- **Nothing is rounded.** An insert would round float32 rows to a float16 collection, but then the value would not match a
  recomputation from the user's file, and a pick could be just over `--avoid-threshold`. The shares are widened instead, and only if rounding would change a number.

## Purges

The rows are a match's pieces, under the same names, so the searches for those find them. A match deletes its pieces when it ends.
A select cannot, as assignments and later columns need them. The search of orphaned files skips kept jobs, since a match cannot be kept.
So `jobs keep` first deleted the pieces. That was [a bug](bugs/kept-job-loses-outside-rows.md): now the search takes a kept job's pieces too, and only backups leave them out.

## Time

`python -m bench.features --only outside --nodes 3`, on two cores of a busy box, k = 1,000, float16 rows. One run each, as CLI / Python / HTTP, in seconds.
The same job varied by a third, so only the first row's cost stands out: about 0.3 s for the upload and the extra stage.

| set | rows | inside | outside, float16 | outside, float32 |
|---|---|---|---|---|
| represent 10,000 | 100,000 x 32 | 1.9 / 0.82 / 0.81 | 2.5 / 1.1 / 1.0 | 2.8 / 1.3 / 1.0 |
| avoid 10,000 | | 3.2 / 2.0 / 2.0 | 3.6 / 2.1 / 2.4 | 3.3 / 2.1 / 1.8 |
| given 1,000 | | 2.8 / 1.7 / 1.7 | 2.8 / 1.6 / 1.5 | 2.6 / 1.5 / 1.6 |
| represent 10,000 | 2M x 64 | 5.0 / 4.4 / 4.7 | 6.7 / 4.9 / 4.8 | 6.1 / 4.9 / 4.7 |
| avoid 10,000 | | 16 / 16 / 23 | 22 / 17 / 15 | 16 / 18 / 18 |
| given 1,000 | | 16 / 15 / 16 | 16 / 13 / 14 | 18 / 16 / 13 |

## Checks

541 drawn jobs in process mixed the three sets with objectives, filters, least gains, routings, types and 3 to 200,000 rows.
The 516 answers matched NumPy to 1e-7. The other 25 were refused, as no pick could score or none was far enough from the rows to avoid.
They showed an older fault: with a target of one row, `--objective coverage --threshold auto` was refused as scoring 0 in 39 of 40 trials, inside the
collection as well as outside. With three rows it never was. It is [fixed](bugs/auto-misses-a-one-point-target.md).

A tester who wrote none of it then tried these on real processes, against NumPy and the in-process mode. Nothing else failed.

| trial | outcome |
|---|---|
| 26 files, folders and collections, and 12 objects in Python | read alike, or refused with the cause |
| each set with 21 other options, then scored and refreshed | the same bits as in process, or a documented refusal |
| the same picks scored in turn for other sets and filters | no cache mixed them up |
| both coordinators killed 0 to 0.8 s into a job with 600,000 rows, and one during an upload | the same gains |
| 349,525 x 768, which is the limit, in each role | 10 to 14 s; the target's value matched to 1e-15 |
| a token revoked between two pieces, and a full quota | the job ends, and no piece stays |
| purges of the other collection, of its export, and of an export of the job's own | no byte stays |
| a restore | the kept job pins the other snapshot again, but [lacks its rows](bugs/kept-job-loses-outside-rows.md) |

## The next batch

`python -m bench.next_batch`: 500 picks and then batches of 200, from the tutorial's images, with logistic regression. Points of accuracy over
random batches, with the standard error of 30 paired trials. Random batches reach 72.2, 72.9 and 73.4%.

| batch chosen by | first | second | third |
|---|---|---|---|
| `--given` | 0.22 ± 0.10 | 0.35 ± 0.12 | 0.53 ± 0.14 |
| `--given`, and `--weight` by 1 - the top probability | 0.68 ± 0.15 | 0.89 ± 0.15 | 0.88 ± 0.15 |
| the most uncertain images | -0.04 ± 0.14 | 0.35 ± 0.13 | 0.62 ± 0.15 |

An earlier trial on other embeddings had found `--given` alone no better than random. Here it is a little better, so the tutorial
says that it gains little, and not that it gains nothing.
