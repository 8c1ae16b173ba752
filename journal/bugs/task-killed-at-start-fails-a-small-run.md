# A task that died while a small run started failed the run

- **Found by** a tester of Slurm (a model).
- **Showed** as exit 3 in a step of three machines.
- **Cause.** The spare labels were dealt once, before the nodes had joined.
- **Fix.** The first task adds a label whenever too few machines are left.
- **Test.** `test_the_first_task_stands_in_for_one_that_dies_before_its_nodes_have_joined` in `tests/operations/test_run.py`.
- **Cost.** None.
