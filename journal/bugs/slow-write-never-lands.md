# A slow upload never landed while one of its IDs was busy

- **Found by** a tester of the fixes to commits (a model). It came with the fix of [late-write-undoes-other-writes.md](late-write-undoes-other-writes.md), and was never released.
- **Showed** as `Unavailable`, "keeps changing", for an insert of 3.6 MB over a link of 100 KB/s, while another client rewrote one of its IDs every second.
- **Cause.** A third copy is let through if it comes within a grace of at most 30 s, and its upload counted against that.
- **Fix.** The grace is still twice what the second copy took and 3 s more. Its limit is now 30 s plus the time that the body needs at 64 KiB/s, the least speed that a coordinator accepts.
- **Test.** `test_only_its_upload_excuses_a_slow_third_copy` in tests/data/test_overtaking.py.
- **Dropped on paper.** Letting the second copy through would save an upload. But one refusal, which any restart of a coordinator causes, would then open the gap of
  [busy-id-starves-purge.md](busy-id-starves-purge.md), in which a copy that was given up lands on a later write. Having no limit would widen that gap for small writes too.
- **Cost.** Such a write is still sent three times, and for a large one that gap lasts as long as the longer grace. A body that is slower still, and arrives only because its first minute is free, can still starve.

[An arbiter](given-up-write-lands-within-a-grace.md) has since replaced the marks and graces that this describes, and the tests of those.
