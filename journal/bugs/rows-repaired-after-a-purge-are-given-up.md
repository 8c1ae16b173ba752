# `accept-loss` gave up repaired rows after a purge in the outage

- **Found by** the author of the fallbacks, and then a tester of the operator's tools (a model).
- **Showed** as 99 of 99 rows dropped, though the surviving disk had their file.
- **Cause.** A purge takes tombstones out of segments. Behind an older file, such a segment would bring the purged rows back, so it was distrusted whole.
- **Fix.** The plan had been to store each purge's IDs in the fallback. But its steps already have the IDs of every write since the base, the purge's delete among them. So a segment that began after the base stays, and the older rows that those writes touched are deleted in the next epoch. If any of those IDs is unknown, the segment is distrusted as before.
- **Test.** `test_rows_that_a_purge_rewrote_stay_once_repaired_and_its_own_rows_stay_away` in `tests/data/test_second_outages.py`.
- **Cost.** None, and no change of format. Snapshots since the purge are retired. Still given up are a segment that also has epochs from before the outage, and one that a third outage has merged away.
