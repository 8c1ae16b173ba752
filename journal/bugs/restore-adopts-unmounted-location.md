# After a restore, a bare mount point could become the recovery location

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** One coordinator lacked the share during a restore. Afterwards `status` blamed the sound ones, and mounting the share did not heal it.
- **Cause.** A restore did not record the folder that it had followed, so the first coordinator to look chose, and could make a new one.
- **Fix.** The restore's last transaction records that folder's mark. It costs one more read of the location.
- **Test.** `test_a_restore_leaves_no_moment_in_which_another_location_can_be_chosen`.
