# One hung disk stopped all repair

**Found by** a tester (a model).

**How it showed.** One of eight machines hung in its syncs, and still answered pings. Another came back empty, and its files stayed short of a copy for minutes. On a very busy box the case passed even without the fix, so a pass there proves little.

**Cause.** A wave of repair waited for every copy, for up to 18 minutes each. Surveys and the deletion of files waited for the wave, and the floor for its stamp. An exception in one step of the round also skipped the later steps.

**Fix.** A wave waits 10 s for a copy, plus the time that it would rest for that size anyway. A later copy goes on by itself, and its node is asked for nothing else until it ends. The copy counts only once a later wave has had it verified under a new stamp. A node whose late copy ends well gets twice the time next, so a slow disk still fills. A purge treats a late copy of a suspect file as one that its node cannot delete yet.

The steps of a round, and the purges, now each run whatever the others raise. The catalog notes since when a duty has failed, and `status` names it after two minutes.

**Designs that were dropped.** Cancelling a late copy would starve a slow disk. Letting it commit by itself would need its stamp, which holds the floor and so every purge.

**Test.** tests/data/test_duties.py.

**Cost, and what is left.** A file may be copied twice, first to a spare and then home. Failures that a duty logs and passes over, such as one purge's, do not count as a failing duty. A new steward does not know of the late copies, so a purge may end before one lands; it is then deleted as garbage. Nodes should list their unfinished writes in the inventory instead.
