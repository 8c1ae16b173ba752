"""`auto`, defaults that do not suit, the least gain, and given points that are gone."""

import re

import msgspec
import numpy as np
import pyarrow.parquet as pq
import pytest

import medoid
from bench.generators.shapes import Duplicates
from bench.generators.topics import LongTail
from bench.oracles.greedy import greedy
from medoid.greedy import settle
from medoid.jobs.kinds import resolve
from medoid.jobs.request import Request
from medoid.tree import merge, root
from tests.client.helpers import assert_only_weak_picks_went, cli, cli_json, clusters, refusal, write_parquet
from tests.support import plain
from tests.support.room import with_little_room

NORMAL = np.random.default_rng(0).normal(size=(900, 24)).astype(np.float32)
SIZES = [300, 200, 100, 50, 20, 8, 4, 1, 1]
CLUSTERED, LABELS = clusters(SIZES)
AUTO = [{"objective": "rbf", "gamma": "auto"}, {"objective": "coverage", "threshold": "auto"}]
MISFITS = [
    (NORMAL, "rbf", "gamma", "only itself"),
    (NORMAL, "coverage", "threshold", "only itself"),
    (NORMAL / 1000, "rbf", "gamma", "one pick covers everything"),
    (NORMAL + 30, "coverage", "threshold", "one pick covers everything"),
]


def greedy_gains(request, vectors, k, given=()):
    scores = plain.scores(request, vectors, vectors)
    best, gains = scores[:, list(given)].max(axis=1, initial=0), []
    for _ in range(k):
        each = (scores - best[:, None]).clip(0).sum(axis=0)
        gains.append(each.max())
        best = np.maximum(best, scores[:, each.argmax()])
    return np.array(gains)


def assert_exact(result, vectors, given=()):
    centres = vectors[[*given, *result.ids]]
    gains = plain.gains(result.request, vectors, centres)
    assert result.value == pytest.approx(gains.sum(), rel=1e-9)
    np.testing.assert_allclose(result.gains, gains[len(given) :], rtol=1e-9, atol=1e-9)
    nearest = plain.similarities(result.request, vectors, centres).argmax(axis=1)
    assert result.represents == np.bincount(nearest, minlength=len(centres))[len(given) :].tolist()


@pytest.mark.parametrize("options", AUTO)
@pytest.mark.parametrize(
    "vectors", [NORMAL, NORMAL / 1000, NORMAL * 1000 + 20_000, NORMAL[:300].repeat(3, 0)]
)
def test_auto_suits_any_scale_and_reaches_greedy(vectors, options):
    result = medoid.select(vectors, 20, **options)
    assert_exact(result, vectors)
    assert 0.3 < result.random_value_estimate / len(vectors) < 0.65
    assert result.value >= 0.98 * greedy_gains(result.request, vectors, 20).sum()
    assert medoid.select(vectors, **msgspec.to_builtins(result.request)).ids == result.ids


def test_auto_follows_the_number_of_picks_and_not_the_seed():
    points = medoid.Points(NORMAL)
    gammas = [points.select(k, **AUTO[0]).request.gamma for k in (1, 10, 100, 800)]
    assert gammas == sorted(set(gammas))
    assert points.select(10, seed=5, **AUTO[0]).request.gamma == gammas[1]
    assert points.score(range(10), **AUTO[0]).request.gamma == gammas[1]


@pytest.mark.parametrize("vectors", [NORMAL[:1], NORMAL[:2], np.ones((40, 3))])
@pytest.mark.parametrize("options", [*AUTO, {"objective": "rbf"}, {"objective": "coverage"}])
def test_data_with_nothing_to_measure_is_not_refused(vectors, options):
    assert medoid.select(vectors, 2, **options).value == pytest.approx(len(vectors))


@pytest.mark.parametrize(("vectors", "objective", "name", "fault"), MISFITS)
def test_a_meaningless_default_is_refused_with_what_auto_would_use(vectors, objective, name, fault):
    points = medoid.Points(vectors, attributes={"w": 1e-3}, partitions=3)
    for options in {}, {"weight": "w"}, {"given": [0]}, {"min_gain": 2}:
        number = getattr(points.select(10, objective=objective, **{name: "auto"}, **options).request, name)
        with pytest.raises(medoid.BadRequest, match=f"{fault}.*--{name} auto.* {re.escape(repr(number))},"):
            points.select(10, objective=objective, **options)
    asked_for = {"gamma": 1.0, "threshold": 0.9}[name]
    assert len(points.select(10, objective=objective, **{name: asked_for}).ids) == 10
    assert getattr(points.score([1, 2], objective=objective).request, name) == asked_for


