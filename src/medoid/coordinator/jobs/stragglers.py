"""When a running task is late enough to be started on a second node."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence

from medoid.coordinator.jobs.state import Attempt, Slot, StageRun

_BEHIND = 1.15  # times the stage's median
WORTH_HELPING = 0.25  # seconds; a shorter task is over before help could arrive
_BY_CHANCE = 0.01


def may_be_late(stage: StageRun, now: float) -> bool:
    """A quick look, which spares one at each task."""
    if not stage.wanted:
        return False
    return stage.usual_duration() is not None or now - stage.started >= _by_estimate(0, len(stage.slots))


def late_slots(running: Sequence[Slot], slow: Mapping[str, float], now: float) -> Iterator[tuple[Slot, bool]]:
    """The slowest first, while there is room for backups. Those that the caller starts take room.

    Each comes with whether it is only a little late. `slow` has the paces of boxes that are known to be.
    """
    by_stage = defaultdict[StageRun, list[Slot]](list)
    for slot in running:
        by_stage[slot.stage].append(slot)
    late = [each for stage, slots in by_stage.items() for each in _late(stage, slots, slow, now)]
    backups = sum(len(slot.attempts) - 1 for slot in running) if late else 0
    for slot, a_little in sorted(late, key=lambda each: _urgency(each[0], slow)):
        if backups >= max(2, len(slot.stage.slots) // 10):
            return
        attempts = len(slot.attempts)
        yield slot, a_little
        backups += len(slot.attempts) - attempts


def _urgency(slot: Slot, slow: Mapping[str, float]) -> tuple[float, float, float, int]:
    last = slot.attempts[-1]
    return last.started, -slow.get(last.node.box, 1), slot.stage.started, slot.task.index


def _late(
    stage: StageRun, running: list[Slot], slow: Mapping[str, float], now: float
) -> Iterator[tuple[Slot, bool]]:
    if not may_be_late(stage, now):
        return
    tasks, usual = len(stage.slots), stage.usual_duration()
    is_long = usual is not None and usual >= WORTH_HELPING
    if usual and is_long and now - stage.started >= _BEHIND * usual:
        stage.behind |= _boxes_behind(stage, running)
    for slot in running:
        last = slot.attempts[-1]
        box, ran = last.node.box, now - last.started
        limit = _by_estimate(_estimate(last), tasks) if usual is None else 1 + 2 * usual
        if ran >= len(slot.attempts) * limit:
            yield slot, False
        elif usual and is_long and len(slot.attempts) == 1 and not slot.moved:
            limit = usual if box in slow else _BEHIND * usual if box in stage.behind else limit
            if ran >= limit:
                yield slot, True


def _boxes_behind(stage: StageRun, running: list[Slot]) -> set[str]:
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
