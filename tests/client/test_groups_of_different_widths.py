"""`auto` gives a group the gamma or threshold that suits it, and the result records them all."""

import contextlib
import datetime
import html
import json
import re

import msgspec
import numpy as np
import pyarrow.parquet as pq
import pytest
import urllib3
from msgspec.structs import replace

import medoid
from medoid.api.jobs import RESULT_KEY
from medoid.api.results import picks_alone
from medoid.coordinator.jobs.requests import set_aside
from medoid.jobs.auto import group_spacing
from medoid.jobs.request import Request
from tests.client.helpers import cli, cli_json, refusal, write_parquet
from tests.support import plain

COVERAGE, RBF = {"objective": "coverage", "threshold": "auto"}, {"objective": "rbf", "gamma": "auto"}


def groups_of(widths, sizes):
    """Ten topics in each group: the vectors, and each row's group and topic."""
    random, group = np.random.default_rng(1), np.repeat(np.arange(len(sizes)), sizes)
    topic = 10 * group + np.arange(len(group)) % 10
    centres, topics, noise = (random.normal(size=(n, 32)) for n in (len(sizes), 10 * len(sizes), len(group)))
    vectors = centres[group] + np.array(widths)[group, None] * (topics[topic] + 0.2 * noise)
    return vectors.astype(np.float32), group, topic


VECTORS, GROUP, TOPIC = groups_of([1, 0.05], [2000, 2000])


def points_of(labels=GROUP, vectors=VECTORS):
    return medoid.Points(vectors, attributes={"g": labels}, partitions=3)


def recomputed(result, counts=slice(None)):
    """The gains, from nothing but the result's request and IDs."""
    request, ids, gains = result.request, np.array(result.ids), np.zeros(len(result.ids))
    name = "gamma" if request.objective == "rbf" else "threshold"
    for group in (0, 1):
        number = dict(request.group_parameters).get(str(group), getattr(request, name))
        points, own = VECTORS[counts][GROUP[counts] == group], GROUP[ids] == group
        gains[own] = plain.gains(replace(request, **{name: number}), points, VECTORS[ids[own]])
    return gains


@pytest.mark.parametrize("auto", [COVERAGE, RBF])
@pytest.mark.parametrize(
    "options",
    [
        {"balance": "g"},
        {"stratify": "g"},
        {"balance": "g", "merge_capacity": 300},
        {"balance": "g", "min_gain": 5},
        {"balance": "g", "avoid": "id = 7", "avoid_threshold": 0.99999},
        {"balance": "g", "represent": "id >= 1000 and id < 3000", "candidates": "@rest"},
    ],
)
def test_every_topic_gets_a_pick_that_gains_a_fair_part_of_it(auto, options):
    result = points_of().select(20, **auto, **options)
    counts = slice(1000, 3000) if "represent" in options else slice(None)
    assert len(set(TOPIC[result.ids])) == 20
    topic = len(VECTORS[counts]) / 20
    assert 0.2 * topic < min(result.gains) <= max(result.gains) < 1.3 * topic
    assert result.gains == pytest.approx(recomputed(result, counts), rel=1e-9)
    assert 0.3 * result.value < result.random_value_estimate < 0.9 * result.value


@pytest.mark.parametrize("widths", [[1, 0.05], [0.05, 1], [1, 0.3, 0.1, 0.03]])
def test_a_group_too_small_for_a_uniform_sample_is_measured(widths):
    vectors, group, topic = groups_of(widths, [200_000] + [200] * (len(widths) - 1))
    result = points_of(group, vectors).select(10 * len(widths), balance="g", **COVERAGE)
    assert len(set(topic[result.ids])) == 10 * len(widths) and not result.warnings


@pytest.mark.parametrize("auto", [COVERAGE, RBF])
def test_groups_that_are_alike_share_one_number(auto):
    vectors, group, _ = groups_of([1] * 4, [1000] * 4)
    assert not points_of(group, vectors).select(40, balance="g", **auto).request.group_parameters


