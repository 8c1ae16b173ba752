# Purges queue with no bound (open)

**Found by** a tester (a model).

**How it showed.** With one purge every 1.5 s beside backups, and no fault, their time grew from 47 to 187 s. After 270 s, 54 of 100 had ended. That has not been measured again since purges stopped erasing one at a time.

**Cause, from reading.** Each purge searches and rewrites the collection and every backup by itself. So a round takes longer with each purge that waits.

**No fix has been tried.** The design: give each round one look and one erasure for each collection. The table of wanted IDs gets a column with each ID's `through`, so that one rewrite of a file and one mend of a backup serve all its purges. A round then costs about the same however many wait. The counts and `cleared` stay with each purge. An annotation's parts could be one purge in the same way.

**Test.** tests/data/test_purge_pace.py, expected to fail.
