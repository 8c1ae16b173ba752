# A purge said that the rows were gone while a removed machine had them

- **Found by** a model that followed the journal's leads.
- **Showed** as exit 0 with "gone from every node", once a machine had been silent for `--remove-after`. Release 0.6.0 named the machine.
- **Cause.** A purge knew only the members. The record of a removal served `status` alone, for a week or until a restore.
- **Fix.** A departed disk stays on record, also in the roll and in backups, until it is back and has lost its old files, or a person clears it. Every purge that ended after the departure is `waiting` for it until then. See [what-may-hold-a-row.md](../what-may-hold-a-row.md).
- **Test.** tests/operations/test_departed_disks.py: `test_a_purge_is_done_only_once_the_returned_disk_lacks_the_rows`, `test_any_number_of_purges_name_it_until_it_is_cleared` and `test_it_is_named_after_a_restore`. `test_it_comes_back_and_loses_what_was_purged` had required the bug, and now requires `waiting`.
- **Cost.** Purges name a dead machine until somebody clears it. They still exit 0.
