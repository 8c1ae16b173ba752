# The main job lost gain among many small topics

- **Found by** a tester of the selection (a model), on data that nothing was tuned on.
- **Showed** as 0.967 of 0.6.0's gain over a random subset, for k = 50,000 of 3.2M x 768. Half of that size lost nothing.
- **Cause.** Four savings for long vectors added up: fewer pairs in a merger's search for edges, fewer visits, lower ceilings and a shorter shortlist. Each had lost little on data with larger topics. [The trials](../wide-topics.md) undo each alone.
- **Fix.** A merger keeps the edges that its shortlist's search found, beside those of the second search. A large job's ceilings are higher, and the visits and the shortlist are as for short vectors. A sample of the rows puts the gain at 1.00 of 0.6.0's.
- **Test.** `tests/tree/test_merge.py`: `test_long_offers_come_with_nearly_all_that_they_gain_among_many_small_topics`. The numbers need the full size, which is `widetopics-k50000` in `python -m bench.panel --long`.
- **Cost.** From 384 dimensions on, mergers pull up to 37% more sampled rows and take longer. A large job's root gets up to 1.8 times the edges. Subsets change.
- **Still open.** A second generator rose from 0.957 to 0.975 of 0.6.0's gain, before the last of the visits were given back.
