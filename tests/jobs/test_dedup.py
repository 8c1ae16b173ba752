"""`dedup` in process. Regions are made small, so that few rows meet many borders."""

import datetime

import numpy as np
import pytest

import medoid
from medoid.jobs.dedup import borders, plan
from medoid.jobs.dedup.copies import Finder, Rows
from medoid.jobs.regions import atlas, numbering
from medoid.kernels.codes import Space
from tests.support.copies import assert_covers, greedy_cover_size, unit, with_copies

ROWS = 4_000


@pytest.fixture(autouse=True)
def small_regions(monkeypatch):
    monkeypatch.setattr(plan, "REGION_ROWS", 100)
    monkeypatch.setattr(numbering, "_RANGE_ROWS", 700)
    monkeypatch.setattr(borders, "_ONE_REGION", 0)


def pile(noise):
    vectors, _ = with_copies(ROWS)
    vectors[::3] = 1 + noise * np.random.default_rng(1).normal(size=vectors[::3].shape)
    return vectors


def chain():
    angles = np.linspace(0, 60, ROWS)[:, None] * np.sqrt([1, 2, 3, 5, 7, 11])
    return np.hstack([np.sin(angles), np.cos(angles)]).astype(np.float32)


SHAPES = {
    "copies": (lambda: with_copies(ROWS)[0], 0.95),
    "halves": (lambda: with_copies(ROWS, 70)[0].astype(np.float16), 0.978),
    "exact pile": (lambda: pile(0), 1.0),
    "tight pile": (lambda: pile(0.05), 0.95),
    "loose pile": (lambda: pile(0.25), 0.95),
    "pile of no copies": (lambda: np.repeat(pile(1e-3)[::2], 2, axis=0), 1.0),
    "chain": (chain, 0.97),
    "sphere": (lambda: np.random.default_rng(0).normal(size=(ROWS, 3)).astype(np.float32), 0.99),
    "all alike": (lambda: np.ones((ROWS, 5), np.float32) * np.arange(1, ROWS + 1, dtype="f4")[:, None], 0.99),
}


@pytest.mark.parametrize("shape", SHAPES)
def test_every_row_is_covered_by_nearly_as_few_as_greedy_keeps(shape):
    vectors, threshold = SHAPES[shape][0](), SHAPES[shape][1]
    found = medoid.dedup(vectors, threshold, partitions=3)
    kept = assert_covers(found.to_arrow(), vectors, threshold)
    assert (found.points, found.kept, found.rounds) == (ROWS, len(kept), 3)
    assert len(kept) <= 1.2 * greedy_cover_size(vectors, threshold - 1e-12)
    left = ((unit(vectors[kept]) @ unit(vectors[kept]).T >= threshold).sum(1) > 1).sum()
    assert abs(found.copies_left_estimate - left) <= 4 * found.copies_left_error


def test_a_kept_rows_own_copies_do_not_hide_another_kept_row(monkeypatch):
    """Two scenes lie near each other, and each is needed for three more. Every scene has 50 frames."""
    monkeypatch.setattr(plan, "REGION_ROWS", ROWS)
    axes = np.eye(16)
    hubs = axes[0] + np.array([[-0.13], [0.13]]) * axes[1]
    scenes = np.r_[hubs, hubs.repeat(3, 0) + 0.29 * axes[2:8]]
    vectors = (scenes.repeat(50, 0) + 0.001 * np.random.default_rng(0).normal(size=(400, 16))).astype("f4")
    found = medoid.dedup(vectors, 0.95, partitions=3)
    assert (found.kept, found.copies_left_estimate, found.copies_left_error) == (2, 2, 0)


def test_a_threshold_that_reaches_across_many_regions_still_covers_every_row():
    vectors, _ = with_copies(ROWS)
    assert len(assert_covers(medoid.dedup(vectors, 0.4).to_arrow(), vectors, 0.4)) < ROWS / 20


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no region sees the whole gain of a pick: journal/dedup.md"
)
def test_such_a_threshold_keeps_nearly_as_few_as_greedy():
    vectors, _ = with_copies(ROWS)
    assert medoid.dedup(vectors, 0.4).kept <= 1.2 * greedy_cover_size(vectors, 0.4)


@pytest.mark.parametrize("prefer", [None, "score"])
def test_one_region_takes_all_rows_if_it_can_and_borders_would_cost_much(prefer, monkeypatch):
    def verdicts(vectors, threshold, room, partitions=1):
        monkeypatch.setattr(borders, "_ONE_REGION", room)
        points = medoid.Points(vectors, attributes={"score": -np.arange(ROWS)}, partitions=partitions)
        return points.dedup(threshold, prefer=prefer).to_arrow()

    noise = np.random.default_rng(0).standard_normal((ROWS, 12), np.float32)
    apart = noise[np.arange(ROWS) % 200]
    assert verdicts(apart, 0.99, 1e18).equals(verdicts(apart, 0.99, 0))
    for vectors, threshold in (with_copies(ROWS)[0], 0.4), (noise, 0.75):
        kept = assert_covers(table := verdicts(vectors, threshold, 1e18), vectors, threshold)
        assert table.equals(verdicts(vectors, threshold, 1e18, 7))
        if prefer:
            assert (np.triu(unit(vectors[kept]) @ unit(vectors[kept]).T, 1) < threshold).all()
        else:
            assert len(kept) <= 1.2 * greedy_cover_size(vectors, threshold)


