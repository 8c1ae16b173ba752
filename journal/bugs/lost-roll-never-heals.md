# A lost roll kept `status` unhealthy for good

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** Three machines were lost, and with them the roll on the nodes. After every documented step `status` still counted one file with no copy.
- **Cause.** With a recovery location that file was written only once. It belongs to no collection, so `accept-loss` did not reach it.
- **Fix.** The roll is derived from the catalog. When a survey finds no copy of it, the steward publishes a new one, on the nodes too, as it does for a lost manifest.
- **Not chosen:** dropping its record. It is what tells a restore from an older backup that a location has to be asked for purges.
- **Test.** `test_a_lost_roll_is_made_again`.
- **Cost.** None.
