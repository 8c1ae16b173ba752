# After a machine was added to 16 or more, selects ended with a KeyError

- **Found by** a tester of jobs on 16 separate machines (a model).
- **Showed** with no fault at all: three of three selects failed on a healthy cluster of 18.
- **Cause.** The new machine had copies, but was no partition's first choice. Its first task of the stage was then one that overtook another,
  as in [returning-machine-crashes-job](returning-machine-crashes-job.md).
- **Fix** and **cost** are the same as there.
- **Test.** The `join` orders of `tests/coordinator/test_changing_members.py` make a new machine the last holder of a third of the partitions.
  `tests/cluster/test_separate_boxes.py` adds a 17th machine.
- **Tried.** Nothing that failed.
