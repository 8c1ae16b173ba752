"""A job blames its time limit only if that has passed."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from medoid.api.jobs import Submit
from medoid.coordinator.jobs import run, service
from medoid.errors import Unavailable


async def for_ever(*_):
    await asyncio.Event().wait()


CASES = pytest.mark.parametrize(
    ("limit", "work", "said"),
    [
        (None, TimeoutError, "a call timed out"),
        (3600, TimeoutError, "a call timed out"),
        (0.01, for_ever, "within 0.01 s"),
    ],
)


@CASES
async def test_a_run_ends_with_the_true_cause(limit, work, said, monkeypatch):
    monkeypatch.setattr(run, "adopting", mock.AsyncMock(under_this_algorithm=lambda it: it))
    monkeypatch.setattr(run, "age", lambda *_: 0)
    monkeypatch.setattr(run, "driven_by", mock.Mock())
    monkeypatch.setattr(run, "end_job", end_job := mock.AsyncMock())
    monkeypatch.setattr(run.Run, "_answer", mock.AsyncMock(side_effect=work))
    monkeypatch.setattr(run.Run, "info", mock.MagicMock())
    await run.Run(*[mock.Mock()] * 4, mock.Mock(timeout=limit)).task
    error = end_job.call_args.args[3]
    assert isinstance(error, Unavailable) and said in str(error)


@CASES
async def test_so_does_a_submission(limit, work, said):
    jobs = service.Jobs(*[mock.Mock()] * 3)
    jobs.catalog = mock.Mock(get_or_check_room=mock.AsyncMock(side_effect=work))
    with pytest.raises(Unavailable, match=said):
        await jobs.submit(Submit(collection="rows", k=1, timeout=limit), "team")


async def test_a_driver_that_has_just_taken_over_names_a_partition_that_is_away(monkeypatch):
    monkeypatch.setattr(run, "adopting", mock.Mock())
    monkeypatch.setattr(run.Run, "_run", mock.AsyncMock())
    monkeypatch.setattr(run.Run, "info", mock.MagicMock(waiting_for="its turn"))
    data = mock.Mock(snapshots=mock.AsyncMock())
    data.snapshots.partitions.return_value = [SimpleNamespace(index=3, rows=1, holders=["a", "b"])]
    late = run.Run(mock.Mock(), data, *[mock.Mock()] * 3)
    for down, said in ("a", "its turn"), ("ab", "partition 3 (on a, b) is out of reach"):
        data.context.members.down.return_value = [SimpleNamespace(name=name) for name in down]
        assert await late._why_late() == said
