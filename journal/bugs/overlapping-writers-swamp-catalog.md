# Writers that share IDs swamped the catalog

- **Found by** a tester of the fixes to commits (a model), on an overloaded box. It came with the fix of [late-write-undoes-other-writes.md](late-write-undoes-other-writes.md), and was never released.
- **Showed** with 128 threads whose small inserts share some IDs: most failed, and a writer to another collection waited too.
- **Cause.** An overtaken write left its group, wrote a batch of its own, and tried to commit that, only to learn again that it was overtaken. It did so for each of three copies, and the third was then committed alone.
- **Fix.** The group says what stood in each write's way. An overtaken one is refused at once, and prompt third copies share a batch and a commit, under the earliest of their deadlines.
- **Test.** `test_overtaken_writes_that_come_together_still_share_their_batches` in tests/data/test_overtaking.py counts the batches.
- **What remains.** Such a write is still sent three times ([slow-write-never-lands.md](slow-write-never-lands.md) says why), and each refusal is noted in a transaction of its own. Writes of the very same IDs in one group still go alone.
- **Measured.** One run each, on a shared box whose load fell by about two thirds in between, so they prove little. Before, 125 of 128 inserts failed. After, none of 155 did, and the longest waited 17 s.

[An arbiter](given-up-write-lands-within-a-grace.md) has since replaced the marks and graces that this describes, and the tests of those.