@pytest.mark.parametrize("threshold", [0.5, 0.65, 0.8])
def test_one_region_keeps_hardly_more_than_greedy_however_many_copies_a_row_has(threshold, monkeypatch):
    monkeypatch.undo()
    vectors = np.random.default_rng(0).standard_normal((2 * ROWS, 12), np.float32)
    kept = assert_covers(medoid.dedup(vectors, threshold).to_arrow(), vectors, threshold)
    assert len(kept) <= 1.05 * greedy_cover_size(vectors, threshold)


def test_hundreds_of_thousands_of_rows_still_get_one_region(monkeypatch):
    """Regions keep 1,069 of them."""
    monkeypatch.undo()
    vectors = np.random.default_rng(0).standard_normal((400_000, 24), np.float32)
    assert len(assert_covers(medoid.dedup(vectors, 0.5).to_arrow(), vectors, 0.5)) < 850


def test_a_pile_does_not_travel(monkeypatch):
    def arrivals(rows, real=atlas.arrivals):
        sizes.extend(len(own) + len(visitors) for own, visitors in real(rows))
        return real(rows)

    sizes = []
    monkeypatch.setattr(atlas, "arrivals", arrivals)
    for prefer in None, "score":
        medoid.dedup(pile(0), 0.95, prefer=prefer, attributes={"score": np.arange(ROWS)})
    assert 0 < max(sizes) < ROWS // 8


def test_the_verdicts_depend_on_the_seed_and_on_neither_partitions_nor_threads():
    vectors = pile(0.2)
    first, *others = (
        medoid.dedup(vectors, 0.95, **options).to_arrow()
        for options in ({"partitions": 1, "threads": 1}, {"partitions": 40, "threads": 3}, {"seed": 1})
    )
    assert [first.equals(other) for other in others] == [True, False]


@pytest.mark.parametrize("kind", ["floats", "integers", "dates"])
def test_the_preferred_row_of_each_set_of_copies_is_kept(kind):
    vectors, original = with_copies(ROWS, noise=0.01)
    vectors[::3], original[::3] = 1, -1
    rank = np.random.default_rng(2).permutation(ROWS).tolist()
    value = {
        "floats": lambda n: (n - 2000) / 7 if n else np.nan,
        "integers": lambda n: 2**62 + n if n else None,
        "dates": lambda n: datetime.date(1965, 1, 1) + datetime.timedelta(n),
    }[kind]
    found = medoid.dedup(vectors, 0.99, prefer="v", attributes={"v": list(map(value, rank))}, partitions=35)
    best = {original[row]: row for row in np.argsort(rank)}
    assert set(assert_covers(found.to_arrow(), vectors, 0.99)) == set(best.values())


def test_no_row_is_dropped_for_a_worse_one():
    score = np.random.default_rng(3).integers(50, size=ROWS)
    for vectors in chain(), pile(0.2):
        table = medoid.dedup(vectors, 0.95, prefer="score", attributes={"score": score}).to_arrow()
        assert_covers(table, vectors, 0.95)
        assert (score[table["representative"]] >= score[table["id"]]).all()


@pytest.mark.parametrize("count", [1, 2, 1_500])
def test_only_the_rows_that_pass_the_filter_count(count):
    vectors = pile(0.05)
    found = medoid.dedup(vectors, 0.95, attributes={"n": np.arange(ROWS)}, where=f"n < {count}", partitions=4)
    assert_covers(found.to_arrow(), vectors, 0.95, range(count))


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ({"threshold": 95}, "up to 1"),
        ({"threshold": float("nan")}, "up to 1"),
        ({"threshold": "auto"}, "threshold"),
        ({"prefer": "other"}, "unknown column"),
        ({"prefer": "word"}, "holds text"),
        ({"where": "word = 'b'"}, "matches no row"),
        ({"seed": -1}, "seed"),
        ({"weight": "word"}, "no option 'weight'"),
    ],
)
def test_a_bad_request_is_refused(options, cause):
    with pytest.raises(medoid.BadRequest, match=cause):
        medoid.dedup(np.eye(3), attributes={"word": "a"}, **{"threshold": 0.9} | options)


def test_a_copy_is_found_behind_rows_that_only_seem_nearer():
    """Rounding is coarser than the threshold, so the codes cannot tell the one copy from its rivals."""
    random, count, rivals = np.random.default_rng(0), 200, 20
    points = unit(random.normal(size=(count, 64)))
    apart = np.tile([0.9e-3, *[1.1e-3] * rivals], count)[:, None]
    sites = points.repeat(rivals + 1, axis=0) + apart * unit(random.normal(size=(len(apart), 64)))
    space = Space(True, np.zeros(64, np.float32))
    rows = (Rows.of(each.astype(np.float32), space, 1) for each in (points, sites))
    point, site, _ = Finder(1 - 1e-6 / 2, 1).nearest(*rows, 1)
    assert dict(zip(point, site, strict=True)) == {each: each * (rivals + 1) for each in range(count)}


def test_each_point_finds_a_copy_among_the_sites_that_it_may_have():
    vectors, random = pile(0.01), np.random.default_rng(0)
    rows, ends = Rows.of(vectors, Space.around(vectors[:64], True), 1), random.integers(3001, size=1000)
    point, site, _ = Finder(0.95, 1).nearest_among(rows[3000:], rows[:3000], ends)
    is_copy = (unit(vectors[3000:]) @ unit(vectors[:3000]).T >= 0.95) & (np.arange(3000) < ends[:, None])
    assert is_copy[point, site].all() and set(point) == set(np.flatnonzero(is_copy.any(axis=1)))
