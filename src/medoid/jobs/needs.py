"""The memory that a job is sure to need, from its request and its partitions' sizes alone.

A stage whose size follows from an earlier one's counts is taken at the least that those counts can be.
"""

from collections.abc import Callable, Iterator
from functools import partial

from msgspec.structs import replace

from medoid.jobs import framing, lookup, plan, score
from medoid.jobs.estimates import is_plain
from medoid.jobs.select import route
from medoid.jobs.tasks import Job, Reports, Stage


def largest_sure_stage(job: Job) -> Stage:
    """Some task of the job will need as much as this stage's largest. Raises TooLarge past the limit."""
    stage = max(_sure_stages(job), key=lambda stage: max(task.memory for task in stage.tasks))
    plan.check_memory(stage)
    return stage


def _sure_stages(job: Job) -> Iterator[Stage]:
    if job.attachments.get("given") or "ids" in job.attachments:
        yield from _sweep(partial(lookup.next_stage, job, round=0))
    candidates = _sure_candidates(job)
    if job.kind == "select":
        yield from filter(None, [framing.next_stage(replace(job, kind="frame"), {})])
        yield from filter(None, [plan.picker_of(job).next_stage(job, {})])
        if is_plain(job.request):
            yield route.least_root(job, candidates)
    round = score.Round(candidates=candidates, picks=min(job.request.k, candidates))
    yield from _sweep(partial(score.next_stage, job, round=round, pulls=()))


def _sure_candidates(job: Job) -> int:
    if job.request.where or job.request.avoid or not is_plain(job.request):
        return 0
    return max(sum(job.rows) - sum(job.attachments.get(name, 0) for name in ("given", "exclude")), 0)


def _sweep(next_stage: Callable[[Reports], Stage | None]) -> Iterator[Stage]:
    """Up to its end, a sweep does not read its own reports."""
    reports: dict[str, list[bytes]] = {}
    while not any(name.endswith(".end") for name in reports) and (stage := next_stage(reports)):
        reports[stage.name] = []
        yield stage
