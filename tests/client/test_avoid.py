"""No pick is near a row to avoid, on any route, and the picks are as good as the other rows allow."""

import functools
import json
from collections import Counter

import numpy as np
import pytest

import medoid
from bench.planted import plant
from medoid.jobs.options import avoid
from tests.client.helpers import cli, cli_json, refusal, write_parquet
from tests.support import plain

RANDOM, ROW = np.random.default_rng(0), np.arange(6000)
VECTORS = (RANDOM.normal(size=(12, 16))[ROW % 12] + 0.5 * RANDOM.normal(size=(6000, 16))).astype(np.float32)
VECTORS[100:200] = VECTORS[:100] * (3 + 0.01 * RANDOM.normal(size=(100, 16)))  # near copies, but longer
ATTRIBUTES = {"label": ROW % 3, "topic": ROW % 12, "w": (ROW % 97 == 0) * 1.0}
AVOID = {"avoid": "id < 100", "avoid_threshold": 0.9}
FOR_EVAL = {"represent": "id < 100", "candidates": "@rest"}
TREE = {"merge_capacity": 400}
ROUTES = {  # the request, and stages that show its route
    "all rows": ({}, "leaf root"),
    "core-sets": ({"merge_capacity": 5900}, "leaf root"),
    "by region": (TREE, "leaf merge root"),
    "by hash": (TREE | {"routing": "hash"}, "leaf merge root"),
    "heavy rows": (TREE | {"weight": "w"}, "leaf target.end leaf.target root"),
    "a target": (FOR_EVAL, "target root"),
    "a target, through leaves": (FOR_EVAL | TREE, "target target.end leaf root"),
    "small groups": ({"balance": "topic"}, "census leaf root"),
    "large groups": (TREE | {"stratify": "label"}, "census leaf root"),
    "groups and a target": (FOR_EVAL | {"balance": "label"}, "census leaf root"),
}
OBJECTIVES = [{}, {"objective": "rbf", "gamma": 0.1}, {"objective": "coverage", "threshold": 0.8}]


@pytest.fixture(params=["few", "many"])
def to_avoid(request, monkeypatch):
    """With many rows to avoid, a job checks as few others as it can."""
    if request.param == "many":
        monkeypatch.setattr(avoid, "_SECONDS", 0)
    return request.param


@functools.cache
def points(rows=6000):
    attributes = {name: values[:rows] for name, values in ATTRIBUTES.items()}
    return medoid.Points(VECTORS[:rows], attributes=attributes, partitions=4, threads=2)


def nearness(avoided, vectors=VECTORS):
    """Each row's highest cosine to those."""
    units = vectors / np.linalg.norm(vectors.astype(np.float64), axis=1, keepdims=True)
    return (units @ units[avoided].T).max(axis=1)


def exact_greedy(result, is_open):
    """Its value with as many picks from each group, among the marked rows."""
    request, rows = result.request, ROW[: len(is_open)]
    group = ATTRIBUTES.get(request.balance or request.stratify or None, 0 * ROW)[rows]
    weight = np.where(request.weight, ATTRIBUTES["w"][rows], 1) * (rows < 100 if request.represent else 1)
    counted = np.flatnonzero(weight)
    scores = plain.scores(request, VECTORS[counted], VECTORS[rows]) * (group[counted, None] == group)
    scores, is_open, best = scores.astype(np.float32), is_open.copy(), np.zeros(len(counted), np.float32)
    for pick in result.ids:
        gains = np.maximum(scores, best[:, None]).sum(axis=0)
        chosen = np.where(is_open & (group == group[pick]), gains, -1).argmax()
        best, is_open[chosen] = np.maximum(best, scores[:, chosen]), False
    return best.sum()


@pytest.mark.parametrize("objective", OBJECTIVES)
@pytest.mark.parametrize("route", ROUTES)
def test_every_route_keeps_away_and_changes_nothing_else(route, objective):
    options, stages = ROUTES[route]
    result = points().select(12, **options, **objective, **AVOID)
    assert set(stages.split()) == {s.name for s in result.trace if s.round} - {
        "census.end",
        "score",
        "score.end",
    }
    assert len(result.ids) == 12 and nearness(ROW < 100)[result.ids].max() < 0.9 and result.rounds <= 3
    scored = points().score(result.ids, **options, **objective)
    assert (result.points, result.gains) == (scored.points, scored.gains)


@pytest.mark.parametrize("objective", OBJECTIVES)
@pytest.mark.parametrize("route", ROUTES)
def test_the_picks_are_as_good_as_exact_greedys(route, objective):
    options, _ = ROUTES[route]
    options = options | ({"merge_capacity": 100} if options.get("merge_capacity") == 400 else {})
    result = points(1500).select(12, **options, **objective, **AVOID)
    greedy = exact_greedy(result, nearness(ROW[:100], VECTORS[:1500]) < 0.9)
    assert result.value >= greedy * (0.97 if "merge_capacity" in options else 1 - 1e-5)


