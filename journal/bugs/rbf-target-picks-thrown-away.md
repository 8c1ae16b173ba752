# The root dropped the picks that it had found

- **Found by** a model testing jobs (`rbf-target-picks-thrown-away`).
- **Showed** as 0.02 of greedy under `rbf` with a target.
- **Cause.** With too many edges, all beyond the hubs' radius were cut, also those of the picks in hand. Swaps then dropped every pick as idle.
- **Fix.** The cut spares each row's nearest few candidates, in mergers too. After a search for hubs, the swapped set is compared with the one before,
  and the better is kept.
- **Test.** `tests/tree/test_hidden_gains.py`, `test_picks_keep_their_edges_when_faint_ones_are_cut`.
- **Cost.** Two passes over a sample, in a search for hubs under `cosine` or `rbf`.
