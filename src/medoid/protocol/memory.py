"""What a box's `--memory` allows, as both its nodes and the coordinators reckon it."""

import math

from medoid.errors import TooLarge
from medoid.tree.costs import USUAL_MEMORY

KEPT_SHARE = 0.1
"""The part in which tables may stay between tasks. The rest of them go to disk."""


def fits(task: int, memory: int) -> bool:
    return task <= memory * (1 - KEPT_SHARE)


def never_fits(stage: str, task: int, memory: int) -> TooLarge:
    advice = "raise that, or use more partitions, fewer picks or shorter lists of IDs"
    if task <= USUAL_MEMORY:  # it is cut to that size, so a smaller request may need as much
        advice = f"raise that to {_needed(USUAL_MEMORY)}, which is enough for most jobs at any stage"
    elif stage in ("merge", "root"):  # these do not read a partition
        advice = "raise that, or ask for fewer picks, or give fewer points"
    return TooLarge(
        f"a task of the stage {stage!r} needs --memory {_needed(task)} on its box, and the largest has "
        f"{memory / 2**30:.1f}G; {advice}"
    )


def _needed(task: int) -> str:
    return f"{math.ceil(10 * task / (1 - KEPT_SHARE) / 2**30) / 10:.1f}G"
