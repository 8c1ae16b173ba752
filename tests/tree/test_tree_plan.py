"""The tree's plan, on made-up reports: capacities, refusals and the largest sizes."""

import re

import msgspec
import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from medoid.errors import BadRequest, Error
from medoid.jobs import plan
from medoid.jobs.select import route
from medoid.jobs.select.leaves import LeafOrder, LeafReport, Part
from medoid.jobs.select.mergers import MergeOrder, MergeReport
from medoid.tree.costs import USUAL_MEMORY
from medoid.tree.packing import deal
from medoid.tree.tuning import TUNING
from tests.support.snapshot import job_of
from tests.support.tuning import tuned


def simulate(job, skew=0.0, kept=1.0, sample=None, edges=288, is_blind=False):
    """Every stage, and the picks that each task pulls. `skew` piles picks into few regions.

    If the leaves are blind, they send every row as a pick and, unrounded and unrouted, as demand.
    """
    rng, reports, stages = np.random.default_rng(0), {}, {}
    route.check_capacity(job)
    with tuned(TUNING, challenged_picks=0):  # as if that route had declined
        stage = stages["leaf"] = route.next_stage(job, reports)
    order = msgspec.msgpack.decode(stage.tasks[0].params, type=LeafOrder)
    budget, by_region, buckets = order.budget, job.request.routing != "hash", max(order.buckets, 1)
    chance = 1 / rng.permutation(np.arange(1.0, buckets + 1)) ** (skew * by_region)
    eligible = (np.array(job.rows) * kept).astype(int)
    picks = np.minimum(eligible, eligible if is_blind else budget.picks) * (order.buckets > 0)
    sampled = np.minimum(eligible, eligible if is_blind else sample or budget.rows) * (order.buckets > 0)
    has_rows = (not order.buckets) | (eligible * len(eligible) <= 1.1 * order.whole + 100 * len(eligible))
    has_coreset = (picks + sampled) * len(eligible) <= 4 * TUNING.flat_rows
    has_coreset |= not by_region or order.buckets < 2
    unrouted = sampled * (is_blind or not by_region)
    counts = np.stack(
        [rng.multinomial(n, chance / chance.sum()) for n in (picks, 6 * (sampled - unrouted))], 2
    )
    leaves = (
        LeafReport(
            partition=p,
            scanned=job.rows[p],
            candidates=int(eligible[p]),
            picks=int(picks[p]),
            sampled=int(sampled[p]),
            unrouted=int(unrouted[p]),
            bits=32 if is_blind else 8,
            has_rows=bool(has_rows[p]),
            has_coreset=bool(has_coreset[p]),
            left=float(eligible[p]),
            earned=(1e-6 if is_blind else 0.7) * int(eligible[p]),
            heaviest=1.0,
            width=4,
            packed_counts=row[: order.buckets].astype("<u4").tobytes(),
            packed_needs=(row[:, 0] * 0.5).tobytes(),
        )
        for p, row in enumerate(counts)
    )
    reports["leaf"] = [msgspec.msgpack.encode(leaf) for leaf in leaves]
    stage = route.next_stage(job, reports)
    # Counted from the pulls, not from what the plan says of itself. `Part` has the layout.
    held = np.zeros((len(counts), Part.ROUTED + 2 * buckets), int)
    if stage.name == "merge":
        held[:, Part.ROUTED :: 2] = counts[:, :, 0]
    elif stage.tasks[0].pulls[0].buckets[0] == Part.ROWS:
        assert has_rows.all()
        held[:, Part.ROWS] = eligible
    else:
        assert has_coreset.all()
        held[:, Part.PICKS] = picks
    pulled, loads, shares = np.zeros(held.shape, np.int8), [], {}
    for task in stage.tasks:
        # Mergers that share one leaf's bucket each take every so-manyth pick of it.
        is_merger = stage.name == "merge"
        first, step = (
            msgspec.msgpack.decode(task.params, type=MergeOrder).intake.part if is_merger else (0, 1)
        )
        blocks = [(slice(*pull.tasks), slice(*pull.buckets)) for pull in task.pulls]
        for block in blocks:
            pulled[block] += first == 0
        loads.append(len(range(first, sum(int(held[block].sum()) for block in blocks), step)))
        if step > 1:
            shares.setdefault((repr(blocks), step), []).append(first)
    assert all(sorted(firsts) == list(range(step)) for (_, step), firsts in shares.items())
    assert sum(loads) == held.sum()
    assert (pulled[held > 0] == 1).all()
    if stage.name == "merge":
        stages["merge"] = stage
        orders = [msgspec.msgpack.decode(task.params, type=MergeOrder) for task in stage.tasks]
        assert loads == [order.intake.picks for order in orders]
        worth = [np.sort(rng.random(order.wanted.count, "f4"))[::-1] for order in orders]
        reports["merge"] = [
            msgspec.msgpack.encode(MergeReport(each.tobytes(), np.full(len(each), edges, "u4").tobytes()))
            for each in worth
        ]
        stage = route.next_stage(job, reports)
        pulls = [pull for pull in stage.tasks[0].pulls if pull.stage == "merge"]
        loads.append(
            sum(
                len(each[slice(*pull.buckets or [None])])
                for pull in pulls
                for each in worth[slice(*pull.tasks)]
            )
        )
    assert loads[-1] == stage.picks >= min(job.request.k, eligible.sum())
    stages["root"] = stage
    return stages, loads


