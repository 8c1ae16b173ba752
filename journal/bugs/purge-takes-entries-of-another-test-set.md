# A purge of a former test set erased the leaks of the present one

- **Found by** a tester of purges (a model).
- **Showed** after `match --update --against FILE`: 20 of 50 entries went, since the file's row numbers were IDs of the former collection too.
- **Cause.** The link belonged to the annotation, but what `nearest` means belongs to each update.
- **Fix.** A link has a range of the annotation's epochs. An update against other rows ends the last job's links at its first epoch, and begins its own there. A purge erases only versions within the range, so earlier snapshots and backups are still reached.
- **Test.** tests/data/test_links.py: `test_an_update_against_another_set_ends_the_link_at_its_epoch`, `test_a_set_that_is_matched_again_is_linked_again` and `test_a_declared_link_outlasts_updates`.
- **Cost.** Format 8 for such an annotation.
- **Left.** A link that 0.7.0 made from an export cannot be told from a declared one, so it never ends. An entry that a user writes while such an update runs counts as one of the new set.
