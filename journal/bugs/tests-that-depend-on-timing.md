# Tests that could fail now and then

- **Found by** a model that repeated the newer tests on starved cores, with random pauses between their calls, and with other seeds. All causes were the tests'.
- **Property tests.** Even when derandomized, Hypothesis draws on the constants of whichever of our modules are loaded, and so on what the worker ran before.
  `tests/conftest.py` turns that off. The examples of one test differed with three more imports before that, and do not now.
- **`test_the_daily_backup_of_a_lost_catalog_harms_nothing`** read `status` once, and a part of that timed out. It now judges the first whole status.
- **`test_a_client_from_before_a_restore_goes_on`.** A slow delete was refused as in doubt. That is right once a copy has gone to a second coordinator, so each client now has one of the three.
- **The two downloads of `test_purge_reach.py`** (found by reading, never seen to fail). A download rests for up to a second between looks, and the test's steward
  can purge sooner than that, as no real one can. They now outlast that rest.
- **Not changed.** `test_renamings.py` failed once on a machine with several times more work than cores: a part of `status` timed out for 300 s.
- **Seen with another seed, and fixed before 0.5.0.** With one partition of 9 rows, k = 1 and `--merge-capacity 8` by region, the plan gave a merger 9 picks, as one leaf's bucket was not split. It is now an example of `test_a_capacity_is_kept_or_refused_with_one_that_works`.

## A fingerprint test that depended on its random IDs

`test_no_layout_keeps_the_fingerprint_of_a_purged_row` failed in a full run soon after it had been made strict. We first blamed a race for the seal's lock.
In fact a purge's seal folds the tail into each tablet that it touches, and three random IDs touch all three tablets two times in nine. Forcing that repeated the failure. The IDs are now of two tablets.

## Limits that nobody had chosen

At a load of 500, two tests ran into the 3 s that `urllib3.request` allows by default. Such calls now have two minutes.
The test of a write that is cut before a split had the floor's 10 s for that split, since its coordinator renewed no mark. It now renews one.

In that run some twenty more tests failed within four minutes, while the load passed 700 and the disk stalled. Most said that etcd had timed out. We changed nothing for those.

## A request of an earlier test

A test of late copies once delivered a request to a cluster that was gone. An earlier test's failed export had left a thread that still asked for rows, by POST, and the helper kept every POST of the process. It now keeps only changes.
