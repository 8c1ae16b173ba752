"""The route that shows what the cluster is doing now."""

import asyncio
import contextlib
import math
from collections import Counter
from typing import NamedTuple

import msgspec

from medoid.api.jobs import JobInfo
from medoid.api.top import JobNow, Queue, TeamNow, Top
from medoid.catalog import coordinators
from medoid.catalog.jobs import Running
from medoid.coordinator.data.plane import Data
from medoid.coordinator.http.routes import Call, Route
from medoid.coordinator.jobs.executor import Executor
from medoid.coordinator.jobs.service import Jobs
from medoid.coordinator.machines import Machines
from medoid.coordinator.status import CATALOG_PATIENCE, NO_CATALOG
from medoid.errors import Error
from medoid.net.loops import SingleFlight, all_of
from medoid.net.peers import Unreachable
from medoid.net.wire import Rpc
from medoid.protocol.vitals import team_code

_PATIENCE = 3.0


class Driving(msgspec.Struct):
    queue: Queue
    jobs: list[JobNow] = []


DRIVING = Rpc("driving", type(None), Driving)


class _Survey(NamedTuple):
    jobs: list[JobNow]
    queues: list[Queue]
    problems: list[str]


class TopRoutes:
    def __init__(self, data: Data, executor: Executor, jobs: Jobs, machines: Machines) -> None:
        self._context, self._quota = data.context, data.quota
        self._executor, self._jobs, self._machines = executor, jobs, machines
        self._asking = SingleFlight[_Survey]()
        self._known: list[coordinators.CoordinatorInfo] = []

    def routes(self) -> list[Route]:
        return [Route("GET", "/v1/top", self._top, "read", reply=Top)]

    async def driving(self, *_: object) -> Driving:
        name, executor = self._context.config.name, self._executor
        jobs = [_now(info, name) for info in self._jobs.driven()]
        counts = {"jobs": len(jobs), "jobs_waiting": len(executor.queued), "tasks": executor.tasks_waiting()}
        return Driving(Queue(coordinator=name, up=True, **counts), jobs)

    async def _top(self, call: Call) -> Top:
        """The unfinished jobs, the teams, the queues and the machines. Only an admin sees other teams."""
        reading, found = await asyncio.gather(self._machines.read(), self._asking.run(None, self._survey))
        is_admin = call.caller.role == "admin"
        jobs = [job for job in found.jobs if is_admin or job.team == call.caller.team]
        counts = Counter(job.team for job in jobs)
        teams = [
            TeamNow(
                team=team,
                share=self._quota.settings(team).share,
                jobs=counts[team],
                running=reading.running[team_code(team)],
                waiting=reading.waiting[team_code(team)],
            )
            for team in (sorted({*counts, *self._quota.teams()}) if is_admin else [call.caller.team])
        ]
        return Top(
            jobs=jobs, teams=teams, queues=found.queues, machines=reading.machines, problems=found.problems
        )

    async def _survey(self) -> _Survey:
        """Without a catalog, it has what the last known coordinators say."""
        listed, problems = None, []
        try:
            async with asyncio.timeout(CATALOG_PATIENCE):
                self._known, listed = await asyncio.gather(
                    coordinators.list_all(self._context.etcd), self._jobs.catalog.running()
                )
        except (Error, TimeoutError):
            problems.append(NO_CATALOG)
        config = self._context.config
        known = self._known or [
            coordinators.CoordinatorInfo(name=config.name, machine=config.machine, url=config.url)
        ]
        drivers = await all_of(map(self._ask, known))
        told = {job.job: job for each in drivers for job in each.jobs}
        if listed is not None:
            up = {each.url: each.name for each, own in zip(known, drivers, strict=True) if own.queue.up}
            told = {job: told.get(job) or _untold(job, each, up) for job, each in listed.items()}
        jobs = sorted(told.values(), key=lambda job: -(math.inf if job.seconds is None else job.seconds))
        return _Survey(jobs, [each.queue for each in drivers], problems)

    async def _ask(self, other: coordinators.CoordinatorInfo) -> Driving:
        if other.name == self._context.config.name:
            return await self.driving()
        with contextlib.suppress(Unreachable, TimeoutError):
            try:
                async with asyncio.timeout(_PATIENCE):
                    told = await self._context.peers.call(other.url, DRIVING, None)
            except Unreachable:
                raise
            except Error:  # an earlier release has no such call
                return Driving(Queue(coordinator=other.name, up=True))
            if told.queue.coordinator == other.name:  # or another has got its address
                return told
        return Driving(Queue(coordinator=other.name, up=False))


def _untold(job: str, listed: Running, up: dict[str, str]) -> JobNow:
    """Its coordinator is silent, or of an earlier release, or has just ended it."""
    name = up.get(listed.driver or "")
    return JobNow(job=job, team=listed.team, coordinator=name, waiting_for=None if name else "a coordinator")


def _now(info: JobInfo, coordinator: str) -> JobNow:
    """Nothing of its request, which may quote rows."""
    job = JobNow(
        job=info.job,
        team=info.team,
        kind=info.kind,
        collection=info.collection,
        coordinator=coordinator,
        seconds=round(info.seconds, 2),
        cpu_seconds=round(sum(stage.cpu_seconds for stage in info.trace), 2),
        waiting_for=info.waiting_for,
    )
    if info.trace:
        stage = next((each for each in info.trace if each.done < each.tasks), info.trace[-1])
        job.stage, job.tasks, job.done = stage.name, stage.tasks, stage.done
    return job
