"""`--memory` as a limit, seen from outside the nodes."""

from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

import numpy as np
import psutil
import pytest

import medoid
from bench.corpus import Corpus
from bench.sharing import repeated
from medoid.errors import TooLarge
from tests.data.helpers import Tracked, copies
from tests.support.cluster import eventually


def load(cluster, rows, partitions):
    collection = cluster.client().create_collection("points", dim=64, partitions=partitions)
    for ids, vectors, attributes in Corpus(rows).batches(50_000):
        collection.insert(ids, vectors, **attributes)
    return collection


def test_a_job_that_can_never_fit_is_refused_at_submission_with_the_memory_that_it_needs(start_cluster):
    cluster = start_cluster(nodes=3, memory="256M")
    collection = load(cluster, 100_000, partitions=4)
    with pytest.raises(TooLarge, match=r"the stage 'root' needs --memory 0.4G.*raise that to 3\.2G"):
        collection.submit(5_000)  # its leaves would fit
    assert not cluster.client().jobs()
    assert len(collection.select(10, where="day = 3").ids) == 10
    assert len(load(start_cluster(nodes=3, memory="3.2G"), 100_000, partitions=4).select(5_000).ids) == 5_000


def test_the_nodes_of_a_box_stay_within_its_memory(start_cluster):
    cluster = start_cluster(nodes=8, cores=8, memory="768M")
    nodes = [psutil.Process(cluster.pid(slot.name)) for slot in cluster.slots("node")]
    with repeated(lambda: sum(node.memory_full_info().pss for node in nodes)) as held:
        collection = load(cluster, 800_000, partitions=8)
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(lambda first: collection.score(range(first, first + 2_000)), range(3)))
    assert max(held) <= 1.1 * (768 << 20)


def test_a_leaf_that_searches_for_hubs_asks_for_the_memory(start_cluster):
    options = {"objective": "coverage", "threshold": 0.9, "merge_capacity": 40_000}
    # The plan's estimate fits the small box. Sending every row unrounded to most regions does not.
    small, large = (load(start_cluster(nodes=3, memory=each), 200_000, 2) for each in ("288M", "4G"))
    with pytest.raises(TooLarge, match=r"the stage 'leaf' needs --memory"):
        small.select(200, **options)
    alone = medoid.select(Corpus(200_000)[:], 200, partitions=2, threads=2, **options)
    assert large.select(200, **options).ids == alone.ids


def test_a_merge_stays_within_the_memory_of_its_box(start_cluster):
    cluster = start_cluster(nodes=3, coordinators=1, memory="256M")
    nodes = [psutil.Process(cluster.pid(slot.name)) for slot in cluster.slots("node")]
    rows = Tracked(cluster, partitions=1, dim=4096)
    # 130 MB, in seals that fit. The last is an eighth of it: with less, it is not worth a merge of its own.
    for first, stop in pairwise([*range(0, 7001, 500), 8000]):
        rows.send(range(first, stop), rows.vectors(stop - first))
        rows.call("POST", "/snapshots", {})
    with repeated(lambda: sum(node.memory_full_info().uss for node in nodes)) as held:
        eventually(lambda: len(rows.layout().tablets[0].segments) == 1, 180, "the merge")
    assert max(held) <= 1.1 * (256 << 20)


def test_a_file_that_a_box_cannot_hold_is_purged_and_repaired(start_cluster):
    cluster = start_cluster(nodes=3, coordinators=1, memory="160M")
    rows = Tracked(cluster, partitions=1, dim=4096)
    rows.insert(range(1100))  # 18 MB
    rows.call("POST", "/snapshots", {})
    gone = rows.rows.pop(7)
    rows.call("POST", "/deletes", {"ids": [7], "purge": True})

    def is_erased():
        return all(segment.versions <= 1099 for segment, _ in rows.layout().stored())

    eventually(is_erased, 120, "the purge")
    cluster.wipe("node-0")
    cluster.up().wait_healthy()
    refilled = [path.read_bytes() for path in copies(cluster, "segment", ["node-0"])]
    assert any(rows.rows[8] in data and gone not in data for data in refilled)
    rows.check()


@pytest.mark.parametrize("at_once", [500, 8000])
def test_a_backlog_for_one_partition_is_sealed_within_the_memory_of_its_box(start_cluster, at_once):
    cluster = start_cluster(nodes=3, coordinators=1, memory="256M")
    nodes = [psutil.Process(cluster.pid(slot.name)) for slot in cluster.slots("node")]
    rows = Tracked(cluster, partitions=1, dim=4096)
    for first in range(0, 8000, at_once):  # 130 MB
        rows.send(range(first, first + at_once), rows.vectors(at_once))
    with repeated(lambda: max(node.memory_full_info().uss for node in nodes)) as held:
        assert rows.call("POST", "/snapshots", {})["rows"] == 8000
    assert max(held) <= 1.1 * (256 << 20)


def test_a_delete_of_narrow_rows_is_sealed_within_the_memory_of_its_box(start_cluster):
    cluster = start_cluster(nodes=3, coordinators=1, memory="256M")
    nodes = [psutil.Process(cluster.pid(slot.name)) for slot in cluster.slots("node")]
    rows = cluster.client().create_collection("narrow", dim=2, partitions=1)
    for ids in np.arange(3_000_000).reshape(6, -1):
        rows.insert(ids, np.ones((len(ids), 2), np.float32))
        rows.snapshot()
    with repeated(lambda: max(node.memory_full_info().uss for node in nodes)) as held:
        rows.delete(np.arange(750_000))
        rows.snapshot()
    assert max(held) <= 1.1 * (256 << 20)
