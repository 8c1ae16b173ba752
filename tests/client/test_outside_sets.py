"""Outside sets in process, against NumPy and against the same rows inside."""

import numpy as np
import pyarrow as pa
import pytest

import medoid
from bench import check
from medoid.errors import BadRequest, TooLarge
from tests.support.copies import unit
from tests.support.outside import AVOIDED, COLUMNS, DIM, GIVEN, POOL, ROWS, TARGET, blobs, points


def nearest(picks, rows):
    return (unit(picks) @ unit(rows).T).max()


def value(counted, centres, objective="cosine", gamma=None, threshold=None, **_):
    counted, centres = counted.astype("f8"), centres.astype("f8")
    if objective == "rbf":
        return np.exp(-gamma * ((counted[:, None] - centres) ** 2).sum(2).min(1)).sum()
    best = (unit(counted) @ unit(centres).T).max(1)
    return (best >= threshold).sum() if objective == "coverage" else best.clip(0).sum()


@pytest.mark.parametrize("texts", [False, True])
@pytest.mark.parametrize("roles", ["t", "g", "a", "tga"])
@pytest.mark.parametrize(
    "options",
    [
        {"where": "half = 1 and id is not null"},
        {"objective": "rbf", "gamma": "auto"},
        {"objective": "coverage", "threshold": 0.9, "min_gain": 2},
    ],
)
def test_the_value_is_exact_and_no_outside_row_is_rounded(options, roles, texts):
    ids = [str(row) for row in range(ROWS)] if texts else None
    sets = {"t": {"represent_from": TARGET}, "g": {"given_from": GIVEN}}
    sets["a"] = {"avoid_from": AVOIDED, "avoid_threshold": 0.9}
    sets = {name: each for role in roles for name, each in sets[role].items()}
    result = points(ids).select(40, columns=["vector", "half"], **options, **sets)

    rows, step = np.array(result.ids, int), 2 if "where" in options else 1
    counted, request = TARGET if "t" in roles else POOL[step - 1 :: step], result.request
    centres = np.concatenate([GIVEN[: 30 * ("g" in roles)], POOL[rows]])
    exact = value(counted, centres, request.objective, request.gamma, request.threshold)
    assert (result.points, result.value) == (len(counted), pytest.approx(exact, rel=1e-9))
    assert len(set(rows)) == len(rows) and (len(rows) == 40 or min(result.gains) >= options["min_gain"])
    assert result.columns["half"] == list(rows % 2) and (step == 1 or all(rows % 2))
    assert result.columns["vector"].dtype == "f2" and np.array_equal(result.columns["vector"], POOL[rows])
    assert "a" not in roles or nearest(POOL[rows], AVOIDED) < 0.9
    assert result.outside.keys() == sets.keys() - {"avoid_threshold"}


@pytest.mark.parametrize("role", ["represent", "given", "avoid"])
def test_the_quality_is_that_of_the_same_rows_inside(role):
    rows = {"represent": TARGET, "given": GIVEN, "avoid": AVOIDED}[role]
    inside = {
        "represent": {"represent": "far", "candidates": "@rest"},
        "given": {"given_where": "far", "where": "not far"},
        "avoid": {"avoid": "far", "where": "not far"},
    }[role]
    both, near = np.concatenate([POOL, rows]), {"avoid_threshold": 0.9} if role == "avoid" else {}
    within = medoid.select(both, 50, attributes={"far": np.arange(len(both)) >= ROWS}, **inside, **near)
    result = medoid.select(POOL, 50, **{f"{role}_from": rows}, **near)
    assert result.value - result.given_value >= 0.999 * (within.value - within.given_value)


def test_only_the_vectors_decide(tmp_path):
    rows = TARGET.astype("f2")
    np.save(tmp_path / "rows.npy", rows[::-1].astype("f4"))
    table = pa.table({"id": [f"x{row}" for row in range(700)], "vector": list(rows.astype("f4"))})
    first, *others, changed = (
        points().select(30, represent_from=each) for each in (rows, tmp_path / "rows.npy", table, rows[1:])
    )
    assert all(
        (each.ids, each.gains, each.outside) == (first.ids, first.gains, first.outside) for each in others
    )
    assert first.outside["represent_from"].startswith("700 rows") and changed.outside != first.outside


