"""When a running task is late enough to be started on a second node."""

import statistics
from collections.abc import Iterator, Sequence

from medoid.coordinator.jobs.state import Attempt, Slot, StageRun


def late_slots(running: Sequence[Slot], now: float) -> Iterator[Slot]:
    """Longest-running first, while there is room for backups. Those that the caller starts take room."""
    backups = sum(len(slot.attempts) - 1 for slot in running)
    usual = {stage: _usual_duration(stage) for stage in {slot.stage for slot in running}}
    for slot in sorted(running, key=_age):
        tasks, attempts, last = len(slot.stage.slots), len(slot.attempts), slot.attempts[-1]
        if backups >= max(2, tasks // 10):
            return
        if now - last.started >= attempts * _late_after(last, tasks, usual[slot.stage]):
            yield slot
            backups += len(slot.attempts) - attempts


def _age(slot: Slot) -> tuple[float, float, int]:
    return slot.attempts[-1].started, slot.stage.started, slot.task.index


def _usual_duration(stage: StageRun) -> float | None:
    """How long the stage's tasks take, once half of them have shown it."""
    return statistics.median(stage.durations) if 2 * len(stage.durations) >= len(stage.slots) else None


def _late_after(attempt: Attempt, tasks: int, usual: float | None) -> float:
    if usual is not None:
        return 1 + 2 * usual
    # Only the plan's estimate to go by. If many tasks overrun it, it is wrong: backups would slow them all.
    estimate = max(attempt.box_seconds, attempt.task.seconds / attempt.threads)
    return (3 + 4 * estimate) * (1 if tasks <= 4 else 10)
