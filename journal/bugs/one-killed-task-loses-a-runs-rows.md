# One killed task of `medoid run` took all copies of a file

- **Found by** a tester of Slurm (a model).
- **Showed** as exit 3 after 120 s, with two tasks on one machine and the second killed.
- **Cause.** Every task of the first machine ran nodes under that machine's spare labels, so one task could hold three copies.
- **Fix.** Only the first task, with which the run ends anyway, has spare labels.
- **Test.** `test_no_task_but_the_first_can_hold_two_copies_of_a_file` in `tests/operations/test_run.py`.
- **Cost.** On one machine, the first task holds two of each file's three copies.