def test_outside_ids_never_meet_the_rows_own():
    """Both are numbered from 0, and the filter to avoid would pass a row that has no attributes."""
    options = {"represent_from": TARGET, "given_from": GIVEN, "given": [0, 1], "exclude": [2]}
    avoided = {"avoid": "half is null or id = 7", "avoid_from": AVOIDED, "avoid_threshold": 0.9}
    result = points().select(30, **options, **avoided)
    centres = np.concatenate([GIVEN, POOL[[0, 1, *result.ids]]])
    assert (result.given_points, result.excluded, result.points) == (2, 1, 700)
    assert result.value == pytest.approx(check.value(TARGET, centres), rel=1e-9)
    assert (
        nearest(POOL[result.ids], np.concatenate([AVOIDED, POOL[7:8]]))
        < 0.9
        < nearest(POOL[result.ids], TARGET)
    )
    assert points().score(result.ids, **options, **avoided).gains == result.gains

    assigned = points().assignments(result.ids, **options).sort_by("id")
    names = [*[None] * 30, 0, 1, *result.ids]
    assert assigned["id"].to_pylist() == list(range(700))
    assert assigned["representative"].to_pylist() == [
        names[at] for at in (unit(TARGET) @ unit(centres).T).argmax(1)
    ]


def test_groups_and_weights_go_with_the_sets_that_need_no_column():
    result = points().select(40, balance="half", avoid_from=AVOIDED, avoid_threshold=0.9)
    assert sum(row % 2 for row in result.ids) == 20 and nearest(POOL[result.ids], AVOIDED) < 0.9
    result = points().select(40, weight="w", given_from=GIVEN)
    best = (unit(POOL) @ unit(np.concatenate([GIVEN, POOL[result.ids]])).T).max(1)
    assert result.value == pytest.approx(best.clip(0) @ COLUMNS["w"], rel=1e-9)


def test_an_extreme_gamma_scales_the_outside_rows_too():
    def picks(scale):
        sets = {"represent_from": TARGET * scale, "given_from": GIVEN * scale}
        return medoid.select(POOL.astype("f4") * scale, 10, objective="rbf", gamma=0.25 / scale**2, **sets)

    assert picks(2.0**-50).value == pytest.approx(picks(1.0).value, rel=1e-3)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"given_from": GIVEN[:, :3]}, "vectors of --given-from have 3 numbers"),
        ({"given_from": GIVEN[:0]}, "no rows of --given-from"),
        ({"represent_from": TARGET * np.nan}, "--represent-from: row 0"),
        ({"represent_from": "missing.npy"}, "--represent-from: .*missing.npy"),
        ({"represent_from": ""}, "takes files"),
        ({"avoid_from": AVOIDED}, "--avoid-from and --avoid-threshold go together"),
        ({"avoid_from": POOL, "avoid_threshold": 0.99}, "no row that could be picked"),
        ({"represent_from": TARGET, "represent": "half = 1", "candidates": "true"}, "one target"),
        ({"represent_from": TARGET, "weight": "w"}, "no --weight"),
        ({"represent_from": TARGET, "where": "half = 2"}, "matches no row"),
        ({"given_from": GIVEN, "balance": "half"}, "in no group"),
    ],
)
def test_refusals_name_the_cause(options, message):
    with pytest.raises(BadRequest, match=message):
        points().select(5, **options)


def test_a_set_past_the_limit_is_refused_before_it_is_read():
    with pytest.raises(TooLarge, match="--given-from has 1,000,000,000 rows"):
        points().select(5, given_from=np.broadcast_to(GIVEN[0], (10**9, DIM)))


@pytest.mark.parametrize("copies", [1, 50])
@pytest.mark.parametrize(("objective", "name"), [("coverage", "threshold"), ("rbf", "gamma")])
def test_auto_reaches_a_target_that_is_one_point(copies, objective, name):
    for seed in range(6):
        target = 3 * blobs(1, seed + 9).repeat(copies, 0)
        result = points().select(1, represent_from=target, objective=objective, **{name: "auto"})
        assert result.value >= 0.36 * copies
