# A piece to match against was acknowledged and not stored

**Found by** a tester (a model), while the promises were being listed.

**How it showed.** Its coordinator was paused for 20 s while it wrote the file. The piece got 200, and the job was refused for lack of it.

**Cause.** The floor had passed the file's stamp, and the handler took the failed commit for a success.

**Fix.** `Blobs.put_if` writes a late file again, and returns nothing only if the caller's own conditions have failed.

**Test.** `test_a_file_that_the_floor_has_passed_is_written_again_unless_it_is_not_wanted`.
