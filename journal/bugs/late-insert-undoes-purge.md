# The first copy of a repeated insert brought a purged row back

**Found by** a tester of the clients' record (a model).

**How it showed.** Two coordinators were down and one was paused. An insert ended in `Unavailable`, was made again and was purged. When the third woke, the row was served again.

**Cause.** That of resent-write-lands-twice.md.

**Fix.** The same.

**Test.** `test_first_copies_of_inserts_that_come_together_bring_no_row_back`.
