# A lost catalog on half of the machines takes writes after a node is removed

- **Found by** a tester of the fixes to commits (a model). In release 0.5.0 it needs no removal.
- **Shows** with no recovery location and two sites of three machines. One restores with `--skip-lost`, and is not told to stop the lost catalog. The other gets 503, runs `nodes remove`, and has writes acknowledged that the restored catalog never sees.
- **Cause.** The restore takes the number of machines that can vouch for fixed, but `nodes remove` lowers it with nobody's word, down to two.
- **Done so far.** With no location, a restore that leaves two or more machines untold reports `fenced: false`, and says to stop the lost catalog.
  `test_a_purge_waits_for_a_disk_that_the_last_roll_names` in tests/data/test_restore_no_location.py asks for that warning again. The change that brought in the majority had wrongly inverted that line.
- **Still open.** A warning is no fix, and `catalog abandon` gives none here. Either `nodes remove` must need the word of a majority, which takes the way out from a cluster that has really lost half of its machines,
  or such a restore must need `--stopped`. Neither has been tried, and no test shows the loss itself.
