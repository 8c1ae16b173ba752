"""Under `coverage` no pick is idle while a row is left that a candidate could cover."""

import msgspec
import numpy as np
import pyarrow as pa
import pytest

import medoid
from medoid.greedy.tuning import TUNING as GREEDY
from medoid.jobs import sweep
from medoid.jobs.auto import parameter
from medoid.jobs.options import avoid
from medoid.jobs.select import idle_picks
from medoid.jobs.select.common import problem_of
from medoid.jobs.tasks import Inputs
from medoid.protocol.memory import fits
from medoid.tree import idle
from medoid.tree.coreset import Candidates
from medoid.tree.costs import USUAL_MEMORY
from medoid.tree.tuning import TUNING
from tests.support.snapshot import job_of
from tests.support.tuning import tuned

ROWS, PILES, LONE, K = 60_000, 100, 300, 500
ROW = np.arange(ROWS)
USUAL_BOX = int(3.2 * 2**30)
PIECE_BYTES = sweep.PIECE_BYTES
OPTIONS = {"objective": "coverage", "threshold": 0.95}
TREE = {"merge_capacity": 10_000}
ROUTES = {
    "all rows": {},
    "core-sets": {"merge_capacity": 50_000},
    "by region": TREE,
    "by hash": TREE | {"routing": "hash"},
    "given": TREE | {"given": range(0, ROWS, 1001)},
    "weights": TREE | {"weight": "w"},
    "target": TREE | {"candidates": "true"},
    "target apart": TREE | {"represent": "half = 0", "candidates": "@rest"},
    "target at once": {"candidates": "true"},
    "groups": TREE | {"balance": "one"},
    "whole groups": {"balance": "one"},
    "avoid": TREE | {"where": "id < 59999", "avoid": "id = 59999", "avoid_threshold": 1.0},
}


