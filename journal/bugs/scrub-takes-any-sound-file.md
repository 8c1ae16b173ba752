# The scrub took a sound file under another's name for a copy

- **Found by** a reader of the code (a model).
- **How it showed.** One segment's copy was replaced by another segment. It was never repaired while nobody read it.
- **Cause.** A node knows no digests, so it checks a file only against itself.
- **Fix.** Every 20 s the steward has the holders of the next 256 listed files read their headers against the catalog's digests. Files that only a backup needs are not covered, since a hold has no digests.
- **Test.** `test_a_sound_file_under_the_name_of_another_is_replaced`.
- **Cost.** Those reads. A pass over a million files takes about a day.
