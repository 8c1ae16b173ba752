# Overlapping purges can fail beside a running import (open)

- **Found by** a model testing the [fix](purge-forgets-import-order.md) that caused it (`overlapping-purges-fail-beside-import`).
- **Showed** twice in two runs on a crowded machine: of three overlapping purges, two failed after about 117 s, with an error about the horizon. Nothing was lost.
  Two overlapping purges passed. The control was not finished: of three in turn, two were accepted, and the third had no answer when it was stopped after 90 s.
- **Cause.** A part waits for the purges that it first saw, but only 10 s for later ones. When it lands, those fail their commit and start again.
- **Open.** No fix was tried. If parts waited for every purge, a stream of purges would stop the import. A purge could instead check only the parts that are new.
  The fix that caused it stays, since the bug before it undid an acknowledged insert.
- **Test.** `test_a_waiting_part_does_not_make_a_later_purge_start_again` in `tests/data/test_purge_imports.py`, expected to fail.
