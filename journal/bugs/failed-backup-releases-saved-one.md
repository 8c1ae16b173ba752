# Failed backups released a saved one

**Found by** a tester of the operator's tools (a model). `test_backups_that_nobody_saves_are_bounded` had also failed once under load, with a backup that no reply had named.

**How it showed.** On a full recovery location each `catalog backup` left about 36 backups. Three failures pushed out the only saved one, and its files were deleted.

**Cause.** Each repeat of the request drew a new ID and left a hold. Unsaved backups, and saved ones that lack files, also shared one limit of 100.

**Fix.** A hold starts as an attempt, which pushes no backup out. One transaction makes it the request's backup, stores its content in a file, releases the request's other attempts and applies the limit. A repeat returns that file. An attempt that fails releases itself. Saved and unsaved backups are counted apart.

**Test.** `test_copies_and_repeats_of_a_backup_that_fails_keep_one_backup` and `test_backups_that_nobody_has_never_push_out_a_saved_one`.

**A wrong first draft** released every other backup with the request's mark. A script that always sends one `request_id` would have lost last night's. Hence the flag on attempts.

**Cost.** One more file until the backup is saved or released, or for the request window. A request that fails on the location leaves one unsaved backup, since another copy may be about to return it.
