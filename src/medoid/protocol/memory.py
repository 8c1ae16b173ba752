"""What a box's `--memory` allows, as both its nodes and the coordinators reckon it."""

import math

from medoid.errors import TooLarge
from medoid.tree.costs import USUAL_MEMORY

KEPT_SHARE = 0.1
"""The part in which tables may stay between tasks. The rest of them go to disk."""


class TooLargeForBox(TooLarge):
    """A node knows only its own box, so the driver looks for a larger one before it refuses the job."""

    def __init__(self, message: str = "", memory: int = 0) -> None:
        super().__init__(message)
        self.memory = memory
        """That the task needs."""


def fits(task: int, memory: int) -> bool:
    return task <= largest_task(memory)


def largest_task(memory: int) -> int:
    return int(memory * (1 - KEPT_SHARE))


def never_fits(stage: str, task: int, memory: int) -> TooLargeForBox:
    advice = "raise that, or use more partitions, fewer picks or shorter lists of IDs"
    if task <= USUAL_MEMORY:  # it is cut to that size, so a smaller request may need as much
        advice = f"raise that to {_needed(USUAL_MEMORY)}, which is enough for most jobs at any stage"
    elif stage in ("merge", "root"):  # these do not read a partition
        advice = "raise that, or ask for fewer picks, or give fewer points"
    return TooLargeForBox(
        f"a task of the stage {stage!r} needs --memory {_needed(task)} on its box, and the largest has "
        f"{memory / 2**30:.1f}G; {advice}",
        task,
    )


def _needed(task: int) -> str:
    return f"{math.ceil(10 * task / (1 - KEPT_SHARE) / 2**30) / 10:.1f}G"
