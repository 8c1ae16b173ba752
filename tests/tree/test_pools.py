"""Small leaves hand their rows to pools."""

import os
from functools import cache

import numpy as np

import medoid
from bench.corpus import Corpus
from bench.generators.stream import unit
from medoid.jobs.select import leaves, pools
from medoid.tree.tuning import TUNING
from tests.support.cluster import Cluster
from tests.support.tuning import tuned

DATA = Corpus(12_000)
SMALL = {"whole_numbers": 64 * 4000, "pool_rows": 1500}


@cache
def points():
    return medoid.Points(DATA[:], partitions=60, threads=2)


def rounds(result):
    return {stage.name: stage.round for stage in result.trace}


def test_pools_take_the_place_of_the_small_leaves_greedy(monkeypatch):
    whole = points().select(20, where="id >= 3000")
    monkeypatch.setattr(leaves, "coreset", None)
    with tuned(TUNING, **SMALL):
        result = points().select(20, where="id >= 3000")
    assert rounds(result).items() >= {"leaf": 1, "pool": 2, "root": 3, "score": 3}.items()
    assert result.rounds == 3 and result.points == 9000 and min(result.ids) >= 3000
    chance = whole.random_value_estimate
    assert result.value - chance >= 0.85 * (whole.value - chance)


def test_pools_work_if_the_capacity_would_hold_more_rows_than_a_root_takes_whole():
    with tuned(TUNING, whole_rows=4000, pool_rows=1500):
        assert "pool" in rounds(points().select(20))


def test_pools_find_hubs_among_noise():
    rng = np.random.default_rng(0)
    vectors = unit(rng.standard_normal((8000, 512), np.float32))
    vectors[5:4000] += vectors[np.arange(3995) % 5] / 2
    rows = medoid.Points(vectors, partitions=200, threads=2)
    with tuned(TUNING, whole_numbers=512 * 3000, pool_rows=1500):
        result = rows.select(5)
    assert "pool" in rounds(result) and sorted(result.ids) == list(range(5))


def test_the_leaves_run_again_if_the_root_has_no_room_for_the_pools_picks(monkeypatch):
    monkeypatch.setattr(pools, "USUAL_MEMORY", 0)
    with tuned(TUNING, **SMALL):
        result = points().select(20)
    with tuned(TUNING, **SMALL, pooled_leaf=0):
        assert leaves.FULL in rounds(result) and result.ids == points().select(20).ids


def test_a_cluster_pools_as_one_process_does(tmp_path):
    setup = f"from medoid.tree.tuning import TUNING; vars(TUNING).update({SMALL})"
    (tmp_path / "sitecustomize.py").write_text(setup)
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.env["PYTHONPATH"] = os.fspath(tmp_path)
        cluster.up(nodes=3, machines=3)
        collection = cluster.client().create_collection("points", dim=64, partitions=60)
        collection.insert(np.arange(len(DATA)), DATA[:])
        result = collection.select(20, where="id >= 3000")
    with tuned(TUNING, **SMALL):
        alone = medoid.select(DATA[:], 20, where="id >= 3000", partitions=60, threads=2)
    assert "pool" in rounds(result) and result.ids == alone.ids
