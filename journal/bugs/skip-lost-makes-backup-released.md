# After a restore with no roll, a sound backup was refused for good as "released"

- **Found by** a model testing the reworked restores (`skip-lost-makes-backup-released`), before any release had it.
- **Showed** as 0 of 4,000 rows, when the operator started over with every machine after one `--skip-lost`.
- **Cause.** With no roll, a restore holds only the collections that it found whole. When the missed roll turned up, its purges' marks were taken in, but not its hold, since the backup's ID was known. A mark and a hold without the collection read as "released".
- **Fix.** The steward and the next restore both read a missed roll's holds, and note each collection that these have as mended up to that roll. That is by collection, not by backup: the missed hold may itself have left one out because it was released.
- **Sibling.** An unfinished purge on a missed roll was forgotten if its collection had been left out, and the next restore gave its rows back with exit 0. It now says to ask again.
- **Since.** The [roll lies in the recovery location](../recovery-location.md), and the code of this fix is gone.
- **Test.** `tests/data/test_restore_away.py`: `test_a_collection_that_was_left_out_is_restored_by_the_next_restore`.
- **Cost.** While such a hold is out of reach, garbage collection waits for the late nodes to join or be removed.
