"""A job that keeps storing parts of its answer is not stuck, however long that takes."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from medoid.api.jobs import JobInfo
from medoid.coordinator.jobs import run
from medoid.coordinator.jobs.driver import STUCK_SECONDS
from medoid.coordinator.jobs.execution import Execution, Work
from medoid.errors import Unavailable
from medoid.jobs.request import Request
from medoid.jobs.tasks import Job
from medoid.rows.schema import Schema


@pytest.mark.parametrize(("parts", "is_stuck"), [([1, 2, 3], False), ([2, 2, 3], True)])
async def test_a_trouble_after_more_parts_is_a_new_one(monkeypatch, parts, is_stuck):
    clock, parts = SimpleNamespace(now=0, monotonic=lambda: clock.now, time=lambda: 0), list(parts)
    monkeypatch.setattr(run, "time", clock)
    monkeypatch.setattr(run.Run, "_run", mock.AsyncMock())
    monkeypatch.setattr(run, "adopting", mock.Mock(under_this_algorithm=lambda record: record))
    job = Job(kind="select", request=Request(k=1), schema=Schema(dim=2), rows=(1,))
    names = dict.fromkeys(("job", "kind", "team", "collection", "snapshot"), "")
    info = JobInfo(request=job.request, state="running", submitted=0, seconds=0, **names)
    saving = run.Run(None, None, None, None, SimpleNamespace(info=info))

    async def save():
        work = Work(id="", team="", digest="", job=job, snapshot=None, attachments={})
        saving._execution = execution = Execution(mock.Mock(), None, mock.Mock(), work)
        execution._drive, execution._digest = mock.AsyncMock(), ""
        stage = SimpleNamespace(tasks=parts.pop(0), done=3)
        execution.driver = SimpleNamespace(trace=[stage], result=lambda _: ("last", "url", b""))
        await execution.hand_over(mock.AsyncMock(return_value=True))
        clock.now += 2 * STUCK_SECONDS
        if parts:
            raise Unavailable("an election")
        return "saved"

    (ending,) = await asyncio.gather(saving._patiently(save), return_exceptions=True)
    assert str(ending) == ("an election" if is_stuck else "saved")
