# One machine with little memory refused a job that the others could hold

- **Found by** a tester of jobs on unequal machines (a model).
- **Showed** as a 413 that said "the largest has 0.5G" beside three machines of 8G. With the small one dead, the job ran.
- **Cause.** A leaf learns its true need as it runs. Its node held that against its own box, and the driver took the refusal for the request's fault.
- **Fix.** The node reports the need as a number. The driver refuses the job only if no member has that much. Otherwise the task keeps the larger need,
  and goes to a holder that has the memory, or else to any such box, which fetches the partition.
- **The same mistake elsewhere.** During an upgrade, the limit came from the upgraded nodes alone, so a job got a 413 if the small machines went first.
  Every member now counts, and the job waits for a large one.
- **Test.** The `outgrow` orders and the last three tests of `tests/coordinator/test_changing_members.py`, and `tests/cluster/test_separate_boxes.py`.
- **Cost.** A task's failure has one more field on the line, which earlier releases ignore. Nothing stored changes. A small box wastes the time that it takes to learn each task's need.
- **Tried.** Raising the need of the whole stage is simpler, but one odd task would then move all the others to the few largest boxes.
  The first cluster test passed on 0.5.0: its boxes of 288M were below even the plan's estimate of 267 MiB, so no leaf ever started on them. It now has 400M, and its leaves need 536 MiB.
