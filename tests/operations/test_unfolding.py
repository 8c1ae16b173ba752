"""Room is taken for what a request, a reply or a task unfolds to."""

import contextlib
import json
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
import urllib3

from medoid.api.jobs import ARROW
from medoid.coordinator.data.export import export_memory
from medoid.errors import TooLarge
from medoid.rows.ipc import encode_table
from tests.data.helpers import Tracked, coordinator


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1)


@contextlib.contextmanager
def growth(cluster, role, at_most_mib):
    """Of the peak memory of each process with that role."""

    def peaks():
        files = (f"/proc/{cluster.pid(slot.name)}/status" for slot in cluster.slots(role))
        lines = [line for name in files for line in Path(name).read_text().splitlines()]
        return np.array([int(line.split()[1]) >> 10 for line in lines if line.startswith("VmHWM")])

    cluster.kill(role)
    cluster.up()
    before = peaks()
    yield
    assert (peaks() - before).max() < at_most_mib


def plain(cluster, method, path, **options):
    headers = {"Authorization": f"Bearer {cluster.token}"} | options.pop("headers", {})
    return urllib3.request(method, f"{cluster.urls[0]}/v1/{path}", headers=headers, timeout=300, **options)


def test_a_long_list_of_ids_takes_a_few_times_its_size(cluster):
    points = cluster.client().create_collection("listed", 2)
    points.insert(range(100), np.random.default_rng(0).normal(size=(100, 2)))
    ids = [*range(50), *range(10**6, 7 * 10**6)]  # 48 MB
    with growth(cluster, "coordinator", 750):
        assert set(points.select(50, exclude=ids).ids) == set(range(50, 100))


def test_json_is_made_a_little_at_a_time(cluster):
    points = cluster.client().create_collection("long", 4096, vector_type="float16")
    vectors = np.random.default_rng(0).integers(1, 9, (3000, 4096)).astype(np.float16)
    points.insert(range(3000), vectors)
    points.snapshot("v1")
    job = points.score(list(range(3000)), columns=["vector"]).job
    with growth(cluster, "coordinator", 350):  # as Python's floats, each of these takes 400 MB
        result = plain(cluster, "GET", f"jobs/{job}/result").json()
        lines = plain(cluster, "GET", "collections/long/snapshots/v1/rows").data.splitlines()
    assert np.array_equal(result["columns"]["vector"], vectors[result["ids"]])
    assert len(lines) == 3000 and (last := json.loads(lines[-1]))["$vector"] == vectors[last["$id"]].tolist()


async def test_documents_count_at_their_size_in_an_export(cluster):
    rows = Tracked(cluster, partitions=1)
    rows.insert(range(2000), {"text": ["x" * 10_000] * 2000})
    name = rows.snapshot()
    async with coordinator(cluster) as data:
        located = await data.snapshots.partitions(await data.snapshots.take(rows.name, name))
    assert export_memory(located) > 2 * 2000 * 10_000


def test_a_task_loads_only_the_attributes_that_its_job_names(cluster):
    points = cluster.client().create_collection("sparse", 2, partitions=1)
    points.insert(range(200_000), np.random.default_rng(0).normal(size=(200_000, 2)))
    points.insert([-1], [[1, 1]], **{f"f{number}x": [0.5] for number in range(250)})
    with growth(cluster, "node", 300):  # all columns take 400 MB
        assert points.select(1, where="f7x > 0", columns=["f8x"]).columns == {"f8x": [0.5]}


def test_a_small_body_waits_for_the_room_that_it_unfolds_to(cluster):
    cluster.client().create_collection("unfolding", 1)
    text = pa.DictionaryArray.from_arrays(np.zeros(4000, np.int8), ["x" * 50_000])
    body = encode_table(pa.table({"id": np.arange(4000), "vector": [[1.0]] * 4000, "text": text}))

    def send(_):
        options = {"body": body.to_pybytes(), "headers": {"Content-Type": ARROW}}
        return plain(cluster, "POST", "collections/unfolding/rows", **options).status

    with growth(cluster, "coordinator", 2500), ThreadPoolExecutor(20) as pool:  # each unfolds to 200 MB
        cluster.pause("node")  # so that each is held for a while, and none is stored
        try:
            assert set(pool.map(send, range(20))) <= {429, 503}
        finally:
            cluster.resume("node")


def test_many_empty_json_rows_beside_a_wide_one_are_refused(cluster):
    wide = {"id": 1, "vector": [1], **{f"f{number}x": 1 for number in range(256)}}
    rows = Tracked(cluster, dim=1)
    with pytest.raises(TooLarge, match="send fewer"):
        rows.call("POST", "/rows", {"rows": [wide, *[{}] * 600_000]})


def test_a_decimal_with_a_negative_scale_is_stored(cluster):
    rows = Tracked(cluster)
    rows.insert([1], {"price": pa.array([Decimal("5e3")], pa.decimal128(10, -3))})
    assert rows.export(rows.snapshot())["price"].to_pylist() == [5000]
