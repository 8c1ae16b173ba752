"""A list that k ended before the least gain did says so."""

import json

import numpy as np
import pytest
import urllib3

import medoid
from medoid.api.results import reissued
from medoid.jobs.options import cut_short, spare_gain
from medoid.jobs.shares import rereading
from tests.client.helpers import cli, clusters

DISTINCT = np.random.default_rng(0).standard_normal((400, 64), "f4")
ROWS = np.r_[DISTINCT, DISTINCT[:120]]
SIDE = (np.arange(len(ROWS)) % 400 < 50) * 1  # groups of 350 and of 50 distinct rows
NO_COPIES = {"objective": "coverage", "threshold": 0.95, "min_gain": 1}
TARGET = {"represent": "id < 360", "candidates": "@rest"}
SAID = "before --min-gain did"


def is_cut(result):
    assert result.cut_short == any(SAID in warning for warning in result.warnings)
    return result.cut_short


@pytest.mark.parametrize(
    ("options", "too_few", "enough"),
    [
        ({}, 399, 400),
        ({}, 300, 500),
        ({"merge_capacity": 700}, 100, 500),
        ({"given": range(100)}, 299, 300),
        ({"balance": "side"}, 420, 450),
        ({"stratify": "side"}, 420, 450),
        ({"candidates": "true"}, 399, 400),
        ({"candidates": "id < 200"}, 199, 200),
        ({"avoid": "id < 10", "avoid_threshold": 0.95}, 389, 390),
        ({"min_gain": 2}, 119, 121),
    ],
)
def test_a_list_is_cut_short_just_if_it_lacks_a_row(options, too_few, enough):
    points = medoid.Points(ROWS, attributes={"side": SIDE}, partitions=3)
    short, whole = (points.select(k, **NO_COPIES | options) for k in (too_few, enough))
    assert len(short.ids) < len(whole.ids) == len(points.select(len(ROWS), **NO_COPIES | options).ids)
    assert (is_cut(short), is_cut(whole)) == (True, False)


@pytest.mark.parametrize("objective", [{}, {"objective": "rbf", "gamma": 1.0}])
@pytest.mark.parametrize("options", [{}, {"balance": "side"}, {"candidates": "true"}])
def test_one_group_that_k_cut_is_told_under_any_objective(objective, options):
    vectors, topic = clusters([40] * 12)
    points = medoid.Points(vectors, attributes={"side": topic < 2}, partitions=2)
    short, whole = (points.select(k, min_gain=5, **objective, **options) for k in (8, 22))
    assert (len(short.ids), len(whole.ids)) == (6 if "balance" in options else 8, 12)
    assert (is_cut(short), is_cut(whole)) == (True, False)


@pytest.mark.parametrize("objective", [{}, {"objective": "rbf", "gamma": 0.02}])
@pytest.mark.parametrize(
    "options",
    [{}, {"balance": "side"}, {"given": [0]}, {"weight": "w"}, TARGET, TARGET | {"balance": "side"}],
    ids=str,
)
def test_a_k_that_is_just_enough_cuts_nothing_though_much_is_left(objective, options):
    topic = np.arange(480) % 12
    vectors = DISTINCT[topic] + 0.3 * np.random.default_rng(1).standard_normal((480, 64))
    points, k = medoid.Points(vectors, attributes={"side": topic % 2, "w": 2}), 12 - ("given" in options)
    short, whole = (points.select(each, min_gain=8, **objective, **options) for each in (k - 1, k))
    assert (len(whole.ids), is_cut(short), is_cut(whole)) == (k, True, False)


def test_nor_does_it_in_a_job_whose_rows_no_task_has_at_the_end():
    vectors = DISTINCT[np.arange(9000) % 12] + 0.3 * np.random.default_rng(1).standard_normal((9000, 64))
    assert not is_cut(medoid.select(vectors, 12, min_gain=150))


def topics(rows, scale=1):
    topic = np.arange(rows) % 12
    vectors = DISTINCT[topic] + 0.3 * np.random.default_rng(1).standard_normal((rows, 64), "f4")
    return medoid.Points(
        vectors * scale, attributes={"side": topic % 2, "topic": topic, "w": 2}, partitions=5
    )


