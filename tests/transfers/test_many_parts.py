"""What an import's parts cost the coordinators when hundreds are ready at once."""

import asyncio

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from medoid.coordinator.data.replicas.files import Replicas
from medoid.coordinator.data.writes import intake, write_leader, write_line
from medoid.coordinator.transfers import feeds
from medoid.rows.ipc import decode_table
from medoid.rows.placement import hash_ids
from medoid.rows.schema import HASH, Schema
from medoid.storage.container import Container
from medoid.storage.preparing import IdsToDelete, Shape, prepare, with_ids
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
        return calls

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


def test_only_the_parts_whose_turn_has_come_have_their_ids_here(
    world, client, name, monkeypatch, import_slowly
):
    fetch, write, held, most = intake.Intake._with_ids, intake.Intake._commit, [], []

    async def fetched(own, prepared, batch):
        assert not (prepared.id_set or prepared.fingerprints)
        held.append(batch)
        return await fetch(own, prepared, batch)

    async def committed(*own):
        outcome = await write(*own)
        most.append(len(held))
        held.pop()
        return outcome

    with world.everywhere():
        monkeypatch.setattr(feeds, "_IDS_HELD", 1)
        monkeypatch.setattr(intake.Intake, "_with_ids", fetched)
        monkeypatch.setattr(intake.Intake, "_commit", committed)
    commits = import_slowly(2)
    assert most == [1] * 4
    hashes = np.sort(hash_ids(pa.array(range(4000))))
    assert [mark.hashes for each in commits for mark in each.marks] == [hashes.tobytes()] * 4


def test_the_ids_that_are_fetched_later_are_those_that_were_left_out():
    shape = Shape(Schema(dim=0, id_type="int64"), 1, 0, 7, all_fingerprints=True, with_id_set=True)
    rows = IdsToDelete(pa.array(np.arange(100_000) % 90_000))
    bare, file = prepare(rows, replace(shape, leaves_ids=True))
    assert not (bare.id_set or bare.fingerprints)
    hashes = decode_table(Container.over(file.data, file.digest).section(0))[HASH].to_numpy()
    assert with_ids(bare, hashes) == prepare(rows, shape)[0]