@settings(derandomize=True, deadline=None, max_examples=150)
@example(partitions=1, share=9, k=1, capacity=8, routing="region", skew=0, kept=1)
@given(
    partitions=st.integers(1, 300),
    share=st.integers(0, 5000),
    k=st.integers(1, 2000),
    capacity=st.integers(1, 50_000),
    routing=st.sampled_from(["hash", "region"]),
    skew=st.sampled_from([0, 1, 30]),
    kept=st.sampled_from([1, 0.3, 0.002]),
)
def test_a_capacity_is_kept_or_refused_with_one_that_works(
    partitions, share, k, capacity, routing, skew, kept
):
    request = {"k": k, "routing": routing, "where": None if kept == 1 else "day = 1"}
    try:
        _, loads = simulate(job_of((share,) * partitions, merge_capacity=capacity, **request), skew, kept)
    except BadRequest as refusal:
        capacity = int(re.search(r"capacity of (\d+) would do", str(refusal))[1])
        _, loads = simulate(job_of((share,) * partitions, merge_capacity=capacity, **request), skew, kept)
    assert max(loads) <= capacity


@pytest.mark.parametrize(
    ("partitions", "dim", "k"),
    [
        (1000, 64, 50_000),
        (1000, 64, 200_000),
        (10_000, 768, 50_000),
        (10_000, 768, 200_000),
        (10_000, 768, 10),
    ],
)
def test_the_largest_jobs_fit_in_three_rounds(partitions, dim, k):
    stages, loads = simulate(job_of((200_000,) * partitions, dim, k=k), skew=0.5)
    assert max(loads) <= 1_000_000
    assert stages["root"].round <= 3
    assert max(task.memory for stage in stages.values() for task in stage.tasks) <= plan.TASK_MEMORY


@pytest.mark.parametrize(
    ("k", "edges", "limit"), [(200_000, 600, plan.TASK_MEMORY), (50_000, 800, USUAL_MEMORY)]
)
def test_a_root_that_would_not_fit_takes_a_smaller_pool(k, edges, limit):
    root = simulate(
        job_of((200_000,) * 1000, k=k), sample=200_000 if limit > USUAL_MEMORY else None, edges=edges
    )[0]["root"]
    assert 0.99 * limit < root.tasks[0].memory <= limit


@pytest.mark.parametrize(
    ("partitions", "dim", "k", "routing", "is_blind"),
    [
        (1000, 64, 50_000, "region", False),
        (1000, 64, 1000, "region", True),
        (1000, 64, 1000, "hash", True),
        (6, 768, 20_000, "hash", False),
        (20, 768, 1000, "region", True),
        (20, 768, 1000, "hash", True),
        (500, 768, 50_000, "region", False),
        (10, 4096, 10, "region", False),
        (10, 4096, 5000, "region", True),
    ],
)
def test_no_merger_or_root_needs_more_than_is_usual(partitions, dim, k, routing, is_blind):
    job = job_of((200_000,) * partitions, dim, k=k, routing=routing)
    stages, _ = simulate(job, skew=0.5, is_blind=is_blind)
    assert (
        max(task.memory for name in stages.keys() - {"leaf"} for task in stages[name].tasks) <= USUAL_MEMORY
    )


def test_a_narrow_filter_gets_a_flat_plan():
    stages, _ = simulate(job_of((200_000,) * 1000, k=50_000, where="day = 1"), kept=0.001)
    assert list(stages) == ["leaf", "root"]
    assert stages["root"].round == 2


def test_a_leaf_that_missed_rows_stops_the_job():
    job = job_of((10, 10), k=2)
    reports = [LeafReport(partition=p, scanned=10 - p, candidates=5, has_rows=True) for p in range(2)]
    with pytest.raises(Error, match="partition 1 had 9 rows"):
        route.next_stage(job, {"leaf": [msgspec.msgpack.encode(report) for report in reports]})


def test_a_bucket_too_large_for_one_merger_is_split_by_leaves():
    counts = np.array([[1, 40, 0, 2]] * 10)
    loads = deal(counts, target=100, capacity=100)
    assert max(load.rows for load in loads) <= 100
    assert sum(load.rows for load in loads) == counts.sum()


def test_a_share_ten_times_larger_sends_no_more():
    small, large = (simulate(job_of((rows,) * 1000, k=50_000))[0]["merge"] for rows in (200_000, 2_000_000))
    assert (small.picks, small.demand) == (large.picks, large.demand)
    assert small.picks <= 1000 * 50_000 // 4
