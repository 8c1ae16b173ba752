# Tasks that state no time failed their job

**Found by** the fault test on racks, once it could start again. Three selects ended with `internal error: ZeroDivisionError`.

**Cause.** To decide which tasks move to idle machines, the driver divides by the usual task's seconds, and some stages state none. With the defaults such a stage is usually too short to get that far. The fault runs lower that bar to nothing.

**Fix.** The usual task takes at least a nanosecond. **Test:** `test_tasks_that_state_no_time_stay_with_their_holders`. It costs nothing.
