"""A job counts as all of its partitions, and none is kept out for ever."""

import asyncio

from medoid.coordinator.jobs.admission import Admission


class Jobs:
    def __init__(self):
        self._admission, self._tasks, self._running = Admission(), {}, set()

    async def start(self, name, team, partitions, big=False):
        async def run():
            async with self._admission.place(team, partitions, big, cores=100):
                self._running.add(name)
                await asyncio.Event().wait()

        self._tasks[name] = asyncio.create_task(run())
        return await self.end()

    async def end(self, *names):
        for name in names:
            self._tasks.pop(name).cancel()
        for _ in range(20):
            await asyncio.sleep(0)
        return self._running & self._tasks.keys()


async def test_a_team_drives_a_third_of_the_partitions():
    jobs = Jobs()
    for number in range(6):
        await jobs.start(number, "a", 16_000)
    assert await jobs.start("other", "b", 16_000) == {*range(5), "other"}
    assert await jobs.end(0, "other") == set(range(1, 6))
    await jobs.end(*range(1, 6))


async def test_a_big_job_past_the_budget_runs_alone_in_its_turn_beside_small_ones():
    jobs = Jobs()
    for team, partitions in zip("abc", [1_000, 10_000, 1_000], strict=True):
        await jobs.start(team, team, partitions, big=True)
    assert await jobs.start("small", "b", 10_000) == {"a", "small"}
    assert await jobs.end("a") == {"b", "small"}
    assert await jobs.end("b", "small") == {"c"}
    await jobs.end("c")