@pytest.mark.parametrize(
    "labels", [("a", None), (None, "null"), (True, False), (0.5, -0.0), (datetime.date(2020, 1, 2), None)]
)
def test_the_recorded_numbers_repeat_the_job_whatever_the_labels(labels):
    points = points_of([labels[each] for each in GROUP])
    result = points.select(20, balance="g", **COVERAGE)
    numbers = {"threshold": result.request.threshold, "group_parameters": result.request.group_parameters}
    again = points.select(20, balance="g", objective="coverage", **numbers)
    assert (again.ids, again.gains) == (result.ids, result.gains) and all(result.gains)


def test_a_gamma_that_needs_rescaling_is_rescaled_for_every_group():
    usual, tiny = (
        points_of(vectors=VECTORS * scale).select(20, balance="g", **RBF) for scale in (1, 2.0**-60)
    )
    assert tiny.value == pytest.approx(usual.value, rel=0.02)


def test_the_last_release_can_read_the_result_and_a_purge_leaves_no_label():
    table = points_of(np.array(["wide", "narrow"])[GROUP]).select(20, balance="g", **COVERAGE).to_arrow()
    stored = json.loads(table.schema.metadata[RESULT_KEY])["request"]
    assert stored["threshold"] == "auto" and "group_parameters" not in stored
    left = b"".join(picks_alone(table).schema.metadata.values())
    assert b"wide" not in left and b"narrow" not in left


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        (["--threshold", 0.9, "--group-parameters", '[["0", 0.5]]'], "needs --balance or --stratify"),
        (["--balance", "g", "--threshold", "auto", "--group-parameters", '[["0", 0.5]]'], "a number for"),
        (["--balance", "g", "--threshold", 0.9, "--group-parameters", '[["0", 2]]'], "from -1 to 1"),
        (
            ["--balance", "g", "--threshold", 0.9, "--group-parameters", '[["0", 1], ["0", 0]]'],
            "more than once",
        ),
        (
            ["--balance", "g", "--threshold", 0.9, "--group-parameters", '{"0": 1}'],
            "group_parameters cannot be",
        ),
        (["--balance", "g", "--threshold", 0.9, "--group-parameters", "0=1"], "--group-parameters"),
    ],
)
def test_numbers_that_cannot_be_used_are_refused(tmp_path, options, cause):
    path = write_parquet(tmp_path / "rows.parquet", VECTORS[::100], g=GROUP[::100])
    assert cause in refusal("select", "--from", path, "-k", 2, "--objective", "coverage", *options)


@pytest.mark.simulated
def test_every_client_gets_the_numbers_and_can_repeat_the_job(cluster, client, name, tmp_path):
    rows = client.create_collection(name, dim=32, vector_type="float32", partitions=3)
    rows.insert(range(len(VECTORS)), VECTORS, g=GROUP)
    result = rows.select(20, balance="g", **RBF)
    assert result.gains == points_of().select(20, balance="g", **RBF).gains
    wider = rows.select(20, balance="g", columns=["g"], **RBF)
    assert (wider.gains, replace(wider.request, columns=())) == (result.gains, result.request)

    def call(method, path, **body):
        headers = {"Authorization": f"Bearer {cluster.token}"}
        return urllib3.request(
            method, f"{cluster.urls[0]}/v1/jobs{path}", timeout=120, headers=headers, **body
        ).json()

    request = call("GET", f"/{result.job}/result")["request"]
    assert request == json.loads(msgspec.json.encode(result.request))
    assert (
        client.job(call("POST", "", json=request | {"collection": name})["job"]).wait().gains == result.gains
    )

    numbers = ["--gamma", request["gamma"], "--group-parameters", json.dumps(request["group_parameters"])]
    path, assigned = write_parquet(tmp_path / "rows.parquet", VECTORS, g=GROUP), tmp_path / "assigned.parquet"
    for rows_and_numbers in [name, *numbers], ["--from", path, "--partitions", 3, "--gamma", "auto"]:
        options = ["-k", 20, "--balance", "g", "--objective", "rbf", "--assignments", assigned]
        assert cli_json("select", *rows_and_numbers, *options)["gains"] == result.gains
        assert sum(pq.read_table(assigned)["similarity"].to_pylist()) == pytest.approx(result.value, rel=1e-9)


