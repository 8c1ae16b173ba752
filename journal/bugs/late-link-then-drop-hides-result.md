# An annotation that was linked and then dropped hid a purged ID

- **Found by** a tester who checked records against the promises (a model).
- **Showed** as the ID in a result and in a backup from before the link.
- **Cause.** Both record the links of their own time. Only the live annotation's record corrected that.
- **Fix.** The record of the drop, which has the last links, corrects it too. It is kept for 30 days.
- **Test.** `test_a_link_reaches_earlier_results_and_backups_after_a_drop` in tests/data/test_purge_nearest.py.
- **Cost.** None.
