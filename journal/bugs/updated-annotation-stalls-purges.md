# An annotation's many updates held up later purges

**Found by** a tester (a model).

**How it showed.** Another team had updated a small annotation 160 times. A minute after a second purge of the parent was acknowledged, its row was still readable.

**Cause.** Each update that moved an entry off a purged row becomes a purge of its own, and each round visited all of them before any later purge.

**Fix.** A round erases for at most eight of those in each annotation, in rotation, and for every purge that a user asked for. The limit is a count and not a time, so a busy machine does not change the order.

**Test.** tests/data/test_duties.py checks the rotation. In the original case the row is now unreadable after 36 s. The run without the fix did not finish in seven minutes on a busier box, so it gives no comparison.

**What is left.** The first purge still starts all its parts in one step, and each rewrites files by itself. See [purges-queue-with-no-bound.md](purges-queue-with-no-bound.md).
