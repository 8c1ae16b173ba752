# The script `lost-roll-never-heals` can no longer set its scene

It needs the roll on exactly three of six machines, so that it can lose them all. The roll that names the recovery location now lies on every machine, so no three machines take it with them.

`test_a_lost_roll_is_made_again` in `tests/data/test_keeping_copies.py` stands in for it.
