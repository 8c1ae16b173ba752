"""What an import's parts cost the coordinators when hundreds are ready at once."""

import asyncio

import pytest

from medoid.coordinator.data.replicas.files import Replicas
from medoid.coordinator.data.writes import intake, write_leader, write_line
from medoid.coordinator.transfers import feeds
from tests.support.stores import write_points

pytestmark = pytest.mark.simulated


@pytest.fixture
def import_slowly(world, client, name, shared, monkeypatch):
    """Of four files of one part each, with the same IDs, through commits that each take some seconds."""

    def run(seconds):
        write, calls = write_leader.WriteLeader._write, []

        async def slowly(leader, order):
            calls.append(order)
            await asyncio.sleep(seconds)
            return await write(leader, order)

        for number in range(4):
            write_points(shared / f"{number}.parquet", range(4000), 1024, number, file=[number] * 4000)
        with world.everywhere():
            monkeypatch.setattr(write_leader.WriteLeader, "_write", slowly)
        client.import_files(name, [shared], read_by="nodes", as_given=True)
        assert len(calls) == 4
        assert client.collection(name).select(k=1, where="file = 3").points == 4000

    return run


def test_a_part_that_waits_for_its_turn_keeps_its_stamp(world, monkeypatch, import_slowly):
    restamped, again = Replicas.restamped, []
    with world.everywhere():
        monkeypatch.setattr(feeds, "_COMMITS_AT_ONCE", 1)
        monkeypatch.setattr(Replicas, "restamped", lambda *own: again.append(own) or restamped(*own))
    import_slowly(0.4 * intake._HOLDS_FLOOR)
    assert again == []


def test_the_parts_of_one_import_do_not_wait_for_each_other(world, monkeypatch, import_slowly):
    join, waits = write_line.WriteLine.join, []
    with world.everywhere():
        monkeypatch.setattr(write_line.WriteLine, "join", lambda *own: waits.append(own) or join(*own))
    import_slowly(2)
    assert waits == []
