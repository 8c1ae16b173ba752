# A catalog with no backup was abandoned while it could run on (fixed)

- **Found by** the author of [`--stopped`](skip-lost-leaves-lost-catalog-writing.md) (a model), and listed as a known issue.
- **Showed** as `catalog abandon` exiting 0 on two of five machines, with no recovery location. The other three could still vouch for the catalog.
- **Cause.** Only a roll names a catalog's machines, and the first roll came with the first backup or purge.
- **Fix.** With no location, a catalog that has a collection and four or more machines keeps a roll. Fewer cannot form two sides.
- **Test.** `test_a_catalog_with_no_backup_is_abandoned_only_if_it_cannot_run_on` in tests/data/test_two_sides.py.
- **Cost.** Such a cluster writes a small file for each revocation, and one or two for each change of members.
- **Not chosen.** Asking for `--stopped` whenever no roll is found. That would refuse the most ordinary `abandon`.
- **Left at first.** No roll might be within reach: the catalog was lost under 0.5.0, or before its first backup.
- **Closed** by [a required location](../recovery-location-required.md). The first collection publishes a roll, so the ordinary `abandon` finds one, and one that finds none needs `--stopped`.
  The test is `test_abandon_knows_the_machines_of_a_catalog_that_made_no_backup` in tests/data/test_recovery_location.py.
