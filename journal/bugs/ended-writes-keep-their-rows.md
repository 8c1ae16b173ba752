# Writes that had ended still held their rows

- **Found by** one failure in CI of `test_a_small_body_waits_for_the_room_that_it_unfolds_to`.
- **Showed** as a coordinator that grew by 2,579 MiB, where the limit is 2,500. Sampled twice a second, it grew by 395 MiB for each failed
  write, although only one at a time had room. So the peak depended on how many writes ended before the collector's next run, every 20 s.
  On two cores it was 2,172 and 2,580 MiB when they were idle, and 2,172 twice when they were busy: one write more or less.
- **Cause.** Three things kept 191 MiB after a write had given its room back. The last two kept the same bytes.
  1. `encode_parts` defined a class at each call, whose method closed over the parts. Only the collector frees a class, so the table stayed.
     That happened after a success too, and on nodes.
  2. In `Hedges.first_answer`, a failed attempt's task and its error's frames formed a cycle, which held the batch.
  3. A connection to a paused node was closed gracefully, so it waited to send its last slice. uvloop keeps that slice without a copy, and so
     the whole batch. No collection could free this.
- **Fix.** The class is defined once. A race drops the frames of an error that it has noted. A connection that is given up with unsent bytes
  is aborted. The peak was then 646 to 659 MiB in five runs on two idle cores, and 645 to 658 in five beside two busy loops. One write alone
  takes about 600.
- **Test.** The two tests that `pytest -k collector tests/net tests/rows` runs. Without any one of the three changes, one of them fails.
- **Cost.** A node that wakes no longer gets the end of a call that was given up.
- **Tried.** The second change alone left 1,804 MiB. A guess that cancelled attempts form the same cycle was wrong: they are freed at once.
  A collection after each large failure was not built, since it stops a large cluster's inserts for 0.25 s and misses the third cause.
