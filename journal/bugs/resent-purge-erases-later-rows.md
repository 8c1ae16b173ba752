# The first copy of a repeated purge erased later rows

**Found by** a tester of the clients' record (a model).

**How it showed.** A purge ended in `Unavailable` and was made again. The ID was written anew, and a snapshot named. A paused coordinator woke, and erased both.

**Cause.** That of resent-write-lands-twice.md.

**Fix.** The same: a purge is recorded by the transaction of its delete, which now fails.

**Test.** `test_the_first_copy_of_a_delete_spares_the_rows_that_followed_its_repeat`.

**Cost.** A purge cannot count as made before another write, so it asks anew each time that another client writes the very same set of IDs first.
