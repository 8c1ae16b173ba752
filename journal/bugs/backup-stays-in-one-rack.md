# A backup's files stayed in one rack

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** The hosts got rack labels after a backup. The rows in use moved, and `status` was healthy. One rack was lost, and the backup could not be restored.
- **Cause.** Only the choice of triples knew of racks. Every count of copies went by machines, and repair looks at a backup's file only if that count is short.
- **Fix.** With three labels or more, `Domains.copies` counts a file that lies in one rack as at most two copies. So `status` reports it, whatever its kind, and repair spreads it.
- **The same mistake elsewhere.** Repair's choice of a spare passes over a node that would put all copies in one rack, and it drops no holder for such a set. A new file that has landed in one rack gets a copy in another before it is listed, if any node there answers.
- **Not chosen:** moving a backup's files to a triple whenever the triples change. Their holders are not recorded, so the surplus copies could never be deleted.
- **Tests.** `test_a_file_that_only_a_backup_needs_is_spread_over_the_racks`, `test_repair_takes_a_spare_from_another_rack_when_the_homes_are_full` and `test_copies_that_fail_together_count_for_less`.
- **Cost.** Such a file has up to five copies until its backup is released. After the third label, `status --wait` waits for the files to move.
