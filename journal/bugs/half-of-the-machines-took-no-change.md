# With half of its machines down, a cluster with no location took no change

- **Found by** CI. It was never released.
- **Showed** as `catalog release` exiting 3 with three of six machines dead. The manual of 0.5.0 says that half of the machines are enough.
- **Cause.** [An earlier fix](skip-lost-leaves-lost-catalog-writing.md) asked for a strict majority of 5 to 15 machines. Safety did not need that, since a restore is refused whenever the untold machines could vouch.
  It only spared a restore on exactly half of the machines its `--stopped`, and [that was unsafe](half-cluster-fenced-falsely.md).
- **Fix.** Half vouch again. The second quorum is gone, and so is the field of the roll that said which one applied.
- **Test.** `test_a_restore_is_refused_while_only_silent_new_machines_know_of_a_purge` failed every time, and passes unchanged.
  `test_a_purge_waits_for_a_disk_that_the_last_roll_names` now wants a refusal where it took a warning.
  `test_no_two_halves_of_the_machines_can_both_have_the_catalog` replaces the test that asked for the majority.
- **Cost.** With no location, a restore on exactly half of the machines needs `--stopped`.