@pytest.mark.parametrize("objective", ["rbf", "coverage"])
def test_a_default_that_suits_is_used(objective):
    points = medoid.Points(CLUSTERED, attributes={"w": np.where(LABELS == 0, 1.0, 1e-6)})
    for k, options in (1, {}), (30, {}), (5, {"weight": "w"}), (600, {}), (2, {"given": [0, 300, 500]}):
        request = points.select(k, objective=objective, **options).request
        assert (request.gamma or request.threshold) in (1.0, 0.9)


@pytest.mark.parametrize("least", [0.5, 4, 30, 250])
def test_the_least_gain_stops_where_greedy_would(least):
    options = {"objective": "coverage", "threshold": 0.9, "given": [650]}
    result = medoid.select(CLUSTERED, 30, min_gain=least, partitions=3, **options)
    expected = greedy_gains(result.request, CLUSTERED, 30, options["given"])
    assert result.gains == expected[expected >= least].tolist()
    assert (result.k, result.rounds) == (30, 3)
    assert_exact(result, CLUSTERED, options["given"])


@pytest.mark.parametrize(("routing", "merge_capacity"), [("hash", None), ("hash", 400), ("region", 200)])
def test_the_least_gain_is_exact_within_three_rounds(routing, merge_capacity):
    points = medoid.Points(NORMAL, attributes={"n": np.arange(900) % 3}, partitions=12)
    options = {"routing": routing, "merge_capacity": merge_capacity, "columns": ["n"], "given": [5]}
    plain_job, whole = points.select(60, **options), points.select(60, min_gain=1e-9, **options)
    assert plain_job.rounds == (3 if merge_capacity else 2)
    assert whole.ids == plain_job.ids
    assert points.select(60, min_gain=min(whole.gains), **options).ids == whole.ids
    for least in np.quantile(whole.gains, [0.1, 0.5, 0.9]):
        result = points.select(60, min_gain=least, **options)
        assert_only_weak_picks_went(result, whole, least)
        assert min(result.gains) >= least
        assert max(stage.round for stage in result.trace) == result.rounds == 3
        assert result.columns == {"n": [row % 3 for row in result.ids]}
        assert result.examples == points.score(result, given=[5], columns=["n"]).examples
        assert_exact(result, NORMAL, [5])
    del options["given"]
    nothing = points.select(60, min_gain=1e6, **options)
    assert (nothing.ids, nothing.value, nothing.points) == ([], 0, 900)


@pytest.mark.parametrize("routing", ["region", "hash"])
@pytest.mark.parametrize(
    ("data", "objective", "least"),
    [
        (LongTail, {}, 2),
        (LongTail, {"objective": "coverage", "threshold": 0.7}, 3),
        (Duplicates, {"objective": "coverage", "threshold": 0.95}, 1),
    ],
)
def test_a_tree_with_little_room_stops_about_where_greedy_would(monkeypatch, data, objective, least, routing):
    with_little_room(monkeypatch.setattr, 12_000)
    points = medoid.Points(vectors := data(6000, 32, 3)[:], partitions=6, threads=2)
    gains = np.array(points.score(greedy(vectors, vectors, 1000, **objective), **objective).gains)
    gains = gains[gains >= least]
    result = points.select(1000, min_gain=least, merge_capacity=4000, routing=routing, **objective)
    assert "the root runs them itself" in " ".join(stage.reason for stage in result.trace)
    assert min(result.gains) >= least and result.rounds == 3 and not result.warnings
    assert len(gains) < 900
    assert len(result.ids) == pytest.approx(len(gains), rel=0.07)
    assert result.value >= 0.98 * gains.sum()


@pytest.mark.parametrize("merge_capacity", [None, 8000])
def test_large_piles_do_not_crowd_lone_rows_out_of_a_graph(monkeypatch, merge_capacity):
    monkeypatch.setattr(merge, "_MOST_EDGES", 100_000)
    monkeypatch.setattr(settle, "_MOST_EDGES", 100_000)
    vectors = Duplicates(10_000, 64, 3)[:]
    options = {"objective": "coverage", "threshold": 0.95, "merge_capacity": merge_capacity}
    assert medoid.select(vectors, 1000, partitions=6, threads=2, **options).value == 10_000


