# One task that never called failed a whole Slurm step

- **Found by** a model testing `medoid run` and the chart.
- **Showed** as exit 3 after the whole timeout, 300 s by default, when one of four tasks died before it had called. By the code, one that was paused after its call held the command up as long.
- **Cause.** Both waits were for all tasks, and the invitation was withdrawn before the cluster started.
- **Fix.** Once most are there and no more come for a tenth of the timeout, the command begins. The invitation stays until all have called, so late tasks join. With half or more missing it still fails, since that is a wrong `--shared` or `--interface`.
- **Test.** `tests/operations/test_run.py`.
- **Cost.** A task that comes after the end waits for its timeout.
