"""The memory that a job is sure to need, from its request and its partitions' sizes alone.

A stage whose size follows from an earlier one's counts is taken at the least that those counts can be.
"""

from collections.abc import Callable, Iterator
from functools import partial

from medoid.jobs.score import scoring
from medoid.jobs.score.estimates import is_plain
from medoid.jobs.shares import lookup
from medoid.jobs.tasks import Job, Reports, Stage


def of_scoring(job: Job) -> Iterator[Stage]:
    """Finding the listed rows, and scoring."""
    if job.attachments.get("given") or "ids" in job.attachments:
        yield from _sweep(partial(lookup.next_stage, job, round=0))
    candidates = sure_candidates(job)
    round = scoring.Round(candidates=candidates, picks=min(job.request.k, candidates))
    yield from _sweep(partial(scoring.next_stage, job, round=round, pulls=()))


def sure_candidates(job: Job) -> int:
    if job.request.where or job.request.avoid or not is_plain(job.request):
        return 0
    return max(sum(job.rows) - sum(job.attachments.get(name, 0) for name in ("given", "exclude")), 0)


def _sweep(next_stage: Callable[[Reports], Stage | None]) -> Iterator[Stage]:
    """Up to its end, a sweep does not read its own reports."""
    reports: dict[str, list[bytes]] = {}
    while not any(name.endswith(".end") for name in reports) and (stage := next_stage(reports)):
        reports[stage.name] = []
        yield stage
