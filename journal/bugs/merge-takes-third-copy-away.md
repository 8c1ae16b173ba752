# A merge left rows with two copies that had had three

- **Found by** a tester of storage (a model).
- **How it showed.** One of three machines was down for 25 s, in which nobody wrote. The other two then lost their disks. The first came back with every row, and the collection was called lost.
- **Cause.** A merge wrote its output as any write does, to as many machines as could take it, and unlisted inputs that had more.
- **Fix.** `Domains` in `coordinator/safety.py` is the one count of what a file's copies are worth. `status`, repair, drains and new files all use it.
  `Layouts.update` refuses a change that can wait if any file that it adds counts for less than one that it replaces. Merges, cuts, joins, closing the tail, new homes and [seals that only age calls for](seal-takes-third-copy-away.md) pass through that check.
  It looks at the holders that the new files really got, so it does not rest on knowing in time that a machine is down. That knowledge only saves the work.
- **A wrong first idea** was to check only the merge's segment. The layout is written again with every change, so closing an idle tail alone would have left the whole collection hanging on two copies.
- **Not chosen:** stopping all merges during an outage. Segments that are sealed meanwhile would pile up, so those are still merged with each other.
- **Tests.** `test_merges_and_seals_wait_for_the_third_machine` and `test_what_is_sealed_during_an_outage_is_merged_apart_from_safer_rows`.
- **Cost.** While only two machines can take files, the room of rows that are deleted from older segments is not freed. A purge does not wait.
