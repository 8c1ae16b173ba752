# A late drop took rows and snapshots that came after it

- **Found by** a tester of the core (a model).
- **Showed** as a collection gone, with the rows and a snapshot that were acknowledged after the drop's sender had given up.
- **Cause.** The request was compared only with the collection's creation.
- **Fix.** Its transaction requires that no write, import or snapshot is newer than the request. That alone would starve the drop of a busy collection, so a refused drop takes a place in the write leader's line, and writes wait for its sender to ask anew.
- **Tests.** The first two in `tests/data/test_late_drops.py`.
- **Cost.** A late drop holds the collection's writes up for 2 s.
