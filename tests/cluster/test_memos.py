"""A refresh finds the rows' records on any holder, and gives the same bits without. A purge ends them."""

import os
import re

import numpy as np
import pytest

from bench.corpus import Corpus
from medoid.jobs.score import warm
from medoid.kernels import exact
from tests.data.helpers import copies
from tests.support.cluster import eventually
from tests.support.compute_nodes import offload_any_task
from tests.support.purging import nodes

pytestmark = pytest.mark.simulated

ROWS, K, STEP = 12_000, 400, 60
VECTORS = Corpus(2 * ROWS, 24)[:][np.random.default_rng(0).permutation(2 * ROWS)]


class Growing:
    def __init__(self, cluster, searched, **options):
        self._cluster, self._searched, self.stop = cluster, searched, ROWS
        self.points = cluster.client().create_collection("c", 24, partitions=4, **options)
        self.points.insert(np.arange(ROWS), VECTORS[:ROWS])
        self.result = self.points.select(K)

    def memos(self, node="node-*"):
        return sorted(self._cluster.dir.glob(f"data/{node}/memos/*/*"))

    def refresh(self, **options):
        """After some inserts and deletes. Returns the pairs that were searched, in plain passes."""
        self.points.insert(np.arange(self.stop, self.stop + STEP), VECTORS[self.stop :][:STEP])
        self.points.delete(np.arange(self.stop - ROWS, self.stop - ROWS + STEP // 3))
        self.stop += STEP
        self._searched.clear()
        self.result = result = self.points.select(options.pop("k", K), refresh=self.result.job, **options)
        passes, plain = (
            sum(self._searched) / (ROWS * K),
            self.points.score(result.ids, snapshot=result.snapshot),
        )
        assert not result.ran_cold
        assert (result.value, result.table) == (plain.value, plain.table)
        return passes


@pytest.fixture
def growing(world, start_cluster, monkeypatch):
    searched, recorded = [], exact.recorded

    def counting(objective, points, picks, *rest):
        searched.append(len(points) * len(picks))
        return recorded(objective, points, picks, *rest)

    with world.everywhere():
        monkeypatch.setattr(warm, "_MANY_PICKS", K)
        monkeypatch.setattr(warm, "_MUCH_WORK", 0)
        monkeypatch.setattr(exact, "recorded", counting)
        monkeypatch.setattr("medoid.kernels.records._FIRST_BLOCK", 8)

    def start(nodes=3, split_at=None, **options):
        cluster = start_cluster(nodes=nodes, coordinators=1, **options)
        return cluster, Growing(cluster, searched, **{"split_at": split_at} if split_at else {})

    return start


def test_records_outlast_restarts_and_other_holders_and_need_not(growing):
    cluster, corpus = growing()
    assert corpus.memos() and corpus.refresh() < 0.5
    cluster.down()
    for path in corpus.memos():  # to the next holder
        own = path.parents[2]
        other = own.with_name(f"node-{(int(own.name[-1]) + 1) % 3}") / path.relative_to(own)
        other.parent.mkdir(parents=True, exist_ok=True)
        path.rename(other)
    cluster.up()
    assert corpus.refresh() < 0.5 and corpus.refresh() < 0.5
    count = len(corpus.memos())
    assert max(corpus.refresh() for _ in range(4)) < 0.5 and len(corpus.memos()) <= count <= 6
    assert corpus.refresh(k=K // 2) < 0.3

    for path in corpus.memos():
        path.write_bytes(path.read_bytes()[:-999] + bytes(999))
    assert 0.45 < corpus.refresh(k=K // 2) < 0.8  # one plain pass, with half of the picks
    segment = max(copies(cluster), key=lambda path: path.stat().st_size)
    for path in corpus.memos():
        path.write_bytes(segment.read_bytes())
    assert 0.45 < corpus.refresh(k=K // 2) < 0.8 and corpus.refresh(k=K // 2) < 0.3
    cluster.pause(corpus.memos()[0].parents[2].name)
    corpus.refresh(k=K // 2)


def test_records_outlast_a_split(growing):
    _, corpus = growing(split_at=ROWS // 4 + 15)
    before = corpus.points.snapshot().partitions
    passes = [corpus.refresh() for _ in range(4)]
    assert corpus.points.snapshot().partitions == 2 * before and max(passes) < 0.5


def test_a_compute_only_node_leaves_its_records_with_a_holder(growing, world, monkeypatch):
    offload_any_task(world, monkeypatch)
    _, corpus = growing(compute_nodes=3)
    assert corpus.refresh() < 0.5 and corpus.refresh() < 0.5
    assert corpus.memos() == corpus.memos("*")


def test_a_purge_waits_for_every_memo_and_a_drop_takes_them_too(growing):
    cluster, corpus = growing(nodes=4)
    cluster.kill(away := corpus.memos()[0].parents[2].name)
    call, path = cluster.transport().call, "/v1/collections/c"
    (purge,) = call("POST", f"{path}/deletes", message={"ids": [ROWS - 1], "purge": True})["purges"]

    def state():
        return call("GET", f"{path}/purges/{purge['purge']}")["state"]

    eventually(lambda: state() == "waiting", 180, "the purge to wait")
    assert corpus.memos() == corpus.memos(away) != []
    cluster.up()
    eventually(lambda: state() == "done", 180, "the purge")
    assert not corpus.memos()

    corpus.result = corpus.points.select(K)
    assert corpus.refresh() < 0.5
    corpus.points.drop()
    eventually(lambda: not corpus.memos(), 180, "the memos to go")


def test_a_node_that_was_removed_may_have_missed_a_purge_and_brings_no_memo_back(growing):
    cluster, corpus = growing(nodes=4)
    cluster.kill(away := corpus.memos()[0].parents[2].name)
    cluster.transport().call("POST", "/v1/nodes/remove", message={"names": [away]})
    others = [path for path in corpus.memos() if path not in corpus.memos(away)]
    cluster.start(away)
    eventually(lambda: nodes(cluster).get(away), 60, "the node to join")
    assert corpus.memos() == others


def test_rows_that_go_bad_during_the_pass_leave_no_records(growing, world, monkeypatch):
    cluster, corpus = growing()
    recorded, damaged = exact.recorded, []

    def damaging(objective, points, *rest):
        """Some rows get their neighbours' bytes, in the file that this task has mapped."""
        sound = points[100:300].tobytes()
        for path in () if damaged else copies(cluster):
            if (place := path.read_bytes().find(sound)) >= 0 and not damaged:
                with path.open("r+b", buffering=0) as file:
                    os.pwrite(file.fileno(), points[300:500].tobytes(), place)
                    if points[100:300].tobytes() != sound:
                        damaged.append(path)
                    else:
                        os.pwrite(file.fileno(), sound, place)
        return recorded(objective, points, *rest)

    with world.everywhere():
        monkeypatch.setattr(exact, "recorded", damaging)
    for path in corpus.memos():
        path.unlink()
    result = corpus.points.select(K, refresh=corpus.result.job)
    plain = corpus.points.score(result.ids)
    assert damaged and (result.value, result.table) == (plain.value, plain.table)
    assert corpus.refresh() < 0.5


def test_records_of_earlier_releases_are_not_read(growing):
    """Those may have been made from damaged rows."""
    cluster, corpus = growing()
    cluster.down()
    for path in corpus.memos():
        path.rename(path.with_name(re.sub(r"\.r\d+-", ".r1-", path.name)))
    cluster.up()
    assert corpus.refresh() > 0.9 and corpus.refresh() < 0.5
