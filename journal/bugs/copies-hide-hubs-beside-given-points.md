# Near copies hid hubs beside given points

- **Found by** a tester of the fixes (a model).
- **Showed** as picks that added 0.38 of what greedy's add, once each row of a star came three times. 0.7.0 has it too, so it was a hole in [an earlier fix](given-points-switch-off-search-for-hubs.md).
- **Cause.** Beside given points only real spokes widen a search, and the trial took each row's two nearest sites. Those were the row's own copies, so it never met a hub.
- **Fix.** There the trial parts each row's limit into 16 equal bands of distance, and takes the nearest site in each. Copies fill only their own bands, however many they are. The picks now add 1.00 of greedy's. Other jobs make the same trial as before.
- **Not taken.** More of the nearest sites only raise the number of copies that it takes. One distance under which a site counts as a copy fails for looser copies.
- **A failed first version** also counted rows that meet only themselves, which the old trial left out. On `near_copies` by region, the picks then had 45 or 46 of the 50 new rows, from 47 or 48, and its test failed. With those rows left out again, the counts are as before on eight seeds. We did not find why a slightly wider search lost them, nor why the mergers drop two or three anyway.
- **Test.** `tests/greedy/test_cells.py` has up to 200 copies, from exact ones to a cosine of 0.82. `tests/tree/test_short_cuts.py` has a whole job, which had 0.67 without the fix.
- **Cost.** For k = 500 of 100,000 x 128 rows of the corpus, beside 5,000 given points, the trials took 0.10 and 0.13 CPU seconds, from 0.07 twice. The job takes about 2, and its picks add the same.
- **What is left.** A hub still escapes the trial if nearly each of its rows has another site that is nearer by less than a sixteenth of the row's limit. We built no such instance.
