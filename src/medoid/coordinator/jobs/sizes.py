"""A job's *size*, by which boxes order their work: the seconds of each core that it is known to need."""

import itertools
from collections.abc import Callable
from dataclasses import dataclass

from medoid.jobs.load import load_of
from medoid.jobs.tasks import Job

_PRODUCTS_A_SECOND = 3e11  # of a fast core at its peak
_READING = 300  # products that take as long as reading a number does
_STAGE_COUNTS = 16  # times, at most. So a job's hops and sums do not wait for other jobs' long tasks
_ALIKE = 2  # times
_TINY = 0.5  # seconds
_LOW_COUNTS = 8  # times


@dataclass(eq=False)
class Size:
    team: str
    least_cpu_seconds: float
    priority: int
    share: float
    seconds: float = 0.0


class Sizes:
    """Of the jobs that one coordinator drives."""

    def __init__(self, share_of: Callable[[str], float] = lambda team: 1) -> None:
        self._share_of = share_of
        self._by_team: dict[str, list[Size]] = {}

    def enter(self, team: str, job: Job, priority: int = 0) -> Size:
        """A filter may leave hardly any work, so such a job is judged only by what it has done."""
        products = load_of(job).products + _READING * sum(job.rows) * job.schema.dim * bool(job.request.k)
        least = 0 if job.request.where else products / _PRODUCTS_A_SECOND
        size = Size(team, least, priority, self._share_of(team))
        self._by_team.setdefault(team, []).append(size)
        return size

    def leave(self, size: Size) -> None:
        self._by_team[size.team].remove(size)
        if not self._by_team[size.team]:
            del self._by_team[size.team]

    def of_stage(self, size: Size, box_seconds: float, cpu_seconds: float, cores: int) -> float:
        """The stage needs so long of a box, and the job has used so much CPU time.

        The team's jobs that are to go before it count too, so a flood sinks below other teams' jobs. Those
        are the earlier ones that are not far larger, and all of a higher priority.
        """
        size.seconds = max(size.least_cpu_seconds / cores, cpu_seconds / cores + box_seconds)
        earlier = itertools.takewhile(lambda each: each is not size, team := self._by_team[size.team])
        alike = (
            e.seconds for e in earlier if e.priority == size.priority and e.seconds <= _ALIKE * size.seconds
        )
        # Boxes give all tiny jobs the same part of a core, so a flood of those must sink by its number.
        crowd = sum(e.priority == size.priority and e.seconds < _TINY for e in team if e is not size)
        urgent = (_ALIKE * each.seconds for each in team if each.priority > size.priority)
        own = size.seconds * (_LOW_COUNTS if size.priority < 0 else 1)
        queue = own + (sum(alike) + _TINY * crowd) / size.share + sum(urgent)
        return queue * min(_STAGE_COUNTS * box_seconds / size.seconds, 1) if size.seconds else 0
