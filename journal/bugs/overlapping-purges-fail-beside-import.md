# Overlapping purges failed beside a running import

- **Found by** a model testing the [fix](purge-forgets-import-order.md) that caused it (`overlapping-purges-fail-beside-import`).
- **Showed** twice in two runs on a crowded machine: of three overlapping purges, two failed after about 117 s, with an error about the horizon. Nothing was lost.
  Two overlapping purges passed. The control was not finished: of three in turn, two were accepted, and the third had no answer when it was stopped after 90 s.
- **Cause.** A part waits for the purges that it first saw, but only 10 s for later ones. When it lands, those fail their commit. Each then tried the same commit twenty times, gave up its place, and met the next parts when its client asked again.
- **Fix.** A commit whose check is out of date is not repeated. The purge keeps its place and checks again, so only the parts that were already waiting can overtake it.
- **Not chosen.** If parts waited for every purge, a stream of purges would stop the import. If a waiting part held back new purges, one that had just looked could still overtake them.
  The test that was expected to fail asked that no part land during the check, so it was replaced by one that asks that the purge succeed, or be refused for what the part wrote.
- **Test.** `test_a_purge_that_a_waiting_part_overtakes_checks_again_and_keeps_its_place` in `tests/data/test_purge_imports.py`. The crowded run was not repeated.
