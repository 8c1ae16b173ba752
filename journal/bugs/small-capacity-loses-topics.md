# A job with few picks and mergers lost whole topics

- **Found by** `tests/tree/test_option_pairs.py`, whose limit on those routes was then lowered to 0.75.
- **Showed** as 0.77 to 0.94 of greedy's value for six picks among eight topics, with a small `--merge-capacity`. Some lists had two picks in one pile.
- **Causes.** There were three.
  1. By region, the root never saw a row. Its edges show what lies below the ceilings, which promise every topic a pick. The check that should mend this rescued the two lightest topics,
     then the topics that those had displaced, and so on until the two heaviest were out. In each such case that we traced, the offers did hold a good set.
  2. A merger weighed its offers on four rows for each. With three offers that is twelve rows, and equal topics came out at weights of 1.4 and 122.
  3. By hash, in a search for hubs, each of 24 mergers offered two picks, and together they offered five topics.
- **Fix.** Up to k = 2,048 the root by region also runs greedy on its offers for the judges. That set is one more finalist, and is scored exactly. It drops no other, since the judges favour it.
  A merger weighs its offers on at least 4,096 rows. By hash each offers k picks, as far as the root's memory allows.
- **Tried.** The second change alone mended one of six cases by region, and took another from 0.77 to 0.73. **Wrong guess:** that the capacity cut good offers. Two of the cases had over 1,000 offers.
- **Larger k.** With a third more topics than picks and a capacity of 4 k, jobs with k = 30, 400 and 3,000 have 0.985 to 0.999 of one task's value. The last gets no such finalist.
- **Test.** The test of option pairs asks for 0.95 on every route again.
- **Cost.** Such a root runs one more search, on at most 65,536 rows, and a job may score one more set. Jobs with a larger k run no further search.
