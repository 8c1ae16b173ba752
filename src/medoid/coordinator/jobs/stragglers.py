"""When a running task is late enough to be started on a second node."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence

from medoid.coordinator.jobs.state import Attempt, Slot, StageRun

_BEHIND = 1.2  # times the stage's median
_WORTH_HELPING = 0.25  # seconds; a shorter task is over before help could arrive
_BY_CHANCE = 0.01


def late_slots(running: Sequence[Slot], now: float) -> Iterator[Slot]:
    """Longest-running first, while there is room for backups. Those that the caller starts take room."""
    by_stage = defaultdict[StageRun, list[Slot]](list)
    for slot in running:
        by_stage[slot.stage].append(slot)
    late = [slot for stage, slots in by_stage.items() for slot in _late(stage, slots, now)]
    backups = sum(len(slot.attempts) - 1 for slot in running) if late else 0
    for slot in sorted(late, key=_age):
        if backups >= max(2, len(slot.stage.slots) // 10):
            return
        attempts = len(slot.attempts)
        yield slot
        backups += len(slot.attempts) - attempts


def _age(slot: Slot) -> tuple[float, float, int]:
    return slot.attempts[-1].started, slot.stage.started, slot.task.index


def _late(stage: StageRun, running: list[Slot], now: float) -> Iterator[Slot]:
    tasks, usual = len(stage.slots), stage.usual_duration()
    if usual is None and now - stage.started < _by_estimate(0, tasks):
        return
    slow = _slow_boxes(stage, running) if usual and usual >= _WORTH_HELPING else set()
    for slot in running:
        last = slot.attempts[-1]
        if usual is None:
            limit = _by_estimate(_estimate(last), tasks)
        elif last.node.box in slow and len(slot.attempts) == 1:
            limit = _BEHIND * usual
        else:
            limit = 1 + 2 * usual
        if now - last.started >= len(slot.attempts) * limit:
            yield slot


def _slow_boxes(stage: StageRun, running: list[Slot]) -> set[str]:
    """Those with more tasks unfinished than chance would leave on any box."""
    unfinished = Counter(slot.attempts[0].node.box for slot in running)
    share, given = stage.wanted / len(stage.slots), stage.placement.given
    return {
        box
        for box, count in unfinished.items()
        if count <= given[box] <= 1_000
        and math.comb(given[box], count) * share**count * len(given) < _BY_CHANCE
    }


def _estimate(attempt: Attempt) -> float:
    return max(attempt.box_seconds, attempt.task.seconds / attempt.threads)


def _by_estimate(seconds: float, tasks: int) -> float:
    """If many tasks overrun the plan's estimate, it is wrong, and backups would slow them all."""
    return (3 + 4 * seconds) * (1 if tasks <= 4 else 10)
