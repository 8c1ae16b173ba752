# An unlisted segment of 0.3.0 made a purge wait for another collection's layout

- **Found by** a model fixing `unreadable-layout-stalls-purges`, of which it is the rest. It has no script.
- **Showed** as a purge that stayed `collecting`, and named the other collection, until that one's layout was back or it was dropped.
- **Cause.** The name of such a segment does not tell its collection. It may hold the purged rows, and the unread layout may list it.
- **Fix.** Once every coordinator is upgraded no layout gains such a segment. From then on the steward keeps each collection's on record in `old-segments/`.
  One that is on the unread collection's record is spared and not waited for, and any other is deleted.
- **Test.** `tests/data/test_purge_silence.py`: `test_segments_of_release_3_do_not_stall_a_purge_for_anothers_layout`. Its case with no note is expected to fail.
- **Cost.** 19 bytes of the catalog for each such segment.
- **Left.** A layout that was lost before the steward's first note, or has more such segments than one record takes, casts doubt as before. Nothing else tells then:
  a copy of a collection has segments with the same IDs and rows, so searching them would not do, and a wrong guess either loses rows or leaves purged ones.
