"""`python -m tests.faults.wide SWITCH ARGUMENTS...` is `tests.faults.late`, as if the cluster were large.

A coordinator starts twins, sets boxes aside, relieves slow ones, relays outputs and uses the high lanes only
among many boxes or for large tasks. A node spills outputs, and fetches a table in pieces, only if they are
large. No fault run is that large, so this lowers the thresholds. None may change a result.
"""

import contextlib
from unittest import mock

from tests.faults import late

THRESHOLDS = {
    "coordinator.data.writes.tail._FEW_TABLETS": 1,
    "coordinator.jobs.placement._MANY_BOXES": 4,
    "coordinator.jobs.placement.LEAST_GAIN": 0,
    "protocol.grid.WIDE": 4,
    "coordinator.jobs.bundling._BRIEF": 0.2,
    "coordinator.jobs.hops.FAN_IN": 4,
    "coordinator.jobs.state._TELLING": 1e-4,
    "coordinator.jobs.driver._TWIN_FROM": 0,
    "coordinator.jobs.driver._RELAY_FROM": 4,
    "coordinator.jobs.sizes._PRODUCTS_A_SECOND": 1e6,
    "coordinator.jobs.sizes._STAGE_COUNTS": 1_000,
    "node.box.turns._BURST": 0.5,
    "node.tasks.broadcast._LEAST_PIECE": 4096,
    "jobs.bundles._STREAMED_FROM": 0,
    "node.tasks.gathered._LEAST": 1,
    "node.tasks.cache._FOR_BUCKETS": 0.001,
}


@contextlib.contextmanager
def lowered():
    with contextlib.ExitStack() as stack:
        for name, value in THRESHOLDS.items():
            stack.enter_context(mock.patch(f"medoid.{name}", value))
        yield


if __name__ == "__main__":
    with lowered():
        late.main()
