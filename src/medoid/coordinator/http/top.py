"""The route that shows what the cluster is doing now."""

import asyncio
import contextlib
from collections import Counter

import msgspec

from medoid.api.jobs import JobInfo
from medoid.api.top import JobNow, Queue, TeamNow, Top
from medoid.catalog import coordinators
from medoid.coordinator.data.plane import Data
from medoid.coordinator.http.routes import Call, Route
from medoid.coordinator.jobs.executor import Executor
from medoid.coordinator.jobs.service import Jobs
from medoid.coordinator.machines import Machines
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


class TopRoutes:
    def __init__(self, data: Data, executor: Executor, jobs: Jobs, machines: Machines) -> None:
        self._context, self._quota = data.context, data.quota
        self._executor, self._jobs, self._machines = executor, jobs, machines
        self._asking = SingleFlight[list[Driving]]()

    def routes(self) -> list[Route]:
        return [Route("GET", "/v1/top", self._top, "read", reply=Top)]

    async def driving(self, *_: object) -> Driving:
        name, executor = self._context.config.name, self._executor
        jobs = [_now(info, name) for info in self._jobs.driven()]
        counts = {"jobs": len(jobs), "jobs_waiting": len(executor.queued), "tasks": executor.tasks_waiting()}
        return Driving(Queue(coordinator=name, up=True, **counts), jobs)

    async def _top(self, call: Call) -> Top:
        """The unfinished jobs, the teams, the queues and the machines. Only an admin sees other teams."""
        reading, drivers = await asyncio.gather(self._machines.read(), self._asking.run(None, self._ask_all))
        told = {(job.job, job.team): job for each in drivers for job in each.jobs}
        is_admin = call.caller.role == "admin"
        jobs = [
            told.get((job, each.team)) or JobNow(job=job, team=each.team, waiting_for="a coordinator")
            for job, each in (await self._jobs.catalog.running()).items()
            if is_admin or each.team == call.caller.team
        ]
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
        jobs.sort(key=lambda job: -job.seconds)
        return Top(jobs=jobs, teams=teams, queues=[each.queue for each in drivers], machines=reading.machines)

    async def _ask_all(self) -> list[Driving]:
        return await all_of(map(self._ask, await coordinators.list_all(self._context.etcd)))

    async def _ask(self, other: coordinators.CoordinatorInfo) -> Driving:
        if other.name == self._context.config.name:
            return await self.driving()
        with contextlib.suppress(TimeoutError):
            try:
                async with asyncio.timeout(_PATIENCE):
                    return await self._context.peers.call(other.url, DRIVING, None)
            except Error as error:  # an earlier release answers that it has no such call
                return Driving(Queue(coordinator=other.name, up=not isinstance(error, Unreachable)))
        return Driving(Queue(coordinator=other.name, up=False))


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
