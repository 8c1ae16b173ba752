# An unlisted segment of 0.3.0 makes a purge wait for another collection's layout (open)

- **Found by** a model fixing `unreadable-layout-stalls-purges`, of which it is the rest. It has no script.
- **Shows** as a purge that stays `collecting`, and names the other collection, until that one's layout is back or it is dropped.
- **Cause.** The name of such a segment does not tell its collection. It may hold the purged rows, and the unread layout may list it.
- **Test.** `tests/data/test_open_bugs.py`: `test_an_unlisted_segment_of_release_3_does_not_stall_a_purge_for_anothers_layout`, expected to fail.
- **Tried.** No fix.
