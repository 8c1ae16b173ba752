# The test that files level off failed on a slow machine

- **Found by** a model running `tests/data/test_growth.py` on two crowded cores, where it failed twice in four runs. It has no script.
- **Showed** as one file too few: the frame of the snapshot `v2`.
- **Cause.** The test's. A frame that is not the last used goes after a minute, and the test could take that long before it deleted the later snapshots.
- **Fix.** If the frame has gone, the test checks that a minute has passed, and only then asks for `v2` again, which makes it anew. Its counts and deadlines are the same.
- **Tried.** Always asking again. A model that reviewed it saw that this would hide a frame that was wrongly dropped.
- **Cost.** None.
