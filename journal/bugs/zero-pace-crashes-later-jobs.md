# One filtered job made a coordinator's large jobs crash

- **Found by** a tester of jobs on many machines (a model).
- **Showed** as "internal error: ZeroDivisionError" for every large `select` of every team, with no fault, until the coordinator restarted.
- **Cause.** A filter had left one machine next to nothing to do. Its pace was remembered as 0.00, and the placement of later jobs divides by that.
- **Fix.** Placement takes no box for more than four times as fast as the usual one. That also covers the records of jobs that 0.5.0 accepted.
- **Test.** `test_a_box_that_once_had_nothing_to_do_gets_tasks_like_a_fast_one`.
- **Cost.** None.
