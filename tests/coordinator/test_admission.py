"""A job waits only for others of about its own size, and none is kept out for ever."""

import asyncio

import pytest

from medoid.coordinator.jobs.admission import Admission, Claim
from medoid.jobs.kinds import resolve
from medoid.jobs.load import Load, load_of
from medoid.jobs.request import Request
from medoid.jobs.tasks import Job
from medoid.rows.schema import Schema

CORES, MEMORY = 496, 496 * (2 << 30)


def on_two_billion(kind="select", k=0, dim=64, passing=None, **lists):
    schema, rows = Schema(dim=dim, vector_type="float16"), (200_000,) * 10_000
    return load_of(Job(kind=kind, request=Request(k=k), schema=schema, rows=rows, attachments=lists), passing)


class Jobs:
    def __init__(self):
        self._admission, self._tasks, self._running = Admission(), {}, set()

    async def start(self, name, team, load):
        async def run():
            async with self._admission.place(team, Claim.of(load, CORES, MEMORY)):
                self._running.add(name)
                await asyncio.Event().wait()

        self._tasks[name] = asyncio.create_task(run())
        return await self.end()

    async def end(self, *names):
        for name in names:
            self._tasks.pop(name).cancel()
            self._running.discard(name)
        for _ in range(20):
            await asyncio.sleep(0)
        return self._running & self._tasks.keys()


async def test_a_team_drives_a_third_of_the_partitions():
    jobs = Jobs()
    for number in range(6):
        await jobs.start(number, "a", Load(16_000))
    assert await jobs.start("other", "b", Load(16_000)) == {*range(5), "other"}
    assert await jobs.end(0, "other") == set(range(1, 6))
    await jobs.end(*range(1, 6))


async def test_a_big_job_past_the_budget_runs_alone_in_its_turn_beside_small_ones():
    jobs = Jobs()
    for team, partitions in zip("abc", [1_000, 40_000, 1_000], strict=True):
        await jobs.start(team, team, Load(partitions, outputs=10**10))
    assert await jobs.start("small", "b", Load(10_000)) == {"a", "small"}
    assert await jobs.end("a") == {"b", "small"}
    assert await jobs.end("b", "small") == {"c"}
    await jobs.end("c")


@pytest.mark.parametrize(("k", "measured"), [(1_000, 1.02e9), (50_000, 26.8e9)])
def test_the_outputs_of_a_select_are_reckoned_as_real_machines_had_them(k, measured):
    assert on_two_billion(k=k).outputs == pytest.approx(measured, rel=0.5)


@pytest.mark.parametrize("dim", [64, 768])
@pytest.mark.parametrize(
    "dear",
    [
        {"k": 50_000},
        {"kind": "dedup"},
        {"kind": "downsample"},
        {"kind": "score", "ids": 50_000},
        {"kind": "match", "against-00000": 10**6},
    ],
    ids=str,
)
async def test_few_of_a_burst_of_dear_jobs_run_and_no_cheap_one_waits_for_them(dear, dim):
    jobs, load = Jobs(), on_two_billion(dim=dim, **dear)
    for number in range(40):
        running = await jobs.start(number, str(number % 8), load)
    assert len(running) == 1 or (len(running) <= 3 and len(running) * load.outputs <= MEMORY / 20)
    for cheap in (
        {"k": 100},
        {"k": 1_000},
        {"k": 10_000, "passing": 10**6},
        {"kind": "dedup", "passing": 10**6},
    ):
        assert await jobs.start("cheap", "0", on_two_billion(dim=dim, **cheap)) == {*running, "cheap"}
        await jobs.end("cheap")
    served = []
    while running:
        served += running
        running = await jobs.end(*running)
    assert sorted(served) == list(range(40))


async def test_a_team_fills_a_third_of_the_room_for_outputs():
    jobs, load = Jobs(), Load(100, outputs=MEMORY // 130)
    for number in range(4):
        await jobs.start(number, "a", load)
    assert await jobs.start("other", "b", load) == {0, 1, "other"}
    await jobs.end(*range(4), "other")


async def test_a_short_job_does_not_wait_for_a_long_one_with_outputs_as_large():
    jobs = Jobs()
    await jobs.start("long", "a", Load(100, outputs=MEMORY, products=CORES * 10**13))
    assert await jobs.start("short", "a", Load(100, outputs=MEMORY)) == {"long", "short"}
    await jobs.end("long", "short")


async def test_a_priority_passes_only_the_teams_own_jobs():
    admission, claim, order = Admission(), Claim(1, 10**9), []

    async def run(team, priority):
        async with admission.place(team, claim, priority):
            order.append((team, priority))
            await asyncio.sleep(0)

    await asyncio.gather(*(run(*each) for each in [("a", 0), ("a", -1), ("a", 0), ("b", 0), ("a", 1)]))
    assert order == [("a", 0), ("b", 0), ("a", 1), ("a", 0), ("a", -1)]


def test_one_box_admits_several_jobs_of_a_small_k_together():
    schema, rows = Schema(dim=768, vector_type="float16"), (200_000,) * 16
    job = Job(kind="select", request=resolve(Request(k=1_000), "select", schema), schema=schema, rows=rows)
    assert 6 * Claim.of(load_of(job), 32, 64 << 30).weight <= 30_000