@pytest.fixture(scope="module")
def points():
    """Piles, and lone pairs with a row in each half."""
    rng = np.random.default_rng(0)
    pile = np.where(ROW < 2 * LONE, PILES + ROW // 2, rng.integers(PILES, size=ROWS))
    vectors = rng.normal(size=(PILES + LONE, 32))[pile] + 0.05 * rng.normal(size=(ROWS, 32))
    attributes = {"half": ROW % 2, "one": ROW * 0, "w": rng.uniform(1, 2, ROWS)}
    return medoid.Points(vectors.astype(np.float32), attributes=attributes, partitions=6, threads=2)


@pytest.fixture(autouse=True)
def small_samples(monkeypatch):
    """Which miss most of the lone rows, as those of a large job do."""
    monkeypatch.setattr(sweep, "PIECE_BYTES", 1 << 20)
    with (
        tuned(TUNING, rows=(4000, 4000), small_rows=4000, judge_rows=2048),
        tuned(GREEDY, least_pairs=1 << 22, least_rows=2048, rows_per_pick=8),
    ):
        yield


@pytest.mark.parametrize("route", ROUTES)
def test_an_ample_k_covers_every_row(points, route):
    result = points.select(K, **OPTIONS, **ROUTES[route])
    assert result.certified_share == pytest.approx(1, abs=1e-12) and result.rounds <= 3
    assert len(set(result.ids)) == K and 0 in result.gains


@pytest.mark.parametrize("route", ["by region", "target", "groups"])
def test_dropping_near_copies_keeps_one_of_each(points, route):
    result = points.select(K, min_gain=1, **OPTIONS, **ROUTES[route])
    assert (len(result.ids), result.value) == (PILES + LONE, ROWS)


@pytest.mark.parametrize("route", ["by region", "target", "groups"])
def test_a_job_of_any_size_keeps_its_rows_for_the_root(points, route):
    assert idle_picks.needs_rows(job_of((200_000,) * 1000, 64, k=50_000, balance="day", **OPTIONS))
    assert points.select(K, seed=1, **OPTIONS, **ROUTES[route]).value == ROWS


def test_an_ample_k_covers_a_target_if_only_some_shares_send_all_their_candidates():
    rng, options = np.random.default_rng(0), {"represent": "id < 200000", "candidates": "@rest"} | OPTIONS
    piles, lone = rng.normal(size=(50, 32)), rng.normal(size=(300, 32))
    rows = np.vstack(
        [piles[rng.integers(50, size=199_700)], lone, piles[rng.integers(50, size=59_700)], lone]
    )
    result = medoid.select(rows, K, partitions=8, threads=2, merge_capacity=60_000, **options)
    assert "leaf" in [stage.name for stage in result.trace] and result.value == 200_000


def test_too_few_picks_all_gain(points):
    assert min(points.select(PILES + LONE // 2, **OPTIONS, **TREE).gains) == 2


def test_rows_that_no_candidate_covers_do_not_hide_those_that_one_does():
    vectors = np.random.default_rng(0).normal(size=(ROWS, 32)).astype(np.float32)
    vectors[1:400:2] = vectors[:400:2]
    points = medoid.Points(vectors, attributes={"half": ROW % 2}, partitions=6, threads=2)
    with tuned(TUNING, evidence=0), tuned(GREEDY, rows_per_hub=1e-9):
        assert points.select(K, represent="half = 0", candidates="@rest", **OPTIONS).value == 200


@pytest.mark.parametrize("rows", [(170_000,), (200_000,) * 5], ids=["direct", "by-region"])
@pytest.mark.parametrize("k", [30_000, 50_000])
def test_a_root_that_had_the_usual_memory_still_fits_its_box(monkeypatch, rows, k):
    monkeypatch.setattr(sweep, "PIECE_BYTES", PIECE_BYTES)
    job = job_of(rows, 768, k=k, **OPTIONS)
    assert fits(idle_picks.cost(job, (USUAL_MEMORY, 0), sum(rows), max(rows))[0], USUAL_BOX)


@pytest.mark.parametrize("options", [{}, {"stratify": "day"}, {"candidates": "true"}], ids=str)
def test_the_sample_for_auto_fits_the_usual_box(options):
    job = job_of((200_000,) * 5, 768, k=200_000, objective="coverage", threshold="auto", **options)
    assert fits(parameter.memory(job), USUAL_BOX)


def test_every_row_that_may_not_be_picked_is_sought_however_large_the_job():
    """Of 3,000 rows of a target, a candidate covers only the last three."""
    vectors = np.random.default_rng(0).normal(size=(3000, 64)).astype(np.float32)
    is_candidate = np.arange(3013) >= 3000
    points = Candidates(pa.array(range(3013)), np.vstack([vectors, -vectors[:10], vectors[-3:]]))
    rows = idle.Rows(points, 1.0 - is_candidate, is_candidate)
    job = job_of((2_000_000,) * 1000, 768, k=10, candidates="true", **OPTIONS)
    picks = idle.replaced(
        problem_of(job, Inputs(None, {}, {})), points[np.arange(3000, 3010)], lambda: [rows], 100
    )
    assert len(picks) == 10 and set(picks.ids.to_pylist()) >= {3010, 3011, 3012}


def test_a_small_room_takes_more_passes():
    vectors = np.random.default_rng(0).normal(size=(300, 32)).astype(np.float32)
    vectors[:200] = vectors[0]
    rows = idle.Rows(Candidates(pa.array(range(300)), vectors), np.ones(300), np.ones(300, bool))
    problem = problem_of(job_of((300,), 32, k=120, **OPTIONS), Inputs(None, {}, {}))
    picks = idle.replaced(problem, rows.points[np.arange(120)], lambda: [rows], 10)
    assert set(picks.ids.to_pylist()) >= set(range(200, 300))


@pytest.mark.parametrize("route", ["by region", "by hash", "weights", "target", "groups"])
def test_an_ample_k_covers_every_row_beside_many_to_avoid(points, monkeypatch, route):
    monkeypatch.setattr(avoid, "_SECONDS", 0)
    result = points.select(K, **OPTIONS, **(ROUTES["avoid"] | ROUTES[route]))
    assert result.certified_share == pytest.approx(1, abs=1e-12)


@pytest.mark.parametrize("route", ["by region", "by hash", "weights", "target", "groups"])
def test_a_barred_row_is_covered_by_the_one_row_near_it_that_passes(monkeypatch, route):
    """Each arc has a row to avoid, two that it bars, one that covers those, and a pile beyond."""
    monkeypatch.setattr(avoid, "_SECONDS", 0)
    arcs, angles = 60, np.array([0, 0.1, 0.11, 0.4] + [0.65] * 6)[:, None]
    rng = np.random.default_rng(0)
    planes = np.linalg.qr(rng.normal(size=(arcs, 32, 2)))[0]
    vectors = rng.normal(size=(PILES, 32))[rng.integers(PILES, size=ROWS)]
    on_arcs = planes[:, None, :, 0] * np.cos(angles) + planes[:, None, :, 1] * np.sin(angles)
    vectors[: 10 * arcs] = on_arcs.reshape(-1, 32)
    attributes = {"bad": (10 * arcs > ROW) & (ROW % 10 == 0), "one": 1, "w": rng.uniform(1, 2, ROWS)}
    points = medoid.Points(vectors.astype(np.float32), attributes=attributes, partitions=6, threads=2)
    options = {"where": "not bad", "avoid": "bad", "avoid_threshold": 0.99} | OPTIONS | ROUTES[route]
    result = points.select(PILES + 2 * arcs, **options)
    assert result.certified_share == pytest.approx(1, abs=1e-12)
    assert all(each >= 10 * arcs or each % 10 >= 3 for each in result.ids)


@pytest.mark.parametrize(
    ("weight", "most"),
    [
        (None, 4),
        ("w", 100),
        pytest.param("w", 4, marks=pytest.mark.xfail(strict=True, reason="all are read")),
    ],
)
def test_the_root_reads_no_more_pieces_than_it_takes_to_trust_the_picks(weight, most):
    """Each piece has copies of one row, and lone rows. A late one has all that the second pick gains."""
    rng = np.random.default_rng(0)
    pile, rare = rng.normal(size=(2, 1, 32)).astype(np.float32)
    read = []

    def pieces():
        for number in range(20):
            read.append(number)
            vectors = np.vstack(
                [pile.repeat(6000, 0), np.random.default_rng(number + 1).normal(size=(50, 32))]
            )
            vectors[:10] = rare if number == 19 else pile
            ids = pa.array(np.arange(len(vectors)) + 10_000 * number)
            yield idle.Rows(Candidates(ids, vectors.astype(np.float32)), np.ones(6050), np.ones(6050, bool))

    job = job_of((6050,) * 20, 32, k=5, **OPTIONS)
    job = msgspec.structs.replace(job, request=msgspec.structs.replace(job.request, weight=weight))
    picks = Candidates(pa.array([0, 190_000, 1, 2, 3]), np.vstack([pile, rare, pile, pile, pile]))
    ids = idle.replaced(problem_of(job, Inputs(None, {}, {})), picks, pieces, 10).ids.to_pylist()
    assert ids[:2] == [0, 190_000] and all(each % 10_000 >= 6000 for each in ids[2:])
    assert len(read) <= most and (weight is None or len(read) >= 20)
