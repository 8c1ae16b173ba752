"""What a box's `--memory` allows, as both its nodes and the coordinators reckon it."""

import math

from medoid.errors import TooLarge

KEPT_SHARE = 0.1
"""The part in which tables may stay between tasks. The rest of them go to disk."""


def fits(task: int, memory: int) -> bool:
    return task <= memory * (1 - KEPT_SHARE)


def never_fits(stage: str, task: int, memory: int) -> TooLarge:
    needed = math.ceil(10 * task / (1 - KEPT_SHARE) / 2**30) / 10
    advice = "use more partitions, fewer picks or shorter lists of IDs"
    if stage in ("merge", "root"):  # these do not read a partition
        advice = "lower --merge-capacity or k"
    return TooLarge(
        f"a task of the stage {stage!r} needs --memory {needed:.1f}G on its box, and the largest has "
        f"{memory / 2**30:.1f}G; raise that, or {advice}"
    )
