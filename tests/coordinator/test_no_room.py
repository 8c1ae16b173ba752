"""Jobs whose outputs do not fit on the disks go one at a time, and one that never fits says so."""

import asyncio
import contextlib
from functools import partial
from types import SimpleNamespace

import pytest

from medoid.coordinator.jobs import run
from medoid.coordinator.jobs.driver import Driver, NoRoom
from medoid.coordinator.jobs.placement import Fleet
from medoid.coordinator.jobs.state import World
from medoid.errors import Unavailable
from medoid.jobs.tasks import Stage, Task
from medoid.protocol.tasks import NO_ROOM, Done
from tests.support.simulation import make_nodes


@pytest.mark.parametrize("full", [2, 3])
def test_a_task_tries_each_holder_before_its_job_has_no_room(full):
    nodes, tried = make_nodes(3, per_box=1), []
    stage = Stage(name="scan", round=1, tasks=(Task(index=0, partition=0),))
    world = World(partial(Fleet, nodes), lambda _: True, lambda _: list(nodes))
    driver = Driver(lambda reports: None if reports else stage, world, "")
    with pytest.raises(NoRoom, match="no room on their disks") if full == 3 else contextlib.nullcontext():
        for now in range(10):
            for attempt in driver.step(now):
                tried.append(name := attempt.node.name)
                is_full = name in list(nodes)[:full]
                driver.ended(attempt, Unavailable(NO_ROOM) if is_full else Done(report=b""), now)
        assert driver.finished
    assert sorted(tried[:3]) == sorted(nodes)


async def test_jobs_that_fit_only_alone_all_end_and_one_that_never_fits_is_refused(monkeypatch):
    sleep, sizes, held, ended = asyncio.sleep, {"a": 8, "b": 11, "c": 8, "d": 8}, {}, {}
    monkeypatch.setattr(run.asyncio, "sleep", lambda _: sleep(0))
    records = {job: SimpleNamespace(info=SimpleNamespace(job=job, submitted=0, step=0)) for job in sizes}
    clock = SimpleNamespace(now=0, monotonic=lambda: clock.now)
    monkeypatch.setattr(run, "time", clock)

    class Job(run.Run):
        info = records["a"].info

        def __init__(self, job):
            self._record, self._catalog, self._obstacle, self.job = records[job], self, None, job

        async def running(self):
            return dict.fromkeys(sizes.keys() - ended.keys())

        async def get(self, job):
            return records[job]

        async def fill(self):
            try:
                for size in range(sizes[self.job] + 1):
                    held[self.job] = size
                    clock.now += 1
                    await sleep(0)
                    if sum(held.values()) > 10:
                        raise NoRoom("no room")
            finally:
                del held[self.job]

        async def to_the_end(self):
            try:
                ended[self.job] = await self._patiently(self.fill)
            except Unavailable as error:
                ended[self.job] = str(error)

    await asyncio.gather(*(Job(job).to_the_end() for job in sizes))
    assert ended == {"a": None, "b": "no room", "c": None, "d": None}
