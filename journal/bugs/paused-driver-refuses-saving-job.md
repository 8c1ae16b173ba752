# A job that saves its picks was refused after pauses

**Found by** a tester of the clients' record (a model).

**How it showed.** `select --save-as` ended for good, with the message that the job's file of picks was gone.

**Cause.** As in match-piece-acknowledged-not-stored.md: the failed commit of the picks was ignored.

**Fix.** They go through `Blobs.put_if` too.

**Test.** `test_a_file_that_the_floor_has_passed_is_written_again_unless_it_is_not_wanted`.
