# Three ways still read saved verdicts for rows that were not judged (closed)

- **Found by** a tester (a model), by reading, and then on a simulated cluster.
- **An earlier snapshot.** Its rows that were replaced or deleted before the saving job ran were not counted, if those writes were in files of their own. A snapshot is located without later files.
  The first test passed because its few rows shared one file. The count now reads the later files too, and takes them before it chooses the epoch, so that a merge in between cannot hide a write.
- **Any filter on a saved `select`** passed in `--given-where` and `--avoid`. With `not kept` or `similarity > 0.9`, new rows were silently left out. Now only a filter that asks for `kept` to be true is spared.
- **A finished job's columns.** `jobs result --columns kept`, and a report's named columns, were not checked, so a replaced row showed its old verdict. They now are, unless the job had `--allow-unjudged`.
- **Tests.** `tests/cluster/test_unjudged.py`.
