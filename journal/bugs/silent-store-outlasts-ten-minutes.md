# A transfer from a silent store ran on for 21 minutes

- **Found by** an earlier tester (a model).
- **Showed** as a transfer that was still "running" after 11 minutes, with no row moved.
- **Cause.** The clock was read only when a try had failed, and within one try s3fs nests three loops of retries.
- **Fix.** A node gives each call to a store nine minutes, with all its retries. Once a try has failed, later ones end at the transfer's deadline,
  which only progress moves.
- **Test.** `test_a_read_from_a_silent_store_ends` and `test_one_deadline_holds_for_all_tries` in `tests/transfers/test_unsteady_stores.py`.
- **Cost.** A thread for each call to a store. A single read that takes over nine minutes fails.
- **Not chosen.** Cutting first tries at ten minutes too would end the sound examination of a large input, which reports no progress.
- **A mount that hangs** was still waited for after that fix. Now each check, listing, opening and read of a folder's files has the same nine minutes (`test_a_read_from_a_hanging_mount_ends`, and the next).
  The file is closed beneath its buffer, whose lock the hung read holds. The tests use a silent pipe, and no real mount was hung.
