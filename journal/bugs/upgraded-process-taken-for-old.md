# `medoid up` failed after an upgrade, though everything had been stopped

- **Found by** the script of another bug, which upgrades from 0.1.0 and could not set its scene on a busy machine.
- **Showed** as "a release before 0.4.0 still runs on coordinator-2", from a coordinator that had started a moment before that one.
- **Cause.** The check went by the old record's release, and by whether anything answered at its address. The new process has the same name and address, and rewrites its record
  only once it runs.
- **Fix.** Whatever answers is asked for its release. Only one that has no such call counts as earlier.
- **Test.** `test_an_upgraded_process_is_not_taken_for_its_old_record`. The test beside it had let new nodes stand in for old ones, which is this very bug. It now asks them by a call that they lack.
