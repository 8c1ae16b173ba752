# A small k missed faint hubs within domains

- **Found by** a tester of the route by challengers (a model), before 0.7.0. It was written down and left open.
- **Showed** on 200,000 x 768 in four domains, whose rows have a cosine of 0.2 to one of 100 hubs. The picks had 0.80 of 0.6.0's gain over a random subset.
- **Cause.** The route finds hubs by k-means on a sample, and declines data on which that cannot work. It told such data by comparing picks with strangers. Strangers of other domains lie far away, so noise within domains passed.
- **Fix.** The route also declines if a row's nearest sampled row has over 0.83 of the squared distance of the last row that two picks would serve. The usual leaves then run, and the gain is 0.6.0's again: 12,735 for 10,229. That is 0.87 of the hubs' own.
- **Tests.** `tests/tree/test_challengers.py`: `test_faint_hubs_within_domains_are_left_to_the_leaves`, and `test_ordinary_long_rows_do_not_pass_for_noise`.
- **Cost.** A million distances in `first`. Long rows in round clusters of pure noise lose the route's speed if k is over twice the clusters.

## Choosing the measure

The squared distance to the nearest of 4,096 rows, over that to the 16th and to the 41st. The rule's rank is 8,192 / k, and at least 16.

| data | 16th | 41st |
|---|---|---|
| planted, hubs at 0.2, in 4; 16; 50 domains | 0.95; 0.94; 0.93 | 0.93; 0.92; 0.90 |
| planted in 4 domains, hubs at 0.35; at 0.27 in 384 dimensions | 0.93; 0.93 | 0.89; 0.90 |
| `Uncentred`, `Modalities` and the corpus, at 768 | 0.80; 0.77; 0.76 | 0.76; 0.72; 0.72 |
| nine other generated sets | 0.55 to 0.77 | 0.47 to 0.71 |

Real embeddings were not measured. **Wrong guess,** [of the earlier work](../weighted-axes.md#what-stands-in-the-way): that a rule which declines 16 domains must decline the corpus too.
That holds for a pick's distance against a domain's width. A row's nearest neighbours tell them apart, since in the corpus a few of them stand out.
A fixed rank would also decline plain stars, one for each pick, on which the route does well. So the rank follows k.