@pytest.mark.parametrize(
    "objective", [{}, {"objective": "rbf", "gamma": 0.01}, {"objective": "coverage", "threshold": 0.89}]
)
@pytest.mark.parametrize(
    ("options", "k"),
    [
        ({"balance": "side"}, 12),
        ({"given": [0]}, 11),
        ({"weight": "w"}, 12),
        ({"where": "topic > 0", "exclude": range(1, 12_000, 12)}, 10),
        ({"represent": "id < 11000", "candidates": "@rest"}, 12),
        ({"candidates": "topic > 1", "balance": "side"}, 10),
        ({"avoid": "id = 0", "avoid_threshold": 0.7}, 11),
    ],
    ids=str,
)
def test_a_job_that_reads_its_rows_again_is_cut_just_if_a_topic_is_missing(
    objective, options, k, monkeypatch
):
    monkeypatch.setattr(spare_gain, "_PIECE_BYTES", 1 << 20)
    short, whole = (topics(12_000).select(each, min_gain=250, **objective, **options) for each in (k - 1, k))
    assert (len(whole.ids), is_cut(short), is_cut(whole)) == (k, True, False)


@pytest.mark.parametrize("scale", [1, 1e-12])
def test_so_is_one_whose_groups_have_their_own_gammas_at_any_scale(scale):
    options = {"objective": "rbf", "gamma": 0.01 / scale**2, "group_parameters": [("1", 0.005 / scale**2)]}
    points = topics(12_000, scale)
    assert [is_cut(points.select(k, min_gain=250, balance="side", **options)) for k in (11, 12)] == [
        True,
        False,
    ]


def test_a_row_that_gains_just_enough_is_not_dropped_early():
    piles = np.repeat(np.arange(10), [6000, 3000] + [2999] * 8)
    points = medoid.Points(DISTINCT[piles], partitions=4)
    cuts = [is_cut(points.select(1, **NO_COPIES | {"min_gain": least})) for least in (3000, 3001)]
    assert cuts == [True, False]


def test_candidates_that_lag_far_behind_meet_few_rows(monkeypatch):
    monkeypatch.setattr(cut_short, "_MOST_WORK", 100_000**2 / 20 * 64 * 6)
    result = topics(100_000).select(12, min_gain=2000)
    assert not is_cut(result) and not result.cut_unchecked


def test_a_list_that_is_too_dear_to_check_does_not_pass_for_whole(monkeypatch):
    monkeypatch.setattr(cut_short, "_MOST_WORK", 0)
    assert is_cut(topics(12_000).select(11, min_gain=250))


@pytest.mark.parametrize("limit", [(cut_short, "_MOST_WORK"), (rereading, "_MOST_NUMBERS")])
def test_nor_is_it_taken_for_cut(limit, monkeypatch):
    monkeypatch.setattr(*limit, 0)
    result = topics(12_000).select(12, min_gain=250)
    assert not is_cut(result) and result.cut_unchecked
    assert ["too large to tell" in warning for warning in result.warnings] == [True]


@pytest.mark.parametrize("options", [{}, {"balance": "side"}, {"candidates": "true"}, {"weight": "w"}])
def test_a_few_rows_of_a_snapshot_that_is_too_large_to_read_are_checked(options, monkeypatch):
    monkeypatch.setattr(rereading, "_MOST_NUMBERS", 10_000 * 256)
    points, options = topics(48_000), options | {"where": "id < 2400", "min_gain": 50}
    short, whole = (points.select(k, **options) for k in (11, 12))
    assert (len(whole.ids), is_cut(short), is_cut(whole), whole.warnings) == (12, True, False, [])


@pytest.mark.parametrize("k", [12, 100])
def test_a_group_that_took_every_candidate_but_those_to_avoid_is_not_cut(k):
    vectors = np.r_[DISTINCT[:4], np.repeat(DISTINCT[4:6], 10, axis=0)]
    points = medoid.Points(vectors, attributes={"side": np.arange(24) < 4}, partitions=2)
    result = points.select(k, balance="side", avoid="id < 2", avoid_threshold=0.95, **NO_COPIES)
    assert len(result.ids) == 4 and not is_cut(result)


@pytest.mark.parametrize("options", [{}, {"balance": "side"}, {"candidates": "true"}])
def test_rows_to_avoid_are_no_spare_candidates(options):
    points = medoid.Points(DISTINCT[:9], attributes={"side": np.arange(9) < 4}, partitions=2)
    short, whole = (
        points.select(k, avoid="side", avoid_threshold=0.95, **options, **NO_COPIES) for k in (4, 50)
    )
    assert (len(whole.ids), is_cut(short), is_cut(whole)) == (5, True, False)


