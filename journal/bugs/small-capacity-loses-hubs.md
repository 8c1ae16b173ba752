# A small capacity lost hubs

- **Found by** a model going through the known bugs (`small-capacity-loses-hubs`, `hash-routing-loses-hubs`).
- **Showed** as 0.31 of greedy by region, and 0.44 by hash at the capacity that the refusal advised.
- **Cause.** By region, the mergers' first offers filled the root's capacity. By hash, each merger offered one or two picks, and all spent them on the
  same piles.
- **Fix.** In a search for hubs the capacity yields. The root takes every offer that may be a hub, and by hash each merger offers up to k of them, as
  far as the root's memory allows.
- **Test.** `tests/tree/test_hidden_gains.py`, `test_a_small_capacity_loses_no_hub_to_lone_rows_or_to_piles`.
- **Cost.** A root may take more than `--merge-capacity`.
- **Left.** By hash, mergers times k may pass the root's 3 GB. Each then offers fewer than k. That size was not run.
