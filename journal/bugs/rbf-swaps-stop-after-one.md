# Swaps took in one newcomer a pass

- **Found by** a model testing jobs (`rbf-swaps-stop-after-one`).
- **Showed** as 0.25 to 0.42 of greedy on a plain `rbf` job.
- **Cause.** The pointer to the cheapest pick skipped every pick whose price had risen at all. One swap raised all by a hair.
- **Fix.** The picks are in a heap by price, and one whose price has risen goes back in.
- **Test.** `tests/tree/test_hidden_gains.py`, `test_swaps_go_on_when_every_price_has_risen`.
- **Cost.** Most subsets that swaps touch change a little.
