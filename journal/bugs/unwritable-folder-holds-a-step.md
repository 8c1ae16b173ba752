# A read-only shared folder held a Slurm step for five minutes

- **Found by** a model testing `medoid run` and the chart.
- **Showed** with `--shared=/usr`: the first task said why and ended, and the others waited on.
- **Cause.** The first task can tell the others nothing without that folder.
- **Fix.** Each task checks the folder itself. An unwritable scratch folder now names its machine and `--scratch`.
- **Test.** `tests/operations/test_run.py`.
- **Cost.** If the first task alone fails before the meeting, as with a wrong `--interface`, the others still wait for their timeout.