@pytest.mark.parametrize("options", [{}, {"weight": "w", "given": [1]}])
def test_rows_that_the_search_missed_take_the_places_of_idle_picks(monkeypatch, options):
    def blind_to_small_clusters(problem, rows, weight, allowed, is_hurried=False):
        return rows[np.flatnonzero(LABELS[rows.ids.to_numpy()] < 5)[: problem.k]], None

    monkeypatch.setattr(root, "of_rows", blind_to_small_clusters)
    points = medoid.Points(CLUSTERED, attributes={"w": 1.0}, partitions=3)
    options = options | {"objective": "coverage", "threshold": 0.9}
    assert points.select(200, **options).value == sum(SIZES)
    # The scoring fills freed places by itself.
    monkeypatch.setattr("medoid.tree.idle.replaced", lambda _, picks, *others: picks)
    assert points.select(200, **options).value == sum(SIZES[:5])
    for least in 1, 4:
        result = points.select(200, min_gain=least, **options)
        assert result.value == sum(size for size in SIZES if size >= least)
        assert min(result.gains) >= least and result.rounds == 3
        assert_exact(result, CLUSTERED, options.get("given", ()))


@pytest.mark.parametrize("there", [[0, 7], []])
def test_given_points_may_be_gone(there):
    points = medoid.Points(NORMAL, partitions=2)
    with pytest.raises(medoid.BadRequest, match="allow-missing-given"):
        points.select(5, given=[*there, 5000])
    result = points.select(5, given=[*there, 5000], allow_missing_given=True)
    assert result.given_points == len(there)
    assert sum(result.gains) >= 0.98 * greedy_gains(result.request, NORMAL, 5, there).sum()
    assert_exact(result, NORMAL, there)
    with pytest.raises(medoid.BadRequest, match="listed ID"):
        points.score([5000], allow_missing_given=True)


def test_a_request_without_them_has_only_the_fields_that_the_first_release_knows():
    request = resolve(
        Request(k=1, min_gain=None, allow_missing_given=False), "select", medoid.Points(NORMAL).schema
    )
    assert not {"min_gain", "allow_missing_given"} & msgspec.to_builtins(request).keys()


@pytest.mark.parametrize("auto", AUTO)
@pytest.mark.simulated
def test_every_interface_gives_the_same(cluster, client, name, tmp_path, auto):
    rows, given = write_parquet(tmp_path / "rows.parquet", NORMAL), tmp_path / "given.txt"
    given.write_text("3\n5000\n")
    client.import_files(name, rows, partitions=3)
    options = auto | {"given": [3, 5000], "allow_missing_given": True, "min_gain": 4}
    expected = medoid.Points(NORMAL, partitions=3).select(100, **options)
    assert 0 < len(expected.ids) < 100
    assert expected.gains == client.collection(name).select(100, **options).gains

    http = cluster.transport()
    job = http.call("POST", "/v1/jobs", message={"collection": name, "k": 100, "recompute": True, **options})
    result = client.job(job["job"]).wait()
    assert (result.request, result.ids) == (expected.request, expected.ids)
    assert {"spacing": 0, "spacing.end": 0}.items() <= {(stage.name, stage.round) for stage in result.trace}
    assert "min_gain" in http.call("GET", "/openapi.json")["components"]["schemas"]["Submit"]["properties"]

    (_, objective), (parameter, _) = auto.items()
    for target in (name,), ("--from", rows, "--partitions", 3):
        select = ("select", *target, "-k", 100, "--objective", objective)
        words = (
            *select,
            f"--{parameter}",
            "auto",
            "--given",
            given,
            "--allow-missing-given",
            "--min-gain",
            4,
        )
        assert cli_json(*words)["ids"] == expected.ids
        said = cli(*words, "--assignments", tmp_path / "assignments.parquet").err
        assert "--given matched 1 of its 2 IDs" in said
        assert f"{parameter} {getattr(expected.request, parameter)!r}" in said
        similarities = pq.read_table(tmp_path / "assignments.parquet")["similarity"].to_numpy()
        scores = similarities if objective == "rbf" else similarities >= expected.request.threshold
        assert scores.sum() == pytest.approx(expected.value)
        assert f"which here is {getattr(expected.request, parameter)!r}" in refusal(*select)
