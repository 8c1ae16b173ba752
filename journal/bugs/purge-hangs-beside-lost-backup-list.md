# A purge never ended beside a backup whose list of files was lost

- **Found by** a developer, who left an expected failure.
- **Showed** as a command that waited for ever, and rewrote no file, if a hold was lost on the nodes and in the recovery location.
- **Cause.** One unreadable hold made all of them unreadable.
- **Fix.** A purge reads the others, erases the rest, and then reports `waiting` for that backup, so the command exits 3. Its record stays `erasing`, so everything is searched again if the list comes back.
- **Test.** tests/data/test_purge_pace.py: `test_a_purge_erases_the_rest_beside_a_backup_whose_list_is_lost` and `test_entries_in_a_backup_whose_list_was_lost_are_erased_once_it_is_back`.
- **Cost.** Such a purge scans the annotations in each round. The replaced files stay until the backup is released, since it may need them.
