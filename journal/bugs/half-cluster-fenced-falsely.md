# A lost catalog on half of the machines takes writes after a node is removed

- **Found by** a tester of the fixes to commits (a model). In release 0.5.0 it needs no removal.
- **Shows** with no recovery location and two sites of three machines. One restores with `--skip-lost`, and is not told to stop the lost catalog. The other gets 503, runs `nodes remove`, and has writes acknowledged that the restored catalog never sees.
- **Cause.** The restore takes the number of machines that can vouch for fixed, but `nodes remove` lowers it with nobody's word, down to two.
  Adding machines did the same, since one disk of the old electorate was enough to seat a new one.
- **Fix.** The old witnesses must agree to a change of witnesses. `nodes remove` needs their word like any other change, or else the admin's, `--not-restored`, which is the way out for a cluster that has really lost them.
  With no location, a roll is committed only once it is on as many of the last roll's machines as can vouch. With one, a removal takes no seat away until the location has its roll.
  And a restore on just half of the machines [needs `--stopped`](half-of-the-machines-took-no-change.md).
- **Tests.** `test_the_smaller_side_goes_on_only_on_the_admins_word` in tests/data/test_two_sides.py, and `test_a_removal_that_the_location_has_not_heard_of_takes_no_seat_away` in test_generations.py.
- **Cost.** A cluster that has lost most of its machines, and reaches no location, needs one more option. New machines alone no longer revive it. While a location is out of reach, removed machines still count as silent.
- **Not chosen.** Asking for `--stopped` whenever two machines are untold. Of 800, two always are.
- **Left, with no location.** Empty nodes that join in the others' places look just like lost disks, through which a cluster must go on.
  A removal counts from its commit, and a restore learns of it from the next roll, about a second later. Counting it only from that roll would stop a cluster that drains, removes and stops over half of its machines.
