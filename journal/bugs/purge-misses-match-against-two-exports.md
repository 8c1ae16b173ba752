# A purge missed a match against the exports of two collections

- **Found by** a tester of purges (a model).
- **Showed** as a purged ID in the saved annotation and in the job's answer, after "gone from every node".
- **Cause.** A job and an annotation could name one collection, so the client named none if the files were of several.
- **Fix.** Both have a list. Outside sets, imported answers, and a table in memory that was read from an export use it too.
- **Test.** tests/data/test_links.py: `test_a_match_against_two_exports_is_linked_to_both` and `test_an_outside_set_of_two_exports_is_reached_by_both`.
- **Cost.** Format 8 for an annotation with several links. If two of the sets share an ID, a purge of either erases the entries of both. A client of 0.7.0 still names none.
