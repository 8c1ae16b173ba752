# A refresh inherited the wrong given points

- **Found by** a model that read how options are inherited.
- **Showed** in two ways. A row that no longer passed `--given-where` was still given. And adding `--given-where` dropped the earlier job's `--given`.
- **Cause.** A job has one list for both options, and the refresh took it, or left it, as if it knew what was in it.
- **Fix.** A list that holds a filter's rows is never inherited, so one of the two options must be given again, as with a file. Any other list is.
- **Test.** `tests/cluster/test_refresh.py`, `test_given_points_are_neither_stale_nor_dropped`.
- **Cost.** That option must be typed again. Such a refresh runs cold anyway.
