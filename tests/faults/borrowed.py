"""`python -m tests.faults.borrowed SWITCH ARGUMENTS...` is `tests.faults.wide`, for borrowed machines.

Fetching rows seems to cost nothing, so small jobs use compute-only nodes too. Copies are made again, and
compute-only nodes forgotten, after seconds in place of a minute.
"""

import contextlib
from unittest import mock

from tests.faults import late, wide

GIVEN_UP_AFTER = 8
THRESHOLDS = {
    **{f"coordinator.jobs.offloading.{name}": 0 for name in ("LEAST_GAIN", "_FETCH", "_SERVE", "_CALLS")},
    "coordinator.upkeep.absences.GIVE_UP_AFTER": GIVEN_UP_AFTER,
    "coordinator.compute_nodes.FORGOTTEN_AFTER": GIVEN_UP_AFTER,
}

if __name__ == "__main__":
    with wide.lowered(), contextlib.ExitStack() as stack:
        for name, value in THRESHOLDS.items():
            stack.enter_context(mock.patch(f"medoid.{name}", value))
        late.main()
