# A small k makes a search for hubs compare all pairs (open)

- **Found by** a model testing this release's changes to the search (`small-k-hub-search-slow`).
- **Showed** as 120 s of CPU where 0.3.0 took 14 to 19, for 1.05M random rows of 32 and k = 5. With a pile and a given point, 67 s against 2.6.
- **Cause.** It is the cost of the fix for [copies-across-sources](copies-across-sources.md). To meet eight rows of hubs that may have three rows each,
  `_real_spokes` compares 8 / (3 places) of the rows with every candidate. With five places or fewer that is over half, so the search takes all pairs.
- **Tried** a cap of a 24th of the rows. On 60,000 rows from 6 sources with k = 3 it saved over half the time, but all six seeds fell from 1.00 of the
  planted value to 0.17. Noise and such data differ only in a few pairs, which nothing short of comparing them showed. So the slow search stays.
- **Test.** `tests/tree/test_hidden_gains.py`: `test_a_search_for_hubs_in_noise_leaves_most_pairs_out` is expected to fail for five places, and
  `test_a_small_k_finds_the_same_content_from_several_sources` holds what a faster search must keep.