@pytest.mark.simulated
def test_more_numbers_than_a_job_s_record_holds_repeat_the_job(client, name, tmp_path):
    vectors, group, _ = groups_of(np.geomspace(1, 0.02, 60), [60] * 60)
    rows = client.create_collection(name, dim=32, vector_type="float32", partitions=3)
    rows.insert(range(len(vectors)), vectors, g=[f'it\'s "{each}"' if each else None for each in group])
    result = rows.select(300, balance="g", **RBF)
    assigned = [
        each for table in client.job(result.job).assignments() for each in table["similarity"].to_pylist()
    ]
    assert sum(assigned) == pytest.approx(result.value, rel=1e-9)

    result.write_report(page := tmp_path / "report.html")
    (shown,) = re.findall(r'group_parameters</th><td class="text">(.*?)</td>', page.read_text())
    numbers = {"gamma": result.request.gamma, "group_parameters": json.loads(html.unescape(shown))}
    again = rows.select(300, balance="g", objective="rbf", **numbers)
    assert set_aside(again.request)[1] and (again.ids, again.gains) == (result.ids, result.gains)
    assert again.job in [each.job for each in client.jobs()]
    assert html.unescape(shown) in cli("jobs", "show", again.job).out


def test_a_record_can_be_read_whichever_field_is_set_aside():
    requests = []
    for field in Request.__struct_fields__:
        for long in "x" * 1000, ["x"] * 1000, [[None, 0.5]] * 1000:
            with contextlib.suppress(msgspec.ValidationError):
                requests.append(msgspec.convert({field: long}, Request))
    assert len(requests) >= 9
    for outline, _ in map(set_aside, requests):
        assert len(stored := msgspec.json.encode(outline)) < 300
        assert msgspec.json.decode(stored, type=Request) == outline


def test_thousands_of_narrow_groups_get_their_numbers_from_a_few_rows_each():
    vectors, group, _ = groups_of([1] * 3000 + [0.05] * 2100, [8] * 5100)
    result = points_of(group, vectors).select(5100, balance="g", **RBF)
    numbers = {int(name): gamma for name, gamma in result.request.group_parameters}
    assert sorted(numbers) == list(range(3000, 5100))
    assert min(numbers.values()) > 100 * result.request.gamma


def test_so_does_one_with_three_rows():
    vectors, group, _ = groups_of([1, 1, 0.01], [500, 500, 3])
    assert points_of(group, vectors).select(6, balance="g", **RBF).request.group_parameters


def test_groups_that_the_jobs_number_suits_get_none_of_their_own():
    vectors, group, _ = groups_of([1, 1, 1, 1, 0.05], [500, 500, 500, 500, 300])
    result = points_of(group, vectors).select(100, stratify="g", **RBF)
    assert [name for name, _ in result.request.group_parameters] == ["4"]


