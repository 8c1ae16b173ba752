"""When a running task is late enough to be started on a second node."""

from collections.abc import Iterator, Sequence

from medoid.coordinator.jobs.state import Slot, StageRun


def may_be_late(stage: StageRun, now: float) -> bool:
    """A quick look, which spares one at each task."""
    if not stage.wanted:
        return False
    return stage.usual_duration() is not None or now - stage.started >= _by_estimate(0, len(stage.slots))


def late_slots(running: Sequence[Slot], now: float) -> Iterator[Slot]:
    """The slowest first, while there is room for extra attempts. Those that the caller starts take room."""
    limits = {stage: _limit(stage) for stage in {slot.stage for slot in running}}
    late = [slot for slot in running if _is_late(slot, limits[slot.stage], now)]
    extra = sum(len(slot.attempts) - 1 for slot in running) if late else 0
    for slot in sorted(late, key=lambda slot: slot.attempts[-1].started):
        if extra >= max(2, len(slot.stage.slots) // 10):
            return
        attempts = len(slot.attempts)
        yield slot
        extra += len(slot.attempts) - attempts


def _limit(stage: StageRun) -> float | None:
    """Of a task's usual time, only its own work counts twice."""
    usual = stage.usual_duration()
    return None if usual is None else 1 + 2 * usual - min(stage.usual_wait(), usual)


def _is_late(slot: Slot, limit: float | None, now: float) -> bool:
    last = slot.attempts[-1]
    estimate = max(last.box_seconds, last.task.seconds / last.threads)
    limit = _by_estimate(estimate, len(slot.stage.slots)) if limit is None else limit
    return now - last.started >= len(slot.attempts) * limit


def _by_estimate(seconds: float, tasks: int) -> float:
    """If many tasks overrun the plan's estimate, it is wrong, and extra attempts would slow them all."""
    return (3 + 4 * seconds) * (1 if tasks <= 4 else 10)