@pytest.mark.parametrize("qualifying", [5, 12, 20])
@pytest.mark.parametrize("route", ROUTES)
def test_there_are_k_picks_if_k_rows_qualify(route, qualifying, to_avoid):
    near = nearness(ROW < 100)
    threshold = float(np.sort(near)[qualifying - 1 : qualifying + 1].mean())
    result = points().select(12, **ROUTES[route][0], avoid="id < 100", avoid_threshold=threshold)
    assert len(result.ids) == min(qualifying, 12) and near[result.ids].max() < threshold
    assert "leaf.again" not in [stage.name for stage in result.trace]
    assert any("only 5 rows could be picked" in each for each in result.warnings) == (qualifying == 5)


@pytest.mark.parametrize("route", ["all rows", "a target", "small groups", "groups and a target"])
def test_the_random_estimate_takes_no_notice_though_the_picks_are_all_that_qualify(route):
    options, threshold = ROUTES[route][0], float(np.sort(nearness(ROW[:100], VECTORS[:1500]))[4:6].mean())
    result = points(1500).select(12, **options, avoid="id < 100", avoid_threshold=threshold)
    scored = points(1500).score(result.ids, **options)
    assert len(result.ids) == 5
    assert result.random_value_estimate == pytest.approx(scored.random_value_estimate, rel=0.05)


@pytest.mark.parametrize("route", ROUTES)
def test_a_job_in_which_no_row_qualifies_is_refused(route, to_avoid):
    with pytest.raises(medoid.BadRequest, match="raise --avoid-threshold"):
        points().select(12, **ROUTES[route][0], avoid="id < 100", avoid_threshold=-1)


def test_a_leaf_that_sends_few_of_its_rows_serves_a_topic_whose_middle_is_barred():
    """The leaves' own picks for that topic all fail, and so do their near neighbours."""
    random, topic = np.random.default_rng(1), np.arange(200_000) % 5
    centres = random.normal(size=(5, 16))
    vectors = np.r_[centres[:2], centres[topic] + 0.15 * random.normal(size=(200_000, 16))].astype(np.float32)
    near = nearness([0, 1], vectors)
    threshold = float(np.sort(near[2:][topic == 0])[3])
    options = {"avoid": "id < 2", "avoid_threshold": threshold}
    many = medoid.Points(vectors, partitions=4, threads=2)
    result, whole = many.select(5, merge_capacity=100_000, **options), many.select(5, **options)
    assert near[result.ids].max() < threshold and result.value > 0.99 * whole.value


def test_the_nearest_rows_that_pass_are_found_behind_a_targets_near_copies():
    random = np.random.default_rng(2)
    target = random.normal(size=(200, 32))
    copies, alike = (
        np.tile(target, (n, 1)) + blur * random.normal(size=(200 * n, 32))
        for n, blur in ((50, 0.1), (2, 0.6))
    )
    many = medoid.Points(
        np.r_[target, copies, alike, random.normal(size=(20_000, 32))], partitions=2, threads=2
    )
    options = {"represent": "id < 200", "candidates": "@rest", "avoid": "id < 200", "avoid_threshold": 0.95}
    result = many.select(200, merge_capacity=1000, **options)
    assert result.rounds == 3 and result.value > 0.98 * many.select(200, **options).value


@pytest.mark.parametrize("objective", OBJECTIVES)
@pytest.mark.parametrize("route", [name for name in ROUTES if "groups" in name])
def test_groups_that_check_only_around_their_picks_lose_little(route, objective, monkeypatch):
    options = ROUTES[route][0] | objective | {"avoid": "id < 100", "avoid_threshold": 0.93, "given": [7]}
    whole = points().select(24, **options)
    monkeypatch.setattr(avoid, "_SECONDS", 0)
    result = points().select(24, **options)
    assert nearness(ROW < 100)[result.ids].max() < 0.93 and result.groups == whole.groups
    assert result.value > 0.99 * whole.value


def test_a_group_that_is_barred_hands_its_part_on(to_avoid):
    result = points().select(22, balance="topic", avoid="topic = 3", avoid_threshold=0.99)
    assert Counter(ROW[result.ids] % 12) == {topic: 2 for topic in range(12) if topic != 3}


@pytest.mark.parametrize("options", [{"where": "id >= 100"}, {"exclude": range(100)}, {"given": [0, 1]}])
def test_rows_are_avoided_whatever_else_the_request_says_of_them(options):
    result = points(300).select(300, avoid="id < 100", avoid_threshold=0.99, **options)
    assert sorted(result.ids) == list(range(200, 300))


