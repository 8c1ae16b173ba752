"""`downsample` in process, against greedy on every pair."""

import heapq

import numpy as np
import pytest

import medoid
from bench.generators import shapes
from medoid.jobs.downsample import linking
from medoid.jobs.regions import atlas
from tests.support.copies import assert_assigns, unit, with_small_regions

ROWS = 4_000


@pytest.fixture(autouse=True)
def small_regions(monkeypatch):
    with_small_regions(monkeypatch.setattr)


def rows_of(shape):
    if shape == "noise":
        return np.random.default_rng(0).standard_normal((ROWS, 24), np.float32)
    vectors = getattr(shapes, "Corpus" if shape == "pile" else shape)(ROWS, 32, seed=1).make(np.arange(ROWS))
    if shape == "pile":
        vectors[::3] = 1
    return vectors.astype(np.float32)


def greedy(scores, k):
    served, picks, heap = np.zeros(len(scores)), [], [(-np.inf, row) for row in range(len(scores))]
    while len(picks) < k:
        _, row = heapq.heappop(heap)
        if (entry := (-(scores[row] - served).clip(0).sum(), row))[0] > heap[0][0]:
            heapq.heappush(heap, entry)
        else:
            served = np.maximum(served, scores[row])
            picks.append(row)
    return picks


@pytest.mark.parametrize("shape", ["Corpus", "Duplicates", "Sheets", "HeavyCloud", "pile", "noise"])
def test_it_closes_most_of_the_gap_from_random_to_greedy_and_tells_its_value(shape, monkeypatch):
    vectors = rows_of(shape)
    scores = (unit(vectors) @ unit(vectors).T).clip(0)
    orders = np.random.default_rng(1).permutation(ROWS), greedy(scores, ROWS // 2)
    for room, least in (0, 0.5), (10 * ROWS, 0.5 if shape == "noise" else 0.9):
        monkeypatch.setattr(linking, "ONE_DISTRICT", room)
        for keep in 200, 2_000:
            found = medoid.downsample(vectors, keep, partitions=3)
            kept = assert_assigns(table := found.to_arrow(), vectors)
            assert (found.points, found.kept, len(kept), found.rounds) == (ROWS, keep, keep, 3)
            random, best, value = (scores[each[:keep]].max(0).sum() for each in (*orders, kept))
            assert value - random >= least * (best - random)
            assert found.assigned_value == pytest.approx(
                table["similarity"].to_numpy().clip(0).sum(), rel=1e-12
            )
            assert found.assigned_value <= value + 1e-6
            assert abs(found.value_estimate - value) <= 4 * found.value_error + 1e-6


def test_in_one_region_each_row_has_its_nearest_kept_row(monkeypatch):
    monkeypatch.undo()
    random = np.random.default_rng(0)
    vectors = (random.normal(size=(5, 32)).repeat(400, 0) + 0.2 * random.normal(size=(2000, 32))).astype("f4")
    found = medoid.downsample(vectors, 200)
    best = (unit(vectors) @ unit(vectors[assert_assigns(found.to_arrow(), vectors)]).T).max(axis=1)
    assert found.to_arrow().sort_by("id")["similarity"].to_numpy() == pytest.approx(best, abs=1e-6)
    assert (found.value_estimate, found.value_error) == (pytest.approx(found.assigned_value, rel=1e-12), 0)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no region sees a pick's whole gain: journal/downsample.md"
)
def test_it_closes_half_of_the_gap_on_noise_with_as_many_regions_as_picks(monkeypatch):
    monkeypatch.setattr(linking, "ONE_DISTRICT", 0)
    vectors, keep = rows_of("noise"), 40
    scores = (unit(vectors) @ unit(vectors).T).clip(0)
    kept = assert_assigns(medoid.downsample(vectors, keep).to_arrow(), vectors)
    random, best, value = (scores[each].max(0).sum() for each in (range(keep), greedy(scores, keep), kept))
    assert value - random >= 0.5 * (best - random)


@pytest.mark.parametrize("keep", ["1%", "100%", 10 * ROWS])
def test_rows_that_are_all_alike_are_kept_in_the_number_asked_for(keep):
    found = medoid.downsample(vectors := np.ones((ROWS, 5), np.float32), keep)
    assert len(assert_assigns(found.to_arrow(), vectors)) == (40 if keep == "1%" else ROWS)


def test_the_verdicts_depend_on_the_seed_and_on_neither_partitions_nor_threads(monkeypatch):
    monkeypatch.setattr(atlas, "_CELL", 4)  # as the map of a large collection is fitted
    monkeypatch.setattr(atlas, "_CELLS_TRIED", 2)
    first, *others = (
        medoid.downsample(rows_of("pile"), "30%", **options).to_arrow()
        for options in ({"partitions": 1, "threads": 1}, {"partitions": 40, "threads": 3}, {"seed": 1})
    )
    assert [first.equals(other) for other in others] == [True, False]


@pytest.mark.parametrize(("count", "kept"), [(1, 1), (2, 1), (1_500, 188)])
def test_the_share_is_of_the_rows_that_pass_the_filter(count, kept):
    vectors = rows_of("Corpus")
    found = medoid.downsample(vectors, "12.5%", attributes={"n": np.arange(ROWS)}, where=f"n < {count}")
    picks = assert_assigns(found.to_arrow(), vectors, range(count))
    value = (unit(vectors[:count]) @ unit(vectors[picks]).T).max(1).clip(0).sum()
    assert (len(picks), found.value_estimate, found.value_error) == (kept, pytest.approx(value, rel=1e-12), 0)


@pytest.mark.parametrize(
    "keep", [0, -1, 1.0, 30.5, "0%", "101%", "half", "", float("nan"), None, True, 3, 1e-4]
)
def test_a_bad_request_is_refused(keep):
    with pytest.raises(medoid.BadRequest, match="keep"):
        medoid.downsample(rows_of("noise"), keep)
