"""Beside given points the leaves may send every row. The usual mergers then take those in turns."""

import msgspec
import numpy as np
import pytest

import medoid
from medoid.jobs import plan
from medoid.jobs.select.leaves import LeafOrder, LeafReport
from medoid.jobs.select.mergers import MergeOrder, MergeReport
from medoid.jobs.shares import lookup
from medoid.protocol.memory import fits
from medoid.tree.costs import USUAL_MEMORY, Costs
from medoid.tree.tuning import TUNING
from tests.support.shapes import normal, stars_among_served_rows
from tests.support.snapshot import job_of
from tests.support.tuning import tuned

LEAVES, ROWS = 10_000, 200_000


def planned(given, **request):
    """The stages up to the root for 2B x 768, if each leaf reports as one of a long tail did."""
    job = msgspec.structs.replace(job_of((ROWS,) * LEAVES, 768, **request), attachments={"given": given})
    reports, stages, by_hash = {}, {}, request.get("routing") == "hash"
    while (stage := plan.next_stage(job, reports)).name != "root":
        stages[stage.name] = stage
        if stage.name in ("trial", "leaf"):
            buckets = msgspec.msgpack.decode(stage.tasks[0].params, type=LeafOrder).buckets
            counts = np.full((buckets, 2), (ROWS // buckets, 0 if by_hash else 19_686 // buckets), "<u2")
            leaf = LeafReport(
                *(0, ROWS, ROWS, False),
                picks=int(counts[:, 0].sum()),
                sampled=1719,
                unrouted=1719 * by_hash,
                bits=2,
                left=1.0,
                earned=0.078,
                given=0.665,
                heaviest=1.0,
                width=2,
                packed_counts=counts.tobytes(),
            )
            needs = np.ones(buckets).tobytes()
            sent = [
                msgspec.structs.replace(leaf, partition=p, packed_needs=needs * (p < 64))
                for p in range(LEAVES)
            ]
        elif stage.name == "merge":
            counts = (
                msgspec.msgpack.decode(task.params, type=MergeOrder).wanted.count for task in stage.tasks
            )
            sent = [
                MergeReport(np.ones(n, "<f4").tobytes(), np.full(n, 170, "<u4").tobytes()) for n in counts
            ]
        else:
            sent = [lookup.Found(LEAVES * ROWS, LEAVES * ROWS, 0)] * LEAVES
        reports[stage.name] = list(map(msgspec.msgpack.encode, sent[: len(stage.tasks)]))
    return stages | {"root": stage}


@pytest.mark.parametrize("options", [{"k": 50_000}, {"k": 1000, "routing": "hash"}], ids=str)
def test_a_second_batch_of_two_billion_rows_is_planned_with_the_usual_mergers(options):
    stages = planned(50_000, **options)
    assert len(stages["merge"].tasks) <= TUNING.most_regions + TUNING.regions[1]
    assert fits(max(task.memory for stage in stages.values() for task in stage.tasks), 4 << 30)


def test_so_it_is_with_a_least_gain():
    root = planned(50_000, k=50_000, min_gain=10)["root"]
    assert root.round == 2 and root.tasks[0].memory < 1.5 * USUAL_MEMORY


@pytest.mark.parametrize("more", [{}, {"routing": "hash"}, {"min_gain": 0.01}], ids=str)
def test_hubs_last_through_the_turns(monkeypatch, more):
    monkeypatch.setattr(Costs, "most_picks", 9000)
    vectors, options = stars_among_served_rows()
    points = medoid.Points(vectors, partitions=100, threads=2)
    with tuned(TUNING, least_candidates=2048):
        result = points.select(30, **options, **more)
    assert any("in turns" in stage.reason for stage in result.trace) and result.rounds <= 3
    assert sum(result.gains) >= 0.9 * sum(points.score(range(30), given=options["given"]).gains)


def test_picks_that_earn_nothing_in_the_trial_do_not_make_every_row_a_sampled_one():
    options = {"given": range(300), "merge_capacity": 10_000, "partitions": 10, "threads": 2}
    sizes = {"rows": (1000, 1000), "rows_per_pick": (10, 10), "judge_rows": 1000, "least_candidates": 256}
    with tuned(TUNING, **sizes, most_visits=0):  # as in a job that is too large for rows to visit all regions
        trace = medoid.select(normal(0, 40_000, 8), 1, **options).trace
    assert "hubs are searched for" in "".join(stage.reason for stage in trace)
    assert next(stage.demand for stage in trace if stage.demand) < 20_000

    with tuned(TUNING, **sizes):
        trace = medoid.select(normal(0, 40_000, 8), 1, **options).trace
    merge = next(stage for stage in trace if stage.name == "merge")
    assert "hubs are searched for" in merge.reason
    # By default each sampled row visits every region, and is counted in each.
    assert merge.demand % merge.tasks == 0 and 1000 <= merge.demand // merge.tasks < 4000
