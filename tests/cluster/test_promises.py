"""Promises 1 to 4 in their plain cases, on real processes."""

import numpy as np
import pytest

import medoid
from bench import check
from bench.corpus import Corpus
from medoid.errors import Unavailable

DATA = Corpus(24_000, dim=32, seed=5)
PARTITIONS = 12
TREES = [{"routing": "hash", "merge_capacity": 2_000}, {"routing": "region", "merge_capacity": 4_000}, {}]


def load(cluster, name="points", order=slice(None)):
    collection = cluster.client().create_collection(name, dim=DATA.dim, partitions=PARTITIONS)
    for ids in np.array_split(np.arange(len(DATA))[order], 5):
        collection.insert(ids, DATA[ids])
    collection.snapshot("v1")
    return collection


def answers(collection):
    results = [collection.select(200, snapshot="v1", seed=3, recompute=True, **tree) for tree in TREES]
    return [(result.ids, result.gains, result.represents, result.value) for result in results]


@pytest.fixture(scope="module")
def expected():
    results = [medoid.select(DATA[:], k=200, seed=3, partitions=PARTITIONS, **tree) for tree in TREES]
    assert [result.rounds for result in results] == [3, 3, 2]
    return [(result.ids, result.gains, result.represents, result.value) for result in results]


@pytest.fixture(scope="module")
def points(cluster):
    return load(cluster)


def test_an_acknowledged_insert_survives_killing_everything_and_losing_a_machine(start_cluster):
    cluster = start_cluster(nodes=4)
    collection = cluster.client().create_collection("fresh", dim=DATA.dim, partitions=PARTITIONS)
    for machine, ids in enumerate(np.arange(300).reshape(3, 100)):
        collection.insert(ids, DATA[ids])
        cluster.kill("node", "coordinator", "etcd")
        cluster.wipe(f"node-{machine}")
        cluster.up()
        assert sorted(collection.select(1_000).ids) == list(range(ids[-1] + 1))
        cluster.wait_healthy()


def test_the_cluster_agrees_with_the_in_process_mode(points, expected):
    assert answers(points) == expected


def test_the_subset_is_the_same_after_a_full_restart(cluster, points, expected):
    cluster.down()
    cluster.up()
    assert answers(points) == expected


def test_the_subset_is_the_same_with_a_machine_dead(cluster, points, expected):
    cluster.kill("m1")
    try:
        assert answers(points) == expected
    finally:
        cluster.up()


@pytest.mark.parametrize(("nodes", "kernel"), [(3, "portable"), (7, "avx2"), (5, "numpy")])
def test_the_subset_is_the_same_on_other_nodes_and_kernels(
    start_cluster, monkeypatch, expected, nodes, kernel
):
    monkeypatch.setenv("MEDOID_KERNEL", kernel)
    assert answers(load(start_cluster(nodes=nodes), order=slice(None, None, -1))) == expected


@pytest.mark.parametrize(
    "objective", [{}, {"objective": "rbf", "gamma": 2.0}, {"objective": "coverage", "threshold": 0.8}]
)
def test_the_value_is_that_of_a_separate_computation(points, objective):
    result = points.select(300, snapshot="v1", merge_capacity=5_000, **objective)
    assert len(set(result.ids)) == 300
    assert result.points == len(DATA) == sum(result.represents) or objective
    assert result.value == pytest.approx(check.value(DATA, DATA[result.ids], **objective), rel=1e-9)
    assert sum(result.gains) == pytest.approx(result.value, rel=1e-9)


def test_a_job_is_delayed_while_copies_are_away_and_refused_when_they_are_gone(start_cluster, expected):
    cluster = start_cluster(nodes=4)
    collection = load(cluster)
    # The manifest may be on just these three. A coordinator that has not read it names it, not a partition.
    for url in cluster.urls:
        medoid.Client(url, cluster.token).collection("points").describe("v1")
    cluster.kill("node-0", "node-1", "node-2")
    job = collection.submit(200, snapshot="v1", seed=3)
    with pytest.raises(Unavailable, match=r"partition \d+ .* is out of reach"):
        collection.select(100, snapshot="v1", timeout=8)
    assert not job.done()
    cluster.up()
    assert job.wait().ids == expected[-1][0]

    cluster.wipe("node-0", "node-1", "node-2", "node-3")
    cluster.up()
    refused = cluster.run("select", "points@v1", "-k", 100, "--timeout", 8, code=3)
    assert not refused.stdout
