# `medoid top` showed figures that nobody had told it

- **Found by** a model testing `top` under faults. The first case showed on a cluster, and the others in the code.
- **Showed.** A paused coordinator, or one of 0.6.0, had 0 jobs and 0 tasks. A job that 0.6.0 drove had run for 0 s, and waited for "a coordinator". A dead coordinator whose address another had got was missing, and the other was listed twice. Of two containers of a machine with a disk at the same path, the last hid the other, also from the alert on full disks.
- **Cause.** Defaults stood in for missing answers, and an address or a path was taken for an identity.
- **Fix.** Figures that were not told are null. The catalog says who drives a job, and an answer counts only under the expected name. A path has its fullest disk.
- **Test.** `tests/operations/test_top.py`.