@pytest.mark.parametrize("dtype", [np.float16, np.float32])
def test_a_cosine_of_exactly_the_threshold_is_too_near(dtype):
    vectors = np.array([[1, 0, 0], [3, 4, 0], [6, 8, 0.01], [5, 0, 0]], dtype)
    assert medoid.select(vectors, 4, avoid="id = 0", avoid_threshold=0.6).ids == [2]
    assert sorted(medoid.select(vectors, 4, avoid="id = 0", avoid_threshold=1).ids) == [1, 2]


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"avoid": "id < 9"}, "go together"),
        ({"avoid_threshold": 0.9}, "go together"),
        ({"avoid": "id < 9", "avoid_threshold": 95}, "from -1 to 1"),
        ({"avoid": "id < 9", "avoid_threshold": float("nan")}, "from -1 to 1"),
        ({"avoid": "split = 'test'", "avoid_threshold": 0.9}, "split"),
        ({"avoid": "", "avoid_threshold": 0.9}, "filter"),
        ({"avoid": "id < 0", "avoid_threshold": 0.9}, "nothing would be avoided"),
    ],
)
def test_a_request_that_would_avoid_nothing_is_refused(options, message):
    with pytest.raises(medoid.BadRequest, match=message):
        points().select(3, **options)


def test_too_many_rows_to_avoid_are_refused(monkeypatch):
    monkeypatch.setattr(avoid, "MOST_NUMBERS", 99 * 16)
    with pytest.raises(medoid.TooLarge, match="the limit is 99"):
        points().select(3, **AVOID)


@pytest.mark.parametrize("options", [*OBJECTIVES, {"balance": "label"}, TREE | {"min_gain": 0.2}])
def test_a_job_with_a_target_counts_its_near_copies(options):
    result = points().select(40, **FOR_EVAL, **options)
    assert result.near_copies == np.count_nonzero(nearness(ROW < 100)[result.ids] >= 0.95)
    assert points().score([5, 105, 5000], **FOR_EVAL).near_copies == 2
    assert points().select(40, **FOR_EVAL, **options, **AVOID).near_copies == 0
    assert points(300).select(3).near_copies is None


@pytest.mark.simulated
def test_a_root_on_a_cluster_fetches_the_rows_to_avoid_for_its_idle_picks(client, name, tmp_path):
    client.import_files(name, write_parquet(tmp_path / "rows.parquet", VECTORS, **ATTRIBUTES), partitions=4)
    options = {"objective": "coverage", "threshold": 0.93, "merge_capacity": 5900} | AVOID
    result = client.collection(name).select(4200, **options)
    assert 0 in result.gains and result.value < len(VECTORS)
    assert result.ids == points().select(4200, **options).ids


@pytest.mark.parametrize("route", ["by region", "a target", "large groups"])
@pytest.mark.simulated
def test_every_interface_gives_the_same_picks(cluster, client, name, tmp_path, route):
    client.import_files(
        name, rows := write_parquet(tmp_path / "rows.parquet", VECTORS, **ATTRIBUTES), partitions=4
    )
    options = ROUTES[route][0] | AVOID
    expected, collection = points().select(12, given=[7], **options), client.collection(name)
    message = {"collection": name, "k": 12, "given": [7], **options}
    job = client.job(cluster.transport().call("POST", "/v1/jobs", message=message)["job"])
    for result in job.wait(), job.wait(columns=["vector"]), collection.select(12, given=[7], **options):
        assert (result.ids, result.gains, result.request.avoid) == (expected.ids, expected.gains, "id < 100")
    assert sum(map(len, job.assignments())) == expected.points
    for other in {"avoid_threshold": 0.85}, {"avoid": "id < 3"}:  # not the stored answer
        assert collection.select(12, given=[7], **options | other).ids != expected.ids

    (tmp_path / "given.txt").write_text("7\n")
    words = [word for key, value in options.items() for word in (f"--{key.replace('_', '-')}", value)]
    for source in (name,), ("--from", rows, "--partitions", 4):
        found = cli_json("select", *source, "-k", 12, "--given", tmp_path / "given.txt", *words)
        assert found["ids"] == expected.ids
    assert "nothing would be avoided" in refusal("select", name, "-k", 3, "--avoid", "id < 0", *words[-2:])


def test_the_command_line_and_the_report_tell_of_near_copies(tmp_path):
    rows, page = write_parquet(tmp_path / "rows.parquet", VECTORS), tmp_path / "page.html"
    words = "--represent", "id < 100", "--candidates", "@rest", "--json", "--report", page
    run = cli("select", "--from", rows, "-k", 100, *words)
    assert json.loads(run.out)["near_copies"] == 100
    assert "100 of the 100 picks are near copies" in run.err and "--avoid" in run.err
    assert "100 of the picks are near copies" in page.read_text()


@pytest.mark.parametrize("options", [{"merge_capacity": 200}, {"balance": "one"}])
def test_hubs_are_found_when_others_are_barred(options, monkeypatch):
    """There are twice as many stars as picks, and the job's first choice of them is to be avoided."""
    monkeypatch.setattr(avoid, "_SECONDS", 0)
    data = plant("hub-13", 10)
    select = functools.partial(medoid.select, data[:], 5, partitions=8, **data.objective, **options)
    best = select(threads=2, attributes={"one": 1})
    away = {"avoid": f"id in {tuple(best.ids)}", "avoid_threshold": 0.99, "attributes": {"one": 1}}
    result = select(threads=1, **away)
    assert result.ids == select(threads=3, **away).ids and not set(result.ids) & set(best.ids)
    assert result.value >= 0.9 * data.optimum / 2
