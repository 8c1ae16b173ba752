# A result that outlived its rows named a purged group

- **Found by** a tester of purges and backups (a model).
- **Showed** as a person's name in `group_parameters`, after a drop and the purge of all her rows.
- **Cause.** With `auto` the job writes groups' values there. The purge looked only for shares of groups, which a column of over 2,048 values lacks.
- **Fix.** Parameters count as groups. They are also searched for IDs, if the job was divided by a column of those.
- **Test.** `tests/data/test_purge_lineage.py`: `test_a_result_that_outlived_its_rows_loses_the_groups_that_only_its_parameters_name`.
- **Cost.** Such a result also loses parameters that its user gave. So does the job's request.
