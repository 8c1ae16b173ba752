# Few weighted rows in a large group

- **Found by** a held-back case (`weighted-rows-in-a-group`).
- **Showed** as 0.18 of greedy, with 160 weighted rows in a group of 1.59M.
- **Cause.** Most leaves had no weighted row, and dropped their hubs. Only the plain job had a route for demand in a few rows.
- **Fix.** A group's leaves send the same figures and sample as a plain job's. By the same rule, its root then serves that sample as a target, and
  reads the candidates in pieces.
- **Test.** `tests/tree/test_hidden_gains.py`, `test_a_large_group_whose_weight_lies_in_a_few_rows`.
- **Cost.** With weights or given points, leaves keep all the rows of large groups until the root is done.
