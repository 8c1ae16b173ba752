# Long names of groups took 4,096 times their length

- **Found by** a tester of limits (a model).
- **How it showed.** `select --balance` on 20 rows, whose groups were named by texts of 1 MB, took a node to 4.1 GB under `--memory 1G`. A reader's token was enough.
- **Cause.** The estimate of a random subset's value cycles through its sample until it has 4,096 probes, and it copied each probe's group with it.
- **Fix.** Each row's objective is looked up once, and only those numbers are repeated. The other places that give many rows their group's name go through `Inputs.repeat`. A share's column of groups is [set aside](../sizes.md) as its IDs are.
- **Test.** `tests/node/test_long_texts.py`: `test_a_few_rows_need_little_however_long_their_groups_names_are`, and each kind of job with long texts.
- **Cost.** Fewer tasks run at once on long names. A job whose names no machine can hold twice is refused, with the size that it needs.
