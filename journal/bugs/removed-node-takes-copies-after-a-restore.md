# A node that a person had removed joined again after a restore

- **Found by** a model that followed the journal's leads.
- **Showed** when a hung node was removed, the catalog was restored, and the node woke. It took copies of new rows, just before its wipe.
- **Cause.** A node that had been away was let in unless a record said that it was dismissed, and that record did not last.
- **Fix.** The rule is turned round. A running node joins again only if a record says that it should: it has departed, or a restore expects it. The dismissals and the node's own word that it was away are deleted.
- **Test.** tests/operations/test_departed_disks.py: `test_one_that_a_person_has_removed_stays_out_after_a_restore` and `test_a_member_that_was_paused_through_a_restore_joins_by_itself`.
- **Cost.** `nodes remove` waits up to 8 s for the roll. A paused node that no roll names needs a restart after a restore.
