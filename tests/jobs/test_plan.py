from dataclasses import replace

import msgspec
import pytest

from medoid.errors import BadRequest, Error, TooLarge
from medoid.jobs import local, plan
from medoid.jobs.kinds import resolve
from medoid.jobs.request import Request
from medoid.jobs.select.leaves import LeafReport
from medoid.jobs.sweep import FAN_IN
from medoid.jobs.tasks import Job
from medoid.rows.schema import Schema
from tests.support.snapshot import Snapshot


def job_of(kind, rows, dim=64, **request):
    schema = Schema(dim=dim)
    return Job(kind=kind, request=resolve(Request(**request), kind, schema), schema=schema, rows=rows)


@pytest.mark.parametrize("partitions", [1, FAN_IN, FAN_IN + 1, FAN_IN**2, FAN_IN**2 + 1, 10_000])
def test_every_reply_is_pulled_once_and_no_task_pulls_many(partitions):
    job, reports, previous = job_of("describe", (5,) * partitions), {}, None
    while stage := plan.next_stage(job, reports):
        assert [task.index for task in stage.tasks] == list(range(len(stage.tasks)))
        if previous:
            pulls = [pull for task in stage.tasks for pull in task.pulls]
            assert all(pull.stage == previous.name and len(range(*pull.tasks)) <= FAN_IN for pull in pulls)
            assert [i for pull in pulls for i in range(*pull.tasks)] == list(range(len(previous.tasks)))
        reports[stage.name], previous = [b""] * len(stage.tasks), stage
    assert len(previous.tasks) == 1


@pytest.mark.parametrize(
    ("spoil", "message"),
    [
        (lambda replies: replies[1:], "partition 0 was scanned 0 times"),
        (lambda replies: [*replies, replies[2]], "partition 2 was scanned 2 times"),
    ],
)
@pytest.mark.parametrize(("partitions", "stage"), [(5, "score.end"), (40, "score.1"), (5, "find.end")])
def test_a_missing_or_repeated_partition_gives_no_answer(spoil, message, partitions, stage, monkeypatch):
    data, run_task = Snapshot(20, partitions), plan.run_task

    def run_spoiled(job, stage_name, task, inputs):
        if stage_name == stage and task.index == 0:
            inputs = replace(inputs, pulled={**inputs.pulled, "replies": [spoil(inputs.tables("replies"))]})
        return run_task(job, stage_name, task, inputs)

    monkeypatch.setattr(plan, "run_task", run_spoiled)
    with pytest.raises(Error, match=message):
        data.run(data.job("select", k=3), given=[0])


def test_a_share_that_changes_before_it_is_scored_gives_no_answer():
    data, stages = Snapshot(200, 5), []

    def share(partition):
        return data.share(partition)[1 if stages[-1].name == "score" and partition == 3 else 0 :]

    with pytest.raises(Error, match=r"partition 3 had \d+ rows where the snapshot lists"):
        local.run(data.job("select", k=3), share, on_stage=stages.append)


def test_a_plan_that_cannot_fit_is_refused_with_the_memory_it_needs():
    with pytest.raises(TooLarge, match=r"would need [\d.]+ GiB of memory, and the limit is 16 GiB"):
        plan.next_stage(job_of("select", (50_000_000,), dim=768, k=10), {})


def test_the_largest_planned_job_fits():
    job = job_of("select", (200_000,) * 10_000, dim=768, k=50_000)
    assert plan.next_stage(job, {}).name == "trial"
    report = LeafReport(0, 200_000, 200_000, False, picks=1250, bits=4)
    assert len(plan.next_stage(job, {"trial": [msgspec.msgpack.encode(report)]}).tasks) == 10_000


def test_a_score_job_needs_its_list():
    with pytest.raises(BadRequest, match="needs a list of IDs"):
        plan.next_stage(job_of("score", (5,)), {})


def test_the_plan_is_the_same_for_any_thread_count():
    data, plans = Snapshot(2000, 40), set()
    for threads in 1, 3:
        stages = []
        data.run(data.job("select", k=10, merge_capacity=500), threads, stages.append, given=[1])
        plans.add(msgspec.msgpack.encode(stages))
    assert len(plans) == 1
