# Two matches with the same answer left its CSV file unlinked

- **Found by** a tester of purges (a model).
- **Showed** after a collection was dropped, loaded again and matched again. The import warned, and a purge then missed the `nearest` of the entries.
- **Cause.** The file agreed with matches against two uids, and an annotation has one link.
- **Fix.** If they bear one name, the latest is linked. Its purges reach its team's dropped namesakes in any case.
- **Test.** `test_an_answer_that_two_matches_gave_is_linked` in tests/data/test_purge_nearest.py.
- **Cost.** None.
- **Two names.** For two names, such as a collection and its copy, the file has the same bytes whichever was meant. A link is final, so a guess would bar the right one, and silence the warning.
  Linking both needs several relatives for one column. So the import is refused until its owner links the annotation, as it already was where a purge had taken the answer. At first it only warned, which left a leak.
