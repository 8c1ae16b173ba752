"""The kind "select", whose stages are:

    [find ... find.end,] [avoid ... avoid.end,] [sample, weigh, first, challenge,] [trial,] [leaf,] [merge,]
    root, score ... scoring.end [, complete, rescore ... rescore.end]

With a target or groups, the stages up to root are those of `for_target` or `by_group`. `rescaling` may add
range ... range.end at the start, and [draw,] frame before the leaves. A least gain may add sift after the
root, and if that root has thinned the list, complete comes before the only scoring.
"""

from collections.abc import Iterator
from functools import partial
from types import ModuleType

from medoid.jobs import needs
from medoid.jobs.kind import Kind
from medoid.jobs.options import avoid, completing, rescaling
from medoid.jobs.regions import framing
from medoid.jobs.request import allotted_by, for_picking
from medoid.jobs.score import scoring
from medoid.jobs.score.estimates import is_plain
from medoid.jobs.select import common, route
from medoid.jobs.select.groups import by_group, census
from medoid.jobs.shares import eligible, lookup, rereading, strata
from medoid.jobs.sweep import sweep_of
from medoid.jobs.tasks import Inputs, Job, Output, Reports, Stage, Task

_SWEEPS = (scoring.AGAIN, census.AGAIN, *(each.SWEEP for each in (rescaling, lookup, avoid, scoring, census)))
_TASKS = {rereading.SIFT: rereading.sift, completing.NAME: scoring.complete}


def _next_stage(job: Job, reports: Reports) -> Stage | None:
    given = common.given_pulls(job)
    if not reports and is_plain(job.request):
        route.check_capacity(job)
    if given:
        if stage := lookup.next_stage(job, reports, round=0):
            return stage
        eligible.check_matched(job, lookup.found(reports).points)
    if job.request.avoid and (stage := avoid.next_stage(job, reports)):
        return stage
    if common.OUTPUT.stage not in reports:
        stage = _picker(job).next_stage(job, reports)
        return avoid.supplied(job, reports, stage) if job.request.avoid else stage
    if allotted_by(job.request):
        round, finalists = by_group.finalists(job, reports)
    else:
        round, finalists = route.round_of(job, reports), common.OUTPUT
    if not given and is_plain(job.request):
        eligible.check_matched(job, round.candidates)
    if job.request.avoid and not round.picks:
        raise avoid.nothing_left(job)
    if job.request.min_gain and (source := round.source(job)).is_sifted and rereading.SIFT not in reports:
        return source.stage(round.number)
    return scoring.next_stage(job, reports, round, (finalists, *given))


def _run_task(job: Job, stage_name: str, task: Task, inputs: Inputs) -> Output:
    inputs = strata.labelled(job.request, inputs)
    if stage_name in _TASKS:
        return _TASKS[stage_name](job, task, inputs)
    return (sweep_of(stage_name, _SWEEPS) or _picker(job)).run_task(job, stage_name, task, inputs)


def _picker(job: Job) -> ModuleType:
    """The module with `next_stage` and `run_task` up to the stage "root"."""
    return by_group if allotted_by(job.request) else route


def _sure_stages(job: Job) -> Iterator[Stage]:
    yield from filter(None, [*framing.stages(job), _picker(job).next_stage(job, {})])
    if is_plain(job.request):
        yield route.least_root(job, needs.sure_candidates(job))
    yield from needs.of_scoring(job)


KIND = Kind(
    partial(rescaling.next_stage, _next_stage),
    partial(rescaling.run_task, _run_task),
    resolve=for_picking,
    sure_stages=_sure_stages,
    checkpoints={each.OUTPUT.stage for each in (rescaling, lookup, avoid, common)},
    uses_frame=True,
    shows_paces=True,
)
