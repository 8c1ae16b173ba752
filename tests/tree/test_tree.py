"""Whole jobs through each shape of tree: valid, repeatable, and near exact greedy."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

import medoid
from bench import check
from bench.corpus import Corpus
from bench.generators.shapes import HeavyCloud
from medoid.errors import BadRequest, Error
from medoid.jobs import plan
from medoid.jobs.select import by_region, direct, intake, leaves, route
from medoid.jobs.tasks import Inputs
from medoid.kernels._native import KERNELS
from tests.support.snapshot import Snapshot

OBJECTIVES = [{}, {"objective": "rbf", "gamma": 1.1}, {"objective": "coverage", "threshold": 0.56}]
TREES = [("region", None, 2), ("region", 3000, 3), ("hash", None, 2), ("hash", 1500, 3)]


@pytest.fixture(scope="module")
def corpus():
    return Corpus(12_000)[:]


def exact_greedy(vectors, k, objective="cosine", gamma=None, threshold=None):
    """The value of plain lazy greedy, for vectors of length 1."""
    similarity = vectors @ vectors.T
    if objective != "cosine":
        similarity = np.exp(2 * gamma * (similarity - 1)) if objective == "rbf" else similarity >= threshold
    cover, bounds = np.zeros(len(vectors), np.float32), np.full(len(vectors), np.inf)
    for _ in range(k):
        best = -1
        while best != (best := bounds.argmax()):
            bounds[best] = np.maximum(similarity[best] - cover, 0).sum()
        cover = np.maximum(cover, similarity[best])
    return cover.sum(dtype=float)


@pytest.mark.parametrize("objective", OBJECTIVES, ids=["cosine", "rbf", "coverage"])
def test_every_tree_closes_most_of_the_gap(corpus, objective):
    k, rng = 60, np.random.default_rng(0)
    greedy = exact_greedy(corpus, k, **objective)
    random = np.mean([check.value(corpus, rng.choice(corpus, k), workers=1, **objective) for _ in range(5)])
    points = medoid.Points(corpus, partitions=50, threads=2)
    for routing, capacity, rounds in TREES:
        result = points.select(k, routing=routing, merge_capacity=capacity, **objective)
        assert result.rounds == rounds
        assert (result.value - random) / (greedy - random) >= (0.9 if routing == "region" else 0.5), routing


@pytest.mark.parametrize(("routing", "capacity", "rounds"), TREES)
def test_neither_threads_nor_the_order_of_rows_change_the_subset(corpus, routing, capacity, rounds):
    request = {"k": 60, "seed": 3, "routing": routing, "merge_capacity": capacity}
    shuffled = np.random.default_rng(0).permutation(len(corpus))
    by_source = medoid.Points(corpus, partitions=20, threads=1).select(**request)
    mixed = medoid.Points(corpus[shuffled], ids=shuffled, partitions=20, threads=3).select(**request)
    assert list(by_source.ids) == list(mixed.ids)


@pytest.mark.parametrize("objective", OBJECTIVES, ids=["cosine", "rbf", "coverage"])
@pytest.mark.parametrize("routing", ["region", "hash"])
def test_every_kernel_gives_the_same_subset(corpus, monkeypatch, routing, objective):
    subsets = set()
    for kernel in KERNELS:
        monkeypatch.setenv("MEDOID_KERNEL", kernel)
        points = medoid.Points(corpus[::4], partitions=8, threads=2)
        subsets.add(tuple(points.select(20, routing=routing, merge_capacity=120, **objective).ids))
    assert len(subsets) == 1


@pytest.mark.parametrize("routing", ["region", "hash"])
@pytest.mark.parametrize("blur", [0, 1e-3])
def test_copies_of_one_point_neither_overfill_a_merger_nor_crowd_out_the_rest(monkeypatch, routing, blur):
    rng, k, capacity = np.random.default_rng(1), 100, 1500
    centres = rng.normal(size=(k, 32))
    cluster = np.append(np.zeros(20_000, int), np.arange(1000) % (k - 1) + 1)
    vectors = (centres[cluster] + blur * rng.normal(size=(len(cluster), 32))).astype(np.float32)
    received = []

    def watched(reported, picks, rows):
        received.append(picks)
        leaves.check_intake(reported, picks, rows)

    for module in by_region, direct, intake:
        monkeypatch.setattr(module, "check_intake", watched)
    result = medoid.Points(vectors, partitions=40, threads=2).select(
        k, routing=routing, merge_capacity=capacity
    )
    assert result.rounds == 3
    assert max(received) <= capacity
    assert len(set(cluster[result.ids])) == k


def test_picks_follow_weight_into_a_small_region(corpus):
    heavy = corpus @ corpus[0] > np.quantile(corpus @ corpus[0], 0.95)
    points = medoid.Points(corpus, attributes={"w": np.where(heavy, 1e4, 1.0)}, partitions=20, threads=2)
    flat, through = (points.select(150, weight="w", merge_capacity=capacity) for capacity in (None, 2000))
    # A light row may be the best centre of some heavy ones. But no pick is spent on light rows alone.
    for_heavy = np.maximum.accumulate(corpus[heavy] @ corpus[through.ids].T, axis=1).sum(0, dtype=float)
    assert np.diff(for_heavy).min() > 0.1
    assert through.value >= 0.99 * flat.value


@pytest.mark.parametrize(("routing", "capacity", "rounds"), TREES)
def test_picks_avoid_what_the_given_points_cover(routing, capacity, rounds):
    rng = np.random.default_rng(2)
    cluster = np.arange(8000) % 160
    cluster[cluster >= 120] %= 40  # the given clusters are the largest
    vectors = (rng.normal(size=(120, 32))[cluster] + 0.05 * rng.normal(size=(8000, 32))).astype(np.float32)
    points = medoid.Points(vectors, partitions=30, threads=2)
    result = points.select(80, given=list(range(40)), routing=routing, merge_capacity=capacity)
    assert set(cluster[result.ids]) == set(range(40, 120))


@settings(derandomize=True, deadline=None, max_examples=60)
@given(
    points=st.integers(1, 1500),
    partitions=st.integers(1, 24),
    dim=st.sampled_from([1, 2, 9, 40]),
    k=st.integers(1, 80),
    capacity=st.integers(1, 600),
    routing=st.sampled_from(["hash", "region"]),
    objective=st.sampled_from(["cosine", "rbf", "coverage"]),
    id_type=st.sampled_from(["int64", "string"]),
    weighed=st.sampled_from([None, 0.0, 0.5]),
    kept=st.sampled_from([1, 0.5, 0.01]),
)
def test_any_job_gives_distinct_eligible_picks_or_a_refusal(
    points, partitions, dim, k, capacity, routing, objective, id_type, weighed, kept
):
    weights = 1.0 * (np.random.default_rng(0).random(points) < (weighed or 0))
    snapshot = Snapshot(points, partitions, dim=dim, id_type=id_type, vector_type="float16", weights=weights)
    eligible = max(1, int(kept * points))
    request = {"k": k, "routing": routing, "merge_capacity": capacity, "objective": objective}
    request |= {"cosine": {}, "rbf": {"gamma": 1.0}, "coverage": {"threshold": 0.9}}[objective]
    job = snapshot.job(
        "select", where=f"row < {eligible}", weight=None if weighed is None else "w", **request
    )
    try:
        rows = snapshot.rows_of(snapshot.run(job).table["$id"])
    except BadRequest as refusal:
        assert "would do" in str(refusal)
        assert capacity < eligible
        return
    assert len(set(rows)) == len(rows) == min(k, eligible)
    assert max(rows) < eligible


def test_a_merge_that_lacks_a_leaf_fails():
    snapshot = Snapshot(300, 3)
    job = snapshot.job("select", k=5)
    outputs = [
        plan.run_task(job, "leaf", task, Inputs(snapshot.share(task.partition), {}, {}))
        for task in route.next_stage(job, {}).tasks
    ]
    (task,) = route.next_stage(job, {"leaf": [leaf.report for leaf in outputs]}).tasks
    pulled = {"sent": [[leaf.slice(task.pulls[0].buckets) for leaf in outputs[1:]]]}
    with pytest.raises(Error, match="sources reported"):
        plan.run_task(job, "root", task, Inputs(None, pulled, {}))


def test_the_frame_depends_on_the_rows_alone():
    frames = []
    for partitions in (1, 7):
        snapshot = Snapshot(5000, partitions)
        frames.append(snapshot.run(snapshot.job("frame")).table)
    assert frames[0].equals(frames[1])
    assert frames[0]["unit"].unique().to_pylist() == [True, False]


def test_rows_that_all_lie_in_one_partition_still_give_k_picks():
    snapshot = Snapshot(200_000, 40)
    others = snapshot.table["row"].to_numpy()[snapshot.offsets[2] :]
    stages = []
    job = snapshot.job("select", k=9000, merge_capacity=60_000)
    rows = snapshot.rows_of(snapshot.run(job, on_stage=stages.append, exclude=others).table["$id"])
    assert len(set(rows) - set(others.tolist())) == 9000


@pytest.mark.parametrize("objective", OBJECTIVES, ids=["cosine", "rbf", "coverage"])
def test_a_root_with_edges_alone_closes_most_of_the_gap(corpus, objective):
    points = medoid.Points(corpus, partitions=4, threads=2)
    whole, through = (points.select(2000, merge_capacity=capacity, **objective) for capacity in (None, 8000))
    assert "edges" in next(stage.reason for stage in through.trace if stage.name == "root")
    # With six points a pick, every neighbour across a border counts. A real job has hundreds.
    assert through.value >= whole.value - 0.2 * (whole.value - whole.random_value_estimate)


@pytest.mark.parametrize("objective", OBJECTIVES, ids=["cosine", "rbf", "coverage"])
def test_a_root_with_too_many_rows_for_swaps_loses_little(corpus, objective, monkeypatch):
    points = medoid.Points(corpus, partitions=4, threads=2)
    usual = points.select(200, merge_capacity=4000, **objective)
    monkeypatch.setattr("medoid.tree.root.may_swap", lambda rows: False)
    monkeypatch.setattr("medoid.tree.root._SPARSE", 1000)
    monkeypatch.delattr("medoid.tree.edge_wire.Edges.graph")  # so its greedy must run on the words
    quick = points.select(200, merge_capacity=4000, **objective)
    assert quick.finalist == "root"
    assert quick.value >= usual.value - 0.05 * (usual.value - usual.random_value_estimate)


@pytest.mark.parametrize("swaps", [True, False])
def test_a_root_with_edges_alone_keeps_clusters_that_the_stand_ins_already_cover(swaps, monkeypatch):
    monkeypatch.setattr("medoid.tree.root.may_swap", lambda rows: swaps)
    rng = np.random.default_rng(3)
    cluster = (500 * rng.random(20_000) ** 2).astype(int)
    vectors = (rng.normal(size=(500, 32))[cluster] + 0.1 * rng.normal(size=(20_000, 32))).astype(np.float32)
    result = medoid.Points(vectors, partitions=4, threads=2).select(600, merge_capacity=8000)
    assert len(set(cluster[result.ids])) == 500


@pytest.mark.parametrize("objective", OBJECTIVES[:2], ids=["cosine", "rbf"])
@pytest.mark.parametrize("distinct", [12_000, 25])
def test_leaves_that_send_few_picks_lose_little(corpus, objective, distinct):
    points = medoid.Points(corpus[np.arange(len(corpus)) % distinct], partitions=2, threads=2)
    whole, cut = (points.select(30, merge_capacity=capacity, **objective) for capacity in (None, 500))
    assert len(set(cut.ids)) == 30
    assert cut.value >= 0.97 * whole.value


def test_leaves_with_far_fewer_rows_than_k_set_ceilings_that_picks_can_beat():
    points = medoid.Points(HeavyCloud(30_000, 64, 3)[:], partitions=400, threads=2)
    whole, through = (points.select(2000, merge_capacity=capacity) for capacity in (None, 10_000))
    # It has 0.78 of that gain, and 0.28 if distances are taken to shrink as they begin to.
    assert through.value >= whole.value - 0.3 * (whole.value - whole.random_value_estimate)
