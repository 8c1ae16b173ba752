"""A small file that unfolds past a node's memory is refused, and ends no node."""

import contextlib
import signal
import threading

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import medoid
from medoid.rows.schema import from_matrix
from tests.support.cluster import eventually
from tests.support.stores import write_points

ROWS = 20_000


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1, memory="1G")


def nodes(cluster):
    return [psutil.Process(cluster.pid(slot.name)) for slot in cluster.slots("node")]


def with_notes(first_long):
    """Up to 5 GB of text, of which the file has one cell."""
    which = pa.array((np.arange(ROWS) >= first_long).astype(np.int32))
    notes = pa.DictionaryArray.from_arrays(which, ["short", "x" * 250_000])
    return pa.table({"id": range(ROWS), "emb": from_matrix(np.ones((ROWS, 8), np.float32)), "note": notes})


@pytest.mark.parametrize(("suffix", "first_long"), [("parquet", 0), ("parquet", 10_000), ("arrow", 10_000)])
def test_it_is_refused_by_name(cluster, client, name, shared, suffix, first_long):
    path, table, before = shared / f"small.{suffix}", with_notes(first_long), nodes(cluster)
    if suffix == "parquet":
        pq.write_table(table, path, store_schema=False, write_statistics=False)
    else:
        with pa.ipc.new_file(path, table.schema) as writer:
            writer.write_table(table)
    assert path.stat().st_size < 2 << 20
    with pytest.raises(medoid.Forbidden, match=rf"small\.{suffix} unfolds to more than the 341 MiB"):
        client.import_files(name, path, read_by="nodes")
    assert nodes(cluster) == before
    write_points(shared / "sound.parquet", range(100))
    assert client.import_files(name, shared / "sound.parquet", read_by="nodes").rows == 100
    assert client.collection(name).snapshot().rows == 100


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_a_sound_file_is_read_again_if_its_process_fails(cluster, client, name, web, tmp_path, fault):
    write_points(tmp_path / "shared/a.parquet", range(100))
    asked, go_on = threading.Event(), threading.Event()

    def hold(request):
        if request.command == "GET":
            asked.set()
            go_on.wait(120)

    web.intercept = hold
    transfer = client.submit_import(name, f"{web.url}/shared/a.parquet")
    eventually(asked.is_set)
    readers = [child for node in nodes(cluster) for child in node.children()]
    assert readers
    for each in readers:
        with contextlib.suppress(psutil.NoSuchProcess):
            each.send_signal(fault)
    go_on.set()
    eventually(lambda: client.transfer(transfer.id).info.state != "running", 180)
    assert transfer.wait().rows == 100


def test_a_reader_that_is_killed_twice_is_not_taken_for_a_damaged_file(cluster, client, name, web, tmp_path):
    write_points(tmp_path / "shared/a.parquet", range(100))
    kills = iter([True, True])

    def kill(_):
        readers = [child for node in nodes(cluster) for child in node.children()]
        for each in readers if next(kills, False) else ():
            with contextlib.suppress(psutil.NoSuchProcess):
                each.kill()

    web.intercept = kill
    assert client.import_files(name, f"{web.url}/shared/a.parquet", read_by="nodes").rows == 100
