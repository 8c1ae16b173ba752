# Barred rows hid the best candidates

- **Found by** a tester of jobs (a model), with a planted instance.
- **Showed** as 0.36 of greedy's value on 700,000 rows with `--avoid` and a target, with no warning.
- **Cause.** To save checks, a leaf searched among all its rows, and then gave each failed pick's place to the nearest row that passed. But the best row that passes is the one nearest to the *demand*, which may lie
  on another side. The barred picks had served that demand in the search, so nothing else was picked for it. The plain leaves, the search for hubs and picking anew all mended in this way.
  Small groups had a second way: they picked again around a failed pick, and checked all rows if that lost a tenth of the value. That comparison left out the given points and the least gain.
- **Fix.** One rule for every route: a leaf checks all its candidates before any search sees them (`avoid.passing`). So `--avoid` is the same as a filter, and both ways of mending are deleted.
  The census still checks only enough rows to fix the allotments, so a large group's leaves now report how many really pass. A root that reads rows from storage checks its picks, and all of a piece if one fails.
- **A second fault,** found by asking what else counts on a row's neighbours being candidates. Regions do. Piles of barred rows, each with one hub in another region, gave 0.39 to 0.79 of the planted value.
  If barred rows hold over half of what the picks earn, or a tenth in a search for hubs, they now visit every region. `test_barred_rows_meet_a_hub_that_lies_in_another_region` shows it.
  Where they are many, every merger then reads the whole sample, as with routing by hash. We did not time that at scale.
- **Rejected.** Searching first, and checking all only if a pick fails: on the benchmark corpus 1.2% of the picks fail, so every leaf would search twice. Checking all only if the mended list loses value:
  a leaf's list is far longer than its part of the answer, so its value says little about the few picks that matter.
- **Test.** `tests/tree/test_option_pairs.py` holds every pair of options against exact greedy on such data, under four objectives and on five routes.
- **Cost.** It follows rows times rows to avoid. With 100,000 of 1.5M x 64 to avoid and k = 1,000, a job went from 15 to 27 CPU s, and with 100 groups from 9 to 25. With 5,000 to avoid it went from 12 to 16.
  The plain job took 13. These are single runs on a busy box. The leaves share the work, so by arithmetic each of 800 machines spends under a minute of a core on 2 billion rows.
