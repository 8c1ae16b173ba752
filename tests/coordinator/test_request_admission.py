"""Requests are let in team by team, and those that would wait too long are turned away at once."""

import asyncio
from types import SimpleNamespace

import pytest

from medoid.coordinator.http import admission
from medoid.coordinator.http.admission import Admission, Overloaded


class Door:
    def __init__(self):
        self.admission, self.inside, self.tasks, self.now = Admission(), [], [], 0.0

    async def send(self, team, count=1, lingers=False):
        async def request():
            async with self.admission.place(team, lingers):
                self.inside.append(team)
                try:
                    await asyncio.Future()
                finally:
                    self.inside.remove(team)

        self.tasks += (tasks := [asyncio.create_task(request()) for _ in range(count)])
        await self.settle()
        return tasks

    async def end(self, tasks):
        for task in tasks:
            task.cancel()
        await self.settle()

    async def settle(self):
        for _ in range(1000):
            await asyncio.sleep(0)


@pytest.fixture
async def door(monkeypatch):
    door = Door()
    monkeypatch.setattr(admission, "time", SimpleNamespace(monotonic=lambda: door.now))
    for name in "_HELD_AT_MOST", "_LONGEST_WAIT":
        monkeypatch.setattr(admission, name, 3600)
    yield door
    await door.end(door.tasks)


async def test_floods_keep_no_other_team_out_and_places_go_to_the_team_with_fewest(door):
    first = await door.send("first", 500)
    await door.send("second", 500)
    assert len(door.inside) == 192
    await door.send("quiet")
    assert "quiet" in door.inside
    await door.end(first[:100])
    assert abs(door.inside.count("first") - door.inside.count("second")) <= 1


async def test_a_line_that_stands_still_turns_newcomers_away_until_it_has_gone(door):
    flood = await door.send("busy", 200)
    door.now += 5
    (late,), _ = await door.send("busy"), await door.send("quiet")
    assert isinstance(late.exception(), Overloaded) and "quiet" in door.inside
    await door.end(flood)
    await door.send("busy", 200)
    assert door.inside.count("busy") == 128


async def test_long_polls_keep_no_place(door):
    await door.send("team", 500, lingers=True)
    assert len(door.inside) == 500