@pytest.mark.parametrize(
    "objective", [NO_COPIES, {"min_gain": 0.5}, {"objective": "rbf", "gamma": 0.1, "min_gain": 0.1}]
)
@pytest.mark.parametrize("options", [{}, {"balance": "side"}, {"candidates": "true"}, {"weight": "w"}])
def test_a_k_of_just_the_rows_that_pass_cuts_nothing(objective, options):
    points = medoid.Points(DISTINCT[:9], attributes={"side": np.arange(9) < 4, "w": 2}, partitions=2)
    options = options | objective
    short, whole = (points.select(k, avoid="side", avoid_threshold=0.95, **options) for k in (4, 5))
    assert (len(whole.ids), is_cut(short), is_cut(whole)) == (5, True, False)


@pytest.mark.parametrize("options", [{}, {"stratify": "one"}, {"candidates": "true"}])
def test_near_copies_of_rows_to_avoid_are_not_still_to_be_earned(options):
    vectors = np.tile(DISTINCT[:20], (40, 1)) + 0.05 * np.random.default_rng(1).standard_normal((800, 64))
    points = medoid.Points(vectors, attributes={"one": 1}, partitions=2)
    options = options | NO_COPIES | {"avoid": "id < 5", "avoid_threshold": 0.97}
    assert [is_cut(points.select(k, **options)) for k in (14, 15)] == [True, False]


def test_a_barred_row_that_a_spare_candidate_covers_is_still_to_be_earned():
    """On an arc: a row to avoid, one that it bars, one that covers that, and a pile that covers the last."""
    angles = np.array([0, 0.1, 0.4] + [0.65] * 3 + [0.9] * 3)
    points = medoid.Points(np.c_[np.cos(angles), np.sin(angles)], partitions=2)
    options = NO_COPIES | {"where": "id > 0", "avoid": "id = 0", "avoid_threshold": 0.99}
    assert [is_cut(points.select(k, **options)) for k in (1, 2)] == [True, False]


def test_what_is_left_in_several_groups_is_not_added_up():
    """Each has a pile of five, and one row besides."""
    vectors = np.repeat(DISTINCT[:20], [5, 1] * 10, axis=0)
    points = medoid.Points(vectors, attributes={"side": np.arange(60) // 6}, partitions=40)
    short, whole = (points.select(k, balance="side", **NO_COPIES | {"min_gain": 3}) for k in (9, 10))
    assert (is_cut(short), is_cut(whole)) == (True, False)


def test_a_spare_candidate_in_one_group_earns_nothing_in_another():
    """Group 1 has only candidates, and group 2 only rows that count."""
    points = medoid.Points(DISTINCT[:9], attributes={"side": np.arange(9) // 3}, partitions=2)
    result = points.select(3, balance="side", candidates="side < 2", represent="side != 1", **NO_COPIES)
    assert sorted(result.ids) == [0, 1, 2] and not is_cut(result)


def test_a_list_with_no_least_gain_is_never_cut_short():
    assert not is_cut(medoid.select(ROWS, 300, objective="coverage", threshold=0.95))


def test_a_full_list_of_an_earlier_release_says_so_too():
    table = reissued(medoid.select(ROWS, 300, **NO_COPIES).to_arrow(), algorithm=4, cut_short=False)
    assert is_cut(medoid.Result.from_arrow(table))


@pytest.mark.simulated
def test_every_client_is_told(cluster, client, name):
    rows = client.create_collection(name, dim=64, partitions=3)
    rows.insert(range(len(ROWS)), ROWS, side=SIDE)
    result = rows.select(420, balance="side", **NO_COPIES)
    assert len(result.ids) < 420 and is_cut(result)
    (warning,) = result.warnings
    assert f"{len(ROWS) - result.value:.0f} of the 520 points" in warning

    options = ["--balance", "side", "--objective", "coverage", "--threshold", 0.95, "--min-gain", 1]
    assert warning in cli("select", name, "-k", 420, *options, "--columns", "side").err
    url, token = f"{cluster.urls[0]}/v1/jobs/{result.job}", {"Authorization": f"Bearer {cluster.token}"}
    reply = json.loads(urllib3.request("GET", f"{url}/result", timeout=120, headers=token).data)
    assert (reply["cut_short"], reply["warnings"]) == (True, [warning])
    assert SAID in urllib3.request("GET", f"{url}/report", timeout=120, headers=token).data.decode()
