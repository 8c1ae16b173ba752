# A reader could not free the snapshots that it paid for

**Found by** a tester of limits and quotas (a model).

**How it showed.** A team described another's collection after each of six rewrites, and was then refused every job on its own rows, for a week.

**Cause.** An automatic snapshot counted against the team that took it, but only the collection's owner could delete it.

**Fix.** A team that took one may let go of it, with any of its tokens. A plain delete would have been wrong, since all who read one epoch share a snapshot, and another team's export may be reading it. So the record lists the teams that took it again, the next of them pays, and the name goes with the last.

**Test.** `test_an_automatic_snapshot_goes_once_all_that_took_it_let_go` in tests/operations/test_who_pays.py.

**Cost, and what is left.** A snapshot that several teams took is a record of format 6. Teams that take it again before the upgrade is finished are not listed, so they can lose the name afterwards.
