# Jobs that 0.3.0 ran with `--memory 3.2G` were refused

- **Found by** a model testing this release's changes to the search (`coverage-refused-for-memory`).
- **Showed** on 170,000 rows of 768 float32: `coverage` with k = 30,000 "needs --memory 3.9G" at its root, and `auto` with groups at k = 50,000 3.4G.
- **Cause.** The pass for idle picks took a partition at a time, and reckoned three copies of it and room for 2 k rows, on top of half the root's memory.
  The sample for `auto` could take 640 MiB, and its task six times that.
- **Fix.** The pass holds one source, and works on slices of it. Its room shrinks, down to k / 2, until it takes half of the usual memory, and
  it then makes as many more passes. The sample is cut to 448 MiB.
- **Test.** `tests/tree/test_idle_picks.py`: the two on the usual box, and `test_a_small_room_takes_more_passes`.
- **Cost.** At 768 float32, `auto` measures up to 149,000 picks, and gives a wider number past that. Up to four times the passes where many rows are uncovered.
- **Left.** One peak was measured: 2.4 GB for the node of the root, at k = 50,000. A larger k or many given points can still take a root past 3 GB.
