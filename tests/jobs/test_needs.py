import pytest
from msgspec.structs import replace

from medoid.errors import TooLarge
from medoid.jobs import local
from medoid.jobs.plan import largest_sure_stage
from medoid.jobs.request import Request
from medoid.jobs.tasks import Job
from medoid.rows.schema import Schema
from tests.support.snapshot import Snapshot

LISTS = {"given": range(0, 900, 3), "exclude": range(1, 2000, 2)}


def memory(stage):
    return max(task.memory for task in stage.tasks)


@pytest.mark.parametrize("lists", [{}, LISTS], ids=["", "lists"])
@pytest.mark.parametrize(
    "request_",
    [
        {},
        {"k": 5000},
        {"where": "row < 30"},
        {"merge_capacity": 1000},
        {"merge_capacity": 1000, "routing": "hash"},
        {"merge_capacity": 1000, "where": "row < 30"},
        {"min_gain": 3.0},
        {"candidates": "row < 30"},
        {"represent": "row < 30"},
        {"balance": "label"},
    ],
    ids=str,
)
def test_no_job_needs_less_than_was_foreseen(request_, lists):
    data, stages = Snapshot(3000, 4), []
    job = data.job("select", **{"k": 50, **request_})
    data.run(job, on_stage=stages.append, **lists)
    data.run(data.job("frame"), on_stage=stages.append)  # a cluster makes it whether or not a task needs it
    foreseen = largest_sure_stage(replace(job, attachments={name: len(rows) for name, rows in lists.items()}))
    assert memory(foreseen) <= max(memory(stage) for stage in stages if stage.name == foreseen.name)
    if not lists and request_.keys() <= {"k"}:  # no count is in doubt
        assert memory(foreseen) == max(map(memory, stages))


def test_a_stage_past_the_limit_refuses_the_job_before_any_row_is_read():
    job = Job(kind="select", request=Request(k=10), schema=Schema(dim=768), rows=(5_000_000,))
    with pytest.raises(TooLarge, match=r"'sample' would need [\d.]+ GiB"):
        local.run(job, lambda _: pytest.fail("a row was read"))
