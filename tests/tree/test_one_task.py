"""Work that more machines should share, and that one task does. Each open case has a twin that holds."""

from collections import defaultdict
from unittest import mock

import numpy as np
import pyarrow as pa
import pytest

import medoid
from bench.generators.stream import unit
from bench.planted import plant
from medoid.jobs import plan
from medoid.jobs.select import folded, idle_picks, leaves, route, stored
from medoid.jobs.select.common import problem_of, sizes_of
from medoid.jobs.tasks import Inputs
from medoid.tree import idle, kept, merge
from medoid.tree.coreset import Candidates, Role
from medoid.tree.costs import Costs
from medoid.tree.sizes import Sizes
from medoid.tree.tuning import TUNING
from tests.support.snapshot import job_of
from tests.support.tuning import tuned

COVERAGE = {"objective": "coverage", "threshold": 0.9}


def open_case(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


def normal(seed, rows):
    return np.random.default_rng(seed).standard_normal((rows, 64), np.float32)


@pytest.mark.parametrize("lone", [50, open_case(0, "the last piece may have the one uncovered row")])
def test_the_root_reads_a_part_of_the_rows_however_few_are_uncovered(lone):
    pile, read = normal(0, 1), []

    def pieces():
        for number in range(1, 21):
            read.append(number)
            vectors = np.vstack([pile.repeat(6000, 0), normal(number, lone)])
            points = Candidates(pa.array(np.arange(len(vectors)) + 10_000 * number), vectors)
            yield idle.Rows(points, np.ones(len(points)), np.ones(len(points), bool))

    problem = problem_of(job_of((6000 + lone,) * 20, 64, k=3, **COVERAGE), Inputs(None, {}, {}))
    idle.replaced(problem, Candidates(pa.array(range(3)), pile.repeat(3, 0)), pieces, 10)
    assert 0 < len(read) <= 4


@pytest.mark.parametrize("covering", [1, open_case(0, "only all pairs show that no candidate covers a row")])
def test_the_root_compares_a_target_with_a_part_of_the_candidates(monkeypatch, covering):
    target, others = normal(0, 500), normal(1, 5000)
    others[: 500 * covering] = target[: 500 * covering]
    points, is_candidate = (
        Candidates(pa.array(range(5500)), np.vstack([target, others])),
        np.arange(5500) >= 500,
    )
    rows = idle.Rows(points, 1.0 - is_candidate, is_candidate)
    problem = problem_of(job_of((5500,), 64, k=5, candidates="true", **COVERAGE), Inputs(None, {}, {}))
    monkeypatch.setattr(idle, "cover", comparing := mock.Mock(wraps=idle.cover))
    pieces = [rows[part] for part in np.split(np.arange(5500), 11)]
    idle.replaced(problem, points[np.arange(5495, 5500)], lambda: pieces, 500)
    assert sum(len(call.args[1]) * len(call.args[2]) for call in comparing.call_args_list) < 500 * 5000 / 2


@pytest.fixture(scope="module")
def piles():
    """Ten of 1,500 rows, and 190 small ones."""
    row = np.arange(20_000)
    vectors = normal(0, 200)[np.where(row < 15_000, row % 10, 10 + row % 190)] + 0.1 * normal(1, 20_000)
    return medoid.Points(vectors, partitions=8, threads=2)


@pytest.fixture
def read(monkeypatch):
    """The IDs that the root reads, in a job that counts as large."""
    usual, ids = idle_picks.rows_in, set()

    def rows_in(*arguments):
        for piece in usual(*arguments):
            ids.update(piece.points.ids.to_pylist())
            yield piece

    monkeypatch.setattr(idle_picks, "rows_in", rows_in)
    with tuned(TUNING, kept_numbers=64 * 4000, kept_per_pick=4):
        yield ids


@pytest.mark.parametrize("k", [10, 100])
def test_the_root_reads_a_part_of_the_rows_for_a_least_gain(piles, read, k):
    assert piles.select(k, min_gain=1000, merge_capacity=3000, **COVERAGE).gains == [1500] * 10
    assert 0 < len(read) <= 5000


@pytest.mark.parametrize("options", [{}, {"weight": "w"}, {"given": [0, 1]}, {"min_gain": 1}], ids=str)
def test_leaves_with_many_lone_rows_keep_a_sample_that_leaves_no_pick_idle(read, monkeypatch, options):
    row = np.arange(20_000)
    vectors = np.where(row[:, None] < 15_000, normal(0, 10)[row % 10], 0) + 0.1 * normal(1, 20_000)
    points = medoid.Points(vectors, attributes={"w": 1.0 + row % 3}, partitions=8, threads=2)
    monkeypatch.setattr(route, "decide", deciding := mock.Mock(wraps=route.decide))
    result = points.select(300, merge_capacity=3000, **COVERAGE, **options)
    assert len(result.ids) == 300 and min(result.gains) >= 1
    assert 0 < deciding.call_args.args[1].count("kept") <= 6000


def test_a_large_groups_task_reads_a_sample_too(read, monkeypatch):
    vectors = np.where(np.arange(20_000)[:, None] < 15_000, normal(0, 1), 0) + 0.1 * normal(1, 20_000)
    points = medoid.Points(vectors, attributes={"one": 1}, partitions=8, threads=2)
    monkeypatch.setattr(idle, "replaced", replacing := mock.Mock(wraps=idle.replaced))
    assert points.select(100, balance="one", merge_capacity=3000, **COVERAGE).value == 15_099
    assert 0 < sum(map(len, replacing.call_args.args[2]())) <= 4000


@pytest.mark.parametrize("options", [{}, {"min_gain": 1}], ids=str)
def test_leaves_keep_every_row_if_k_may_cover_them_all(read, options):
    vectors = normal(0, 210)[np.maximum(np.arange(20_000) % 10, 209 - np.arange(20_000))]
    with tuned(TUNING, rows=(2000, 2000), small_rows=2000, least_candidates=256, candidates_per_pick=(4, 4)):
        result = medoid.select(vectors, 300, merge_capacity=3000, partitions=8, **COVERAGE, **options)
    assert result.value == 20_000


@pytest.mark.parametrize("threshold", [0.7, 0.9, 0.99])
@pytest.mark.parametrize("options", [{}, {"weight": "w"}, {"balance": "one"}], ids=str)
def test_an_ample_k_covers_lone_rows_beside_rows_that_only_hubs_cover(read, options, threshold):
    """Ten hubs with 400 spokes each, ten piles and 200 lone rows."""
    first, row, cosine = unit(normal(2, 220)), np.arange(20_000), threshold + (1 - threshold) / 10
    hubs, aside = first[:10].repeat(400, 0), normal(3, 4000)
    spokes = cosine * hubs + (1 - cosine**2) ** 0.5 * unit(aside - hubs * (aside * hubs).sum(1)[:, None])
    vectors = np.vstack([first, spokes, first[10:20].repeat(1578, 0)])
    points = medoid.Points(vectors, attributes={"w": 1.0 + row % 3, "one": 1}, partitions=8, threads=2)
    with tuned(TUNING, rows=(2000, 2000), small_rows=2000, least_candidates=256, candidates_per_pick=(4, 4)):
        result = points.select(300, merge_capacity=3000, objective="coverage", threshold=threshold, **options)
    assert result.value == (39_999 if "weight" in options else 20_000)


def test_spokes_at_the_very_threshold_do_not_pass_for_lone_rows():
    """Each hub has the corners of a simplex, so all their pairs are just under the threshold's square."""
    corners = np.c_[np.full(16, 0.9001), (1 - 0.9001**2) ** 0.5 * unit(np.eye(16) - 1 / 16)]
    spokes = np.vstack([corners @ np.linalg.qr(normal(hub, 64))[0][:17] for hub in range(50)])
    problem = problem_of(job_of((800,) * 8, 64, k=60, **COVERAGE), Inputs(None, {}, {}))

    def keeps_all(vectors):
        rows = problem.fitted_opening(vectors.astype(np.float32), None, None)[0]
        with tuned(TUNING, kept_numbers=0, kept_per_pick=8):
            return kept.sample(problem, rows, np.ones(800, bool), 64, 8) is None

    assert keeps_all(spokes) and not keeps_all(normal(0, 800))


def test_a_sample_for_a_least_gain_has_the_picks_of_a_far_shorter_list(read):
    """Each of ten hubs has twenty arms, and the best 200 picks are the arms."""
    rng, options = np.random.default_rng(0), {"objective": "rbf", "gamma": 1.2}
    hubs = rng.normal(size=(10, 64)) * 3
    arms = np.concatenate([hub + np.linalg.qr(rng.normal(size=(64, 20)))[0].T for hub in hubs])
    vectors = np.vstack([hubs, arms[np.arange(100_000) % 200] + 0.005 * normal(1, 100_000)])
    points = medoid.Points(vectors.astype(np.float16), partitions=8, threads=2)
    result = points.select(200, min_gain=2000, merge_capacity=20_000, **options)
    assert sorted(result.ids) == list(range(10)) and len(read) <= 6000


@pytest.mark.parametrize("least", [None, open_case(1, "the mergers' round goes to scoring what stays")])
def test_mergers_share_the_search_beside_given_points(piles, least):
    result = piles.select(100, given=[0, 1], min_gain=least, merge_capacity=1000, **COVERAGE)
    assert any(stage.name == "merge" and stage.tasks > 1 for stage in result.trace)


def test_each_of_800_machines_can_have_a_merger():
    for dim in 64, 768:
        sizes = sizes_of(job_of((200_000,) * 10_000, dim, k=50_000))
        assert 700 <= sizes.buckets(sizes.budget(10_000)) <= 800


def test_a_leaf_with_few_eligible_rows_makes_no_core_set(piles, monkeypatch):
    monkeypatch.setattr(leaves, "coreset", None)
    assert piles.select(10, where="id < 1000", merge_capacity=3000, **COVERAGE).value == 1000


def test_leaves_that_wrongly_made_no_core_set_run_again_for_the_same_subset(piles, monkeypatch):
    usual = piles.select(10, merge_capacity=3000)
    monkeypatch.setattr(Sizes, "bare", 2500)
    result = piles.select(10, merge_capacity=3000)
    assert leaves.FULL in [stage.name for stage in result.trace] and result.ids == usual.ids


@pytest.fixture
def held(monkeypatch):
    """The bytes of each stage's outputs."""
    usual, sizes = plan.run_task, defaultdict(list)

    def run_task(job, stage, task, inputs):
        sizes[stage].append((output := usual(job, stage, task, inputs)).table.nbytes)
        return output

    monkeypatch.setattr(plan, "run_task", run_task)
    return sizes


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"exclude": range(5, 20_000, 7), "given": [3], "weight": "w", "where": "w < 3"},
        {"min_gain": 1, "avoid": "id = 4", "avoid_threshold": 0.9},
        {"balance": "half"},
        {"candidates": "w < 3"},
    ],
    ids=str,
)
def test_large_leaves_copy_no_rows_and_the_root_reads_the_same_from_storage(held, options):
    row = np.arange(20_000)
    vectors, attributes = (
        normal(0, 210)[np.maximum(row % 10, 209 - row)],
        {"w": 1.0 + row % 3, "half": row % 2},
    )
    points, results = medoid.Points(vectors, attributes=attributes, partitions=8, threads=2), []
    with (
        tuned(TUNING, rows=(2000, 2000), small_rows=2000, least_candidates=256, candidates_per_pick=(4, 4)),
        tuned(TUNING, kept_numbers=64 * 1000, kept_per_pick=2),
    ):
        for spares in (lambda *_: False), stored.spares:
            held.clear()
            with mock.patch.object(stored, "spares", spares):
                ids = points.select(300, merge_capacity=3000, **COVERAGE, **options).ids
            results.append((ids, sum(held["leaf"] + held["target"])))
    (copied, before), (read, after) = results
    assert read == copied and before - after > 0.5 * vectors.nbytes


