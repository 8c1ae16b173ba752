# Files with no copy used up every round of repair

- **Found by** a model testing storage (`lost-files-starve-repair`).
- **Showed** as another collection's segments staying on one copy.
- **Cause.** Files with the fewest copies came first, and a wave rested for their size though nothing was moved.
- **Fix.** Nothing is planned for a file that no node shows. A copy that has just failed comes last.
- **Test.** `tests/data/test_drains.py`.
- **Cost.** None.
