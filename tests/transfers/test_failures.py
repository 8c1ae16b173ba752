"""Whatever fails in the middle of an import by the nodes, each row takes effect once."""

import asyncio
import contextlib
import os
import resource
import threading

import numpy as np
import psutil
import pyarrow as pa
import pytest

import medoid
from medoid.catalog.transfers import DRIVERS
from medoid.readers.source import BATCH_BYTES
from medoid.rows.schema import to_matrix
from tests.support.cluster import eventually
from tests.support.stores import write_points

DIM, FIRST, ALL = 1024, 100, 10_000
PART = BATCH_BYTES // (4 * DIM + 64)


class Halted:
    """An import of two files. The first is staged, and so is the second's first part of three."""

    def __init__(self, client, name, web, folder):
        self.client, self.name, self.web, self.second = client, name, web, folder / "part-1.parquet"
        self.paths, self.go_on = f"{web.url}/shared/*.parquet", threading.Event()
        first = write_points(folder / "part-0.parquet", range(FIRST), DIM)
        self.vectors = np.vstack([first, write_points(self.second, range(FIRST, ALL), DIM, 1)])
        self.collection = client.create_collection(name, DIM, partitions=4)
        web.intercept, web.held = self._hold, set()
        self.transfer = client.submit_import(name, self.paths)
        eventually(lambda: self.transfer.poll().rows == FIRST + PART, 120)
        # A row that is written twice looks like one written once, unless another write came in between.
        self.vectors[[0, FIRST]] *= -1
        self.collection.insert([0, FIRST], self.vectors[[0, FIRST]])

    def _hold(self, request):
        start = int(request.headers.get("Range", "=0-").partition("=")[2].partition("-")[0])
        if 24e6 < start < 34e6 and self.collection.imports():
            self.web.held.add(request.client_address[1])
            self.go_on.wait(300)

    def check(self):
        table = pa.concat_tables(self.collection.read_rows(self.collection.snapshot().name)).sort_by("$id")
        assert np.array_equal(to_matrix(table["$vector"]), self.vectors)


@pytest.fixture
def halted(cluster, client, name, web, tmp_path):
    yield (halted := Halted(client, name, web, tmp_path / "shared"))
    halted.go_on.set()
    cluster.up()
    halted.second.unlink()


@pytest.mark.parametrize("role", ["node", "coordinator"])
def test_it_outlives_every_process_of_a_role(cluster, halted, role):
    cluster.restart(role)
    halted.go_on.set()
    ended = halted.transfer.wait()
    assert (ended.rows, ended.replaced) == (ALL, 0)
    halted.check()


def busiest_machine(cluster, role, web):
    """That of the transfer's driver, or of the node that waits for the server."""

    async def driver():
        async with cluster.etcd() as store:
            return [each.record for each in await DRIVERS.scan(store)]

    def is_reading(slot):
        with contextlib.suppress(psutil.Error):  # an idle reading process ends
            readers = psutil.Process(cluster.pid(slot.name)).children()
            return any(link.laddr.port in web.held for each in readers for link in each.net_connections())

    if role == "driver":
        return cluster.slots(*eventually(lambda: asyncio.run(driver())))[0].machine
    return eventually(lambda: list(filter(is_reading, cluster.slots("node"))))[0].machine


@pytest.mark.parametrize(("fault", "role"), [("kill", "reader"), ("pause", "reader"), ("pause", "driver")])
def test_it_ends_while_a_machine_is_gone(cluster, halted, fault, role):
    getattr(cluster, fault)(machine := busiest_machine(cluster, role, halted.web))
    nodes = [slot.name for slot in cluster.slots("node") if slot.machine == machine and fault == "pause"]
    readers = [child for node in nodes for child in psutil.Process(cluster.pid(node)).children()]
    try:
        for each in readers:
            each.suspend()
        halted.go_on.set()
        ended = halted.transfer.wait()
    finally:
        for each in readers:
            each.resume()
        cluster.resume(machine)
    assert (ended.rows, ended.replaced) == (ALL, 0)
    halted.check()


def test_a_second_request_for_the_same_files_ends_with_the_first(halted):
    second = halted.client.submit_import(halted.name, halted.paths)
    assert eventually(lambda: second.poll().import_id, 120) == halted.transfer.info.import_id
    halted.go_on.set()
    assert (halted.transfer.wait().rows, second.wait().rows, second.info.bytes_written) == (ALL, ALL, 0)
    halted.check()


def test_cancelling_a_second_request_for_the_same_files_stops_the_first(halted):
    second = halted.client.submit_import(halted.name, halted.paths, on_bad_row="skip")
    eventually(lambda: second.poll().import_id, 120)
    assert (second.cancel().state, halted.transfer.poll().state) == ("cancelled", "cancelled")


@pytest.mark.parametrize("how", ["cancelled", "no location"])
def test_a_stopped_one_resumes(halted, how):
    client, location = halted.client, f"{halted.web.url}/shared"
    halted.transfer.cancel() if how == "cancelled" else client.revoke_location(location, team="admin")
    with pytest.raises(medoid.Error, match=how):
        halted.transfer.wait()
    halted.go_on.set()
    with pytest.raises(medoid.Conflict):
        halted.collection.snapshot("early")
    client.allow_location(location, team="admin")
    done = client.import_files(halted.name, halted.paths, skip_known=True)
    assert (done.rows, done.resumed, done.replaced) == (ALL, halted.transfer.info.rows, 0)
    halted.check()


def test_a_file_that_changes_is_named(halted):
    write_points(halted.second, range(FIRST, ALL), DIM, 2)
    os.utime(halted.second, (1, 1))
    halted.go_on.set()
    with pytest.raises(medoid.BadRequest, match=r"(?s)part-1\.parquet: it has changed.*is unfinished"):
        halted.transfer.wait()
    assert not halted.client.import_files(halted.name, halted.paths).others_unfinished
    assert halted.collection.snapshot().rows == ALL


def test_full_disks_are_named_and_it_resumes_once_there_is_room(cluster, halted):
    def limit(size):
        for slot in cluster.slots("node"):
            resource.prlimit(cluster.pid(slot.name), resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    limit(1 << 20)
    try:
        halted.go_on.set()
        with pytest.raises(medoid.Unavailable, match=r"(?s)its disk refused a write.*is unfinished"):
            halted.transfer.wait()
    finally:
        limit(resource.RLIM_INFINITY)
    done = halted.client.import_files(halted.name, halted.paths)
    assert (done.rows, done.resumed, done.replaced) == (ALL, FIRST + PART, 0)
    halted.check()


def test_a_job_ends_while_the_nodes_wait_for_a_server(halted):
    assert sorted(halted.collection.select(3).ids) == [0, FIRST]
    assert halted.transfer.poll().state == "running"
    halted.go_on.set()
    assert halted.transfer.wait().rows == ALL
