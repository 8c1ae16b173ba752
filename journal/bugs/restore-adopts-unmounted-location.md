# After a restore, a bare mount point could become the recovery location

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** One coordinator lacked the share during a restore. Afterwards `status` blamed the sound ones, and mounting the share did not heal it.
- **Cause.** A restore does not record the folder that it has followed, so the first coordinator to look chooses, and may make a new one.
- **Open.** The restore's last transaction should record that folder's mark. That has not been tried.
- **Test.** `test_a_restore_leaves_no_moment_in_which_another_location_can_be_chosen`.
