# A restore that missed a waiting purge never told of the namesake that it waited for

- **Found by** a model reading the fix of `restore-forgets-waiting-purge`.
- **Showed** as purged rows that were back with no word, also after the machine that knew had joined.
- **Cause.** The purge waited for a backup by 0.3.0 with a dropped collection of its name. A missed roll was followed by uid alone, and that collection has another.
- **Fix.** Whoever follows a missed roll reads its purges' lists for their names, and puts each earlier collection that may have had one in doubt. `status` then asks for the purge again,
  and the next restore is refused without `--skip-lost`. A list that is out of reach puts the nameless collections of such backups in doubt.
- **Since.** The [roll lies in the recovery location](../recovery-location.md), and the code of this fix is gone.
- **Test.** `tests/data/test_restore_away.py`: `test_a_purge_that_waited_for_a_namesake_reaches_it_from_old_disks`.
- **Cost.** That purge is not made again by itself.