def test_a_root_that_runs_the_mergers_may_pull_for_several_at_once(piles, monkeypatch):
    usual = piles.select(300, min_gain=5, merge_capacity=3000)
    monkeypatch.setattr(folded, "_MANY_SLICES", 0)
    monkeypatch.setattr(folded, "_SPAN_BYTES", 3_000_000)
    monkeypatch.setattr(folded, "_pulls", pulling := mock.Mock(wraps=folded._pulls))
    assert piles.select(300, min_gain=5, merge_capacity=3000).ids == usual.ids
    totals, mergers, spans = pulling.call_args.args
    assert len(spans) > 1 and len(pulling(totals, mergers, spans)) < len(pulling(totals, mergers, []))


@pytest.mark.parametrize("routed", [0, 1], ids=["no leaf routes", "some do"])
def test_mergers_that_read_all_the_rows_take_several_regions_and_each_row_once(monkeypatch, routed):
    data = plant("hub-13", k=100)
    monkeypatch.setattr(Sizes, "buckets", lambda *_: 64)
    monkeypatch.setattr(Costs, "most_visits", lambda _, rows, *__: rows % 2 * routed * 10**9)
    monkeypatch.setattr(merge, "offers", offering := mock.Mock(wraps=merge.offers))
    result = medoid.select(
        data[:], 100, partitions=8, merge_capacity=len(data) // 2, threads=2, **data.objective
    )
    assert 16 <= offering.call_count <= 32 and result.value > 0.8 * data.optimum
    samples = [call.args[3].rows for call in offering.call_args_list]
    assert all(len(np.unique(rows["number"])) == len(rows) for rows in samples)
    assert sum(np.count_nonzero(rows["role"] == Role.HOME) for rows in samples) == len(data)
