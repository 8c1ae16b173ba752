"""A node keeps a share that it had to put together, but never one that a file could still change."""

from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pytest

from medoid.errors import Unavailable
from medoid.node.shares import Shares
from medoid.node.shelf import Shelf
from medoid.node.tasks.gathered import Gathered
from medoid.protocol.files import FileRef, PartitionRef, Piece
from medoid.rows.placement import Span
from medoid.rows.ragged import Ragged
from medoid.rows.schema import HASH, ID, VECTOR, Schema, from_matrix
from medoid.storage import segment

SCHEMA = Schema(
    dim=4, vector_type="float32", id_type="int64", attributes={"text": "string", "later": "int64"}
)


@pytest.fixture
def shelf(tmp_path):
    return Shelf(SimpleNamespace(data_dir=tmp_path, name="n"), None)


def write(shelf, ids, epoch):
    ids = np.array(ids)
    keys = {ID: ids, HASH: ids.astype(np.uint64), segment.EPOCH: np.full(len(ids), epoch)}
    keys |= {
        "text": pa.array(map(str, ids), pa.large_string()),
        segment.ORIGIN: 0 * ids,
        segment.DELETED: ids < 0,
        segment.CHECKSUM: ids,
    }
    vectors = from_matrix(np.ones((len(ids), 4), np.float32))
    file = segment.pack_segment(Ragged(pa.table({**keys, VECTOR: vectors})))
    shelf.disk.write(name := f"segment-{epoch}", 1, file.data)
    return FileRef(name, len(file.data), file.digest, ())


async def read(shares, files, epoch, rows, meanwhile=lambda: None):
    pieces = (Piece(tuple(files), Span()),)
    ref = PartitionRef(index=0, rows=rows, size=1, holders=(), epoch=epoch, schema=SCHEMA, pieces=pieces)
    async with shares.share(ref) as share:
        meanwhile()
        return share


async def test_only_a_copy_is_kept_and_only_for_its_own_epoch(shelf):
    shares, files = Gathered(Shares(shelf).share), [write(shelf, [1, 3], 1), write(shelf, [2], 2)]
    assert await read(shares, files[:1], 1, 2) is not await read(shares, files[:1], 1, 2)
    both = await read(shares, files, 2, 3)
    assert (await read(shares, files, 1, 2))[ID].to_pylist() == [1, 3]
    assert await read(shares, files, 2, 3) is both and both[ID].to_pylist() == [1, 2, 3]
    shares.forget()
    assert await read(shares, files, 2, 3) is not both


async def test_a_copy_of_files_that_turn_out_damaged_is_not_kept(shelf, tmp_path):
    shares, files = Gathered(Shares(shelf).share), [write(shelf, [1, 3], 1), write(shelf, [2], 2)]

    def damage():
        with next((tmp_path / "files").glob("segment-2*")).open("r+b") as file:
            file.seek(-100, 2)
            file.write(b"rot")

    with pytest.raises(Unavailable):
        await read(shares, files, 2, 3, damage)
    with pytest.raises(Unavailable):
        await read(shares, files, 2, 3)
