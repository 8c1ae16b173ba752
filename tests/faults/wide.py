"""`python -m tests.faults.wide SWITCH ARGUMENTS...` is `tests.faults.late`, as if the cluster were large.

A coordinator starts twins, sets boxes aside and has neighbours pull only among many boxes and for large
tasks. No fault run is that large, so this lowers the thresholds. None of them may change a result.
"""

from unittest import mock

from tests.faults import late

THRESHOLDS = {
    "coordinator.jobs.placement.MANY_BOXES": 4,
    "coordinator.jobs.driver.MANY_BOXES": 4,
    "coordinator.jobs.driver._TWIN_FROM": 0,
    "coordinator.jobs.driver._RELAY_FROM": 4,
    "coordinator.jobs.execution._HELPED_THREADS": 1,
    "coordinator.jobs.execution._HELPED_MEMORY": 0,
    "node.tasks.inbox._HELPED_FROM": 2,
}

if __name__ == "__main__":
    for name, value in THRESHOLDS.items():
        mock.patch(f"medoid.{name}", value).start()
    late.main()