def test_a_few_rows_of_several_scenes_do_not_pass_for_a_wide_group():
    rng, scene = np.random.default_rng(3), np.arange(800).repeat(2)
    vectors = (rng.normal(size=(800, 64))[scene] + 0.3 * rng.normal(size=(1600, 64))).astype(np.float32)
    result = points_of(scene // 4, vectors).select(800, balance="g", objective="coverage", threshold="auto")
    assert all(own > result.request.threshold for _, own in result.request.group_parameters)
    assert len(set(scene[result.ids])) >= 0.98 * 800


@pytest.mark.parametrize(("scenes", "frames"), [(2, 4), (3, 3)])
def test_a_wide_group_of_a_few_rows_gets_a_pick_for_each_scene(scenes, frames):
    rng, scene = np.random.default_rng(3), np.arange(200 * scenes).repeat(frames)
    group, noise = scene // scenes, rng.normal(size=(len(scene), 64))
    vectors = rng.normal(size=(200 * scenes, 64))[scene] + np.where(group < 30, 0.7, 0.1)[:, None] * noise
    result = points_of(group, vectors.astype(np.float32)).select(200 * scenes, balance="g", **COVERAGE)
    assert len(set(scene[result.ids])) == 200 * scenes
    assert sorted(int(name) for name, _ in result.request.group_parameters) == list(range(30))


def test_a_threshold_that_joins_a_small_groups_scenes_is_raised():
    rng, scene = np.random.default_rng(3), np.arange(800).repeat(2)
    vectors = rng.normal(size=(800, 64))[scene] + np.where(scene < 120, 0.7, 0.1)[:, None] * rng.normal(
        size=(1600, 64)
    )
    result = points_of(scene // 4, vectors.astype(np.float32)).select(800, balance="g", **COVERAGE)
    assert set(scene[result.ids]) >= set(range(120, 800))


def test_a_pair_of_copies_among_three_rows_does_not_pass_for_a_narrow_group():
    vectors, group, _ = groups_of([1] * 62, [3] * 60 + [500, 500])
    vectors[1:180:3] = vectors[:180:3] + 0.01
    numbers = points_of(group, vectors).select(124, balance="g", **RBF).request.group_parameters
    assert not numbers


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/auto-stops-at-2048-groups.md")
def test_a_narrow_group_with_two_rows_in_the_sample_gets_its_number(monkeypatch):
    monkeypatch.setattr(group_spacing, "sample_size", lambda job: 6)
    vectors, group, _ = groups_of([1, 1, 0.01], [500] * 3)
    points = medoid.Points(vectors, attributes={"g": group}, partitions=1)
    assert points.select(6, balance="g", **RBF).request.group_parameters


def for_a_small_target(scenes, points, others, noise, **options):
    """The scenes that get no pick, and the groups with a number. The first 15 of 100 have that noise."""
    rng, scene = np.random.default_rng(3), np.arange(100 * scenes).repeat(points + others)
    group, is_point = scene // scenes, np.arange(len(scene)) % (points + others) < points
    vectors = rng.normal(size=(100 * scenes, 64))[scene]
    vectors += np.where(group < 15, noise, 0.1)[:, None] * rng.normal(size=vectors.shape)
    rows = medoid.Points(vectors.astype(np.float32), attributes={"g": group, "t": is_point}, partitions=3)
    result = rows.select(100 * scenes, balance="g", represent="t", **options)
    own = sorted(int(name) for name, _ in result.request.group_parameters or ())
    return set(scene) - set(scene[result.ids]), own


@pytest.mark.parametrize("objective", [COVERAGE, RBF])
@pytest.mark.parametrize("candidates", ["@rest", "true"])
@pytest.mark.parametrize("shape", [(2, 4, 4), (3, 3, 20)])
def test_a_wide_group_with_a_few_rows_in_the_target_gets_its_number(shape, candidates, objective):
    for noise, wide in (0.7, list(range(15))), (0.1, []):
        assert for_a_small_target(*shape, noise, candidates=candidates, **objective) == (set(), wide)


@pytest.mark.parametrize("noise", [0.1, 0.7])
@pytest.mark.parametrize("shape", [(4, 2, 2), (3, 1, 6)])
def test_a_threshold_that_joins_a_small_targets_scenes_costs_none_its_pick(shape, noise):
    assert not for_a_small_target(*shape, noise, candidates="@rest", **COVERAGE)[0]


def narrow_and_wide(rows):
    """100 groups of four scenes, each with so many rows. One threshold covers each of the first 15 whole."""
    rng, scene = np.random.default_rng(5), np.arange(400).repeat(rows)
    width = np.where(scene < 60, 0.02, 1)[:, None]
    aside = rng.normal(size=(400, 64))[scene] + 0.1 * rng.normal(size=(len(scene), 64))
    vectors = rng.normal(size=(100, 64))[scene // 4] * (width < 1) + width * aside
    attributes = {"g": scene // 4, "w": 1.0 + scene % 3}
    return medoid.Points(vectors.astype(np.float32), attributes=attributes, partitions=3), scene


@pytest.mark.parametrize("rows", [5, 300])
@pytest.mark.parametrize(
    "options",
    [{}, {"weight": "w"}, {"candidates": "true"}, {"avoid": "id = 0", "avoid_threshold": 1.0}],
    ids=str,
)
def test_a_group_with_two_rows_in_the_sample_has_a_pick_in_each_scene(rows, options, monkeypatch):
    monkeypatch.setattr(group_spacing, "sample_size", lambda job: 200)
    points, scene = narrow_and_wide(rows)
    result = points.select(400, balance="g", **COVERAGE, **options)
    assert result.gains.count(0) > 0 and len(set(scene[result.ids])) == 400


def test_idle_picks_go_to_scenes_that_have_no_given_point():
    points, scene = narrow_and_wide(5)
    given = np.arange(0, 2000, 20)
    result = points.select(300, balance="g", objective="coverage", threshold=0.9, given=given)
    assert result.value == 2000 and len(set(scene[[*given, *result.ids]])) == 400
