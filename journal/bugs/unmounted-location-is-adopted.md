# A recovery location that was not mounted was given up

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** In a cluster's first hour, its coordinator restarted while the share was not mounted. `status` was healthy, and the backups went to the host's own disk.
- **Cause.** The manual has the operator give a location up with `catalog release`. The code took the state that this leaves, no kept backup, for the command.
- **Fix.** The request itself records the operator's word, and only if its coordinator misses the location just then. A coordinator that finds the location deletes the word. The command now sends its request even if no backup is kept.
- **Not chosen:** giving the location up whenever `--recovery` has changed. A mistyped URL has changed too, and after a move the recorded URL differs for good.
- **Test.** `test_a_bare_mount_point_is_adopted_only_on_the_operators_word`. The older test of a new location released the backups behind the request's back, and expected the adoption. It now expects a refusal at that point, and the adoption after the word.
- **Cost.** `catalog release` must come after the coordinators' restart, as the manual says. There is one new key, `recovery-let-go`, which 0.5.0 ignores.
