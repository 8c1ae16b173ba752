# Hops with different tasks could have the same name

- **Found by** a reader of the driver's code (a model). It was shown on the driver alone, and never on a cluster.
- **Showed** as two runs with the same holders whose stage `score.2` had one name and added up different outputs.
- **Cause.** A node keeps an output under its stage's name. A hop's name covered where its source's outputs lay, but not their size, which sets how many
  a task adds up and how the buckets are cut. A coordinator that adopted a job and was told other sizes could have been served the first one's hops.
- **Fix.** The name covers the size too. The rest of what shapes a hop is in the job's digest.
- **Test.** `tests/coordinator/test_hops.py` checks that hops of one name have the same tasks.
- **Cost.** An adopted job whose sizes differ runs its hops again.
- **Tried.** Nothing that failed.
