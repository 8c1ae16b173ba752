"""Quotas, and picking from one set for another."""

from functools import partial
from types import SimpleNamespace

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import medoid
from bench.corpus import Corpus
from bench.planted import plant
from medoid.jobs import plan, sweep
from medoid.jobs.options import completing
from medoid.jobs.select.groups import census
from medoid.tree import apportion, costs, flat, relisting
from tests.client.helpers import assert_only_weak_picks_went, cli, cli_json, refusal, write_parquet
from tests.support import plain

RANDOM = np.random.default_rng(0)
SIZES = {"a": 500, "b": 250, None: 100, "": 40, "rare": 8, "single": 1, "é": 1}
LABELS = RANDOM.permutation(np.repeat(np.array(list(SIZES), object), list(SIZES.values())))
VECTORS = (RANDOM.normal(size=(12, 16))[RANDOM.integers(12, size=900)] + RANDOM.normal(size=(900, 16))) / 4
VECTORS = VECTORS.astype(np.float32)
ROW, WEIGHT = np.arange(900), RANDOM.lognormal(0, 1, 900) * (RANDOM.random(900) > 0.1)
ATTRIBUTES = {"label": pa.array(LABELS, pa.string()), "row": ROW, "w": WEIGHT}
FILTERS = {None: ROW >= 0, "row < 200": ROW < 200, "row >= 150": ROW >= 150, "row < 800": ROW < 800}
FILTERS |= {"row >= 200": ROW >= 200, "true": ROW >= 0}
OBJECTIVES = [{}, {"objective": "rbf", "gamma": 0.7}, {"objective": "coverage", "threshold": 0.6}]
TARGET = {"represent": "row < 200", "candidates": "row >= 150"}
REQUESTS = [
    {"balance": "label"},
    {"stratify": "label"},
    {"represent": "row < 200", "candidates": "true"},
    {"candidates": "row >= 150"},
    TARGET,
    TARGET | {"balance": "label"},
]
TIGHT = {"merge_capacity": 200}  # a few hundred rows take the path of millions
EXTRAS = {"weight": "w", "given": [3, 160, 500, 850], "where": "row < 800", "exclude": [0, 1, 170, 600]}


class Definition:
    """A request as docs/selecting.md reads, on the dense matrix of scores."""

    def __init__(self, request, given=(), exclude=()):
        eligible = FILTERS[request.where] & ~np.isin(ROW, exclude)
        self.counted = eligible & FILTERS[request.represent or None]
        self.pickable = eligible & FILTERS[request.candidates or None] & ~np.isin(ROW, given)
        self.labels = LABELS if request.balance or request.stratify else np.zeros(900)
        self.related = self.labels[:, None] == self.labels
        weight = (WEIGHT if request.weight else 1) * self.counted
        self.scores = plain.scores(request, VECTORS, VECTORS) * self.related * weight[:, None]
        self.nearness = np.where(self.related, plain.similarities(request, VECTORS, VECTORS), -np.inf)
        self.given = list(given)

    def representatives(self, picks):
        """Of the counted rows; -1 for none."""
        centres = np.array(self.given + picks)
        nearness = self.nearness[self.counted][:, centres]
        return np.where(nearness.max(axis=1) > -np.inf, centres[nearness.argmax(axis=1)], -1)

    def check(self, result):
        running = np.maximum.accumulate(self.scores[:, self.given + result.ids], axis=1).sum(axis=0)
        assert result.value == pytest.approx(running[-1], rel=1e-9)
        np.testing.assert_allclose(result.gains, np.diff(running, prepend=0)[len(self.given) :], atol=1e-9)
        served = self.representatives(result.ids)
        assert result.represents == [(served == pick).sum() for pick in result.ids]
        assert result.points == self.counted.sum()

    def greedy(self, picks):
        """The value of exact greedy with as many picks from each group."""
        best, is_open = self.scores[:, self.given].max(axis=1, initial=0), self.pickable.copy()
        for pick in picks:
            gains = (self.scores - best[:, None]).clip(0).sum(axis=0)
            chosen = np.where(is_open & self.related[pick], gains, -1).argmax()
            best, is_open[chosen] = np.maximum(best, self.scores[:, chosen]), False
        return best.sum()


def select(k, partitions=3, **options):
    return medoid.Points(VECTORS, attributes=ATTRIBUTES, partitions=partitions, threads=2).select(
        k, **options
    )


@pytest.mark.parametrize("extras", [{}, EXTRAS])
@pytest.mark.parametrize("objective", OBJECTIVES)
@pytest.mark.parametrize("options", REQUESTS)
def test_is_exact_and_reaches_greedy(options, objective, extras):
    points, options = (
        medoid.Points(VECTORS, attributes=ATTRIBUTES, partitions=3),
        options | objective | extras,
    )
    result = points.select(24, **options)
    truth = Definition(result.request, extras.get("given", ()), extras.get("exclude", ()))
    truth.check(result)
    assert len(set(result.ids)) == 24 and truth.pickable[result.ids].all() and result.rounds <= 3
    # Coverage is full of ties, and greedy may break them either way.
    assert result.value >= (0.96 if "threshold" in objective else 1 - 1e-6) * truth.greedy(result.ids)
    assert result.random_value_estimate < result.value
    assert result.certified_share == pytest.approx(result.value / truth.scores.max(axis=1).sum(), rel=0.3)

    truth.check(points.score(result.ids[::-1], **options))
    assigned = points.assignments(result, **options).sort_by("id")
    assert assigned["id"].to_pylist() == ROW[truth.counted].tolist()
    assert assigned["representative"].fill_null(-1).to_pylist() == truth.representatives(result.ids).tolist()


@pytest.mark.parametrize("extras", [{}, EXTRAS])
@pytest.mark.parametrize("k", [3, 12, 60])
@pytest.mark.parametrize("options", REQUESTS)
def test_leaves_that_drop_candidates_stay_near_greedy(options, k, extras):
    result = select(k, **options, **extras, **TIGHT)
    truth = Definition(result.request, extras.get("given", ()), extras.get("exclude", ()))
    truth.check(result)
    assert len(set(result.ids)) == k and truth.pickable[result.ids].all()
    assert result.value >= 0.97 * truth.greedy(result.ids)
    stages = {stage.name: stage for stage in result.trace}
    assert result.rounds == stages["score"].round == 3
    assert not options.keys() <= TARGET.keys() or "from target.end" in stages["leaf"].reason


@pytest.mark.parametrize(
    ("option", "k", "expected"),
    [
        ("balance", 3, [1, 1, 1, 0, 0, 0, 0]),
        ("balance", 14, [3, 3, 2, 2, 2, 1, 1]),
        ("balance", 200, [50, 50, 50, 40, 8, 1, 1]),
        ("stratify", 90, [50, 25, 10, 4, 1, 0, 0]),
        ("stratify", 5000, list(SIZES.values())),
    ],
)
def test_quotas(option, k, expected):
    result = select(k, **{option: "label"})
    assert [(LABELS[result.ids] == label).sum() for label in SIZES] == expected
    listed = {group.value: (group.points, group.picks) for group in result.groups["label"]}
    assert listed == dict(zip(SIZES, zip(SIZES.values(), expected, strict=True), strict=True))


def test_the_head_of_the_list_keeps_the_proportions():
    assert set(LABELS[select(100, balance="label").ids[:7]]) == set(SIZES)
    head = LABELS[select(180, stratify="label").ids[:18]]
    assert [(head == label).sum() for label in ("a", "b", None, "")] == [10, 5, 2, 1]


@pytest.mark.parametrize(("rows", "k"), [(900, 70), (3000, 2), (3000, 30)])
def test_each_group_is_as_good_as_a_job_of_its_own(rows, k):
    vectors, labels = Corpus(2 * rows, 32)[: 2 * rows], np.arange(2 * rows) % 2
    result = medoid.Points(vectors, attributes={"label": labels}, threads=2).select(2 * k, balance="label")
    apart = [medoid.select(vectors[label::2], k) for label in (0, 1)]
    floor = sum(each.random_value_estimate for each in apart)
    assert result.value - floor >= 0.98 * (sum(each.value for each in apart) - floor)


@pytest.mark.parametrize("most_held", [0, 60])
@pytest.mark.parametrize("seed", range(50))
def test_quotas_add_up_and_are_fair(seed, most_held):
    random = np.random.default_rng(seed)
    claims, room = random.integers(0, 4, 30) ** (9 if seed % 2 else 1), random.integers(0, 9, 30) ** 2
    held = random.integers(0, most_held + 1, 30)
    picks = apportion.allotments(k := int(random.integers(1, 900)), claims, room, held)
    assert picks.sum() == min(k, room.sum()) and (picks >= 0).all() and (picks <= room).all()
    # No group with room left would still be below another's rate after taking a pick from it.
    wanting, total = (picks < room) & (claims > 0), picks + held
    assert ((total[wanting, None] + 1) * claims >= (total - 1) * claims[wanting, None])[:, picks > 0].all()
    assert not (wanting.any() and picks[claims == 0].any())


@pytest.mark.parametrize("k", [5, 40, 199, 400])
def test_beats_the_nearest_candidates_of_a_selection_inside_the_target(k):
    points, options = medoid.Points(VECTORS, attributes=ATTRIBUTES, partitions=2), TARGET | OBJECTIVES[1]
    result, inside = (
        points.select(k, **options, **TIGHT),
        points.select(k, where="row < 200", **OBJECTIVES[1]),
    )
    nearest = 150 + plain.similarities(result.request, VECTORS[inside.ids], VECTORS[150:]).argmax(axis=1)
    assert result.value >= points.score(nearest, **options).value * (1 - 1e-9)


@pytest.mark.parametrize("options", REQUESTS)
def test_the_random_estimate_follows_the_request(options):
    result, random = select(60, **options), np.random.default_rng(1)
    truth = Definition(result.request)
    subsets = (random.choice(ROW[truth.pickable], 60, replace=False) for _ in range(50))
    mean = np.mean([truth.scores[:, subset].max(axis=1).sum() for subset in subsets])
    assert result.random_value_estimate == pytest.approx(mean, rel=0.04)


@pytest.mark.parametrize("family", ["hub-13", "hollow-400", "topics-1"])
@pytest.mark.parametrize("options", [{"balance": "all"}, {"candidates": "all"}])
def test_planted_instances_reach_half(family, options):
    data = plant(family, k=25, partitions=1000)
    points = medoid.Points(data[:], attributes={"all": np.ones(len(data), bool)}, partitions=40, threads=2)
    result = points.select(25, **options, **data.objective, **TIGHT)
    assert result.rounds == 3 and result.value >= 0.5 * data.optimum


@pytest.mark.parametrize("quotas", [{}, {"stratify": "label"}])
def test_a_target_too_thin_for_the_leaves_is_refused(monkeypatch, quotas):
    monkeypatch.setattr(flat.Flat, "shared", lambda self, for_hubs: 100)
    with pytest.raises(medoid.Error, match="may hide much better ones"):
        select(5, candidates="row >= 150", objective="coverage", threshold=0.99, **TIGHT, **quotas)


@pytest.mark.parametrize("options", [{"balance": "many"}, {"balance": "two", "represent": "many < 3"}])
def test_groups_are_cut_to_the_room_that_a_task_has(monkeypatch, options):
    row, stages, check = np.arange(60_000), [], plan.check_memory
    points = medoid.Points(Corpus(60_000)[:], attributes={"many": row % 100, "two": row % 2}, partitions=12)
    options = options | {"candidates": "@rest"} if "represent" in options else options
    usual = points.select(200, **options)
    monkeypatch.setattr(plan, "check_memory", lambda stage: (stages.append(stage), check(stage)))
    monkeypatch.setattr(costs, "USUAL_MEMORY", 230_000_000)
    monkeypatch.setattr(flat.Flat, "room", 10_000)
    monkeypatch.setattr(sweep, "PIECE_BYTES", 1)
    result = points.select(200, **options)
    (root,) = (stage for stage in stages if stage.name == "root")
    assert max(task.memory for task in root.tasks) <= costs.USUAL_MEMORY
    value = usual.value
    if "represent" in options:  # as good as a job for each group, whose root has as little room
        value = sum(
            points.select(100, where=f"two = {n}", **options | {"balance": None}).value for n in (0, 1)
        )
    assert result.value - usual.random_value_estimate >= 0.98 * (value - usual.random_value_estimate)
    assert result.value - usual.random_value_estimate >= 0.97 * (usual.value - usual.random_value_estimate)


@pytest.mark.parametrize("options", REQUESTS)
def test_nothing_left_to_pick_or_to_gain(options):
    assert select(5, given=ROW, **options, **TIGHT).ids == []
    result = select(5, given=ROW[:800], partitions=40, **options, **TIGHT)
    assert len(result.ids) == 5 and min(result.ids) >= 800


def assert_each_group_lost_only_weak_picks(result, whole, least):
    """Each is a selection of its own, and may get a list that is clearly better."""
    labels = Definition(result.request).labels

    def part(of, label):
        ids, gains = (np.array(each)[labels[of.ids] == label] for each in (of.ids, of.gains))
        return SimpleNamespace(ids=ids.tolist(), gains=gains, value=gains.sum())

    for label in set(labels):
        assert_only_weak_picks_went(part(result, label), part(whole, label), least)
    stays = np.array(whole.ids)[np.array(whole.gains) >= least].tolist()
    # The groups that got no new list keep their turns among each other.
    same = [each for each in set(labels) if part(result, each).ids == [i for i in stays if labels[i] == each]]
    assert [i for i in result.ids if labels[i] in same] == [i for i in stays if labels[i] in same]
    assert result.ids == stays or sorted(result.ids) != sorted(stays)


def assert_just_the_weak_picks_go(monkeypatch, whole, least, select_again):
    """If no list is picked anew, the others stay in their order."""
    with monkeypatch.context() as patch:
        patch.setattr(relisting, "_length", lambda *_: 0)
        patch.setattr(completing, "_in_doubt", lambda job, picks, ends, base: np.zeros(len(ends), bool))
        assert (
            select_again(min_gain=least).ids == np.array(whole.ids)[np.array(whole.gains) >= least].tolist()
        )


@pytest.mark.parametrize("extras", [{}, EXTRAS | OBJECTIVES[1]])
@pytest.mark.parametrize("capacity", [{}, TIGHT])
@pytest.mark.parametrize("options", REQUESTS)
def test_a_least_gain_leaves_out_just_the_picks_that_gain_less(monkeypatch, options, capacity, extras):
    options = options | capacity | extras
    whole = select(60, min_gain=1e-9, **options)
    for least in sorted(whole.gains)[10], sorted(whole.gains)[40], 1e6:
        result = select(60, min_gain=least, **options)
        assert_each_group_lost_only_weak_picks(result, whole, least)
        assert_just_the_weak_picks_go(monkeypatch, whole, least, partial(select, 60, **options))
        assert max(stage.round for stage in result.trace) == result.rounds == 3
        if result.ids:
            assert min(result.gains) >= least
            Definition(result.request, extras.get("given", ()), extras.get("exclude", ())).check(result)


@pytest.mark.parametrize("options", REQUESTS[1:])
def test_a_least_gain_is_exact_when_the_root_has_room_for_few_points(monkeypatch, options):
    monkeypatch.setattr(flat.Flat, "room", 150)
    monkeypatch.setattr(sweep, "PIECE_BYTES", 1)
    options = options | EXTRAS | TIGHT
    whole = select(30, **options)
    result = select(30, min_gain=(least := np.median(whole.gains)), **options)
    assert_just_the_weak_picks_go(monkeypatch, whole, least, partial(select, 30, **options))
    assert_each_group_lost_only_weak_picks(result, whole, least)
    assert result.rounds == 3 and min(result.gains) >= least
    Definition(result.request, EXTRAS["given"], EXTRAS["exclude"]).check(result)


@pytest.mark.parametrize("extras", [{}, {"min_gain": 5} | TIGHT])
@pytest.mark.parametrize("options", [{"represent": "row < 200", "candidates": "row >= 200"}, REQUESTS[0]])
def test_a_default_is_tried_on_the_whole_list(options, extras):
    with pytest.raises(medoid.Error, match="--threshold auto"):
        select(90, objective="coverage", **options, **extras)
    result = select(90, objective="rbf", **options, **extras)
    Definition(result.request).check(result)
    assert result.finalist in ("root", "nearest") and min(result.gains) >= extras.get("min_gain", 0)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"balance": "label", "stratify": "label"}, "only one of them"),
        ({"balance": "w"}, "by lot to values of 'w'"),
        ({"stratify": ""}, "unknown column ''"),
        ({"balance": "row"}, "more than 899 values"),
        ({"balance": "label", "where": "row < 0"}, "'row < 0' matches no row"),
        ({"represent": "row < 0", "candidates": "true"}, "'row < 0' matches no row"),
        (
            {"candidates": "row < 5", "where": "row > 5", "given": [1]},
            "together with the filter 'row < 5' matches no row",
        ),
        ({"candidates": "colour = 1"}, "colour"),
        ({"represent": ""}, "filter"),
        ({"represent": 3}, "represent cannot be 3"),
    ],
)
def test_refusals(monkeypatch, options, message):
    monkeypatch.setattr(census, "MAX_GROUPS", 899)
    with pytest.raises(medoid.Error, match=message):
        select(5, **options)


def test_a_plain_request_has_no_new_field():
    request = msgspec.to_builtins(select(5, balance=None, represent=None).request)
    assert not request.keys() & {"balance", "stratify", "candidates", "represent"}


@pytest.mark.parametrize(
    "options",
    [
        *(REQUESTS[1] | TIGHT, TARGET | TIGHT, REQUESTS[5], REQUESTS[0] | {"min_gain": 2}),
        *(each | TIGHT | {"min_gain": 2} for each in ({}, TARGET, REQUESTS[1], REQUESTS[5])),
    ],
)
@pytest.mark.simulated
def test_every_interface_gives_the_same(cluster, client, name, tmp_path, options):
    rows = write_parquet(tmp_path / "rows.parquet", VECTORS, **ATTRIBUTES)
    client.import_files(name, rows, partitions=6)
    expected = select(30, partitions=6, **options)
    result = client.collection(name).select(30, **options)
    assert (result.ids, result.gains, result.groups) == (expected.ids, expected.gains, expected.groups)
    assert client.collection(name).score(result, **options).gains == expected.gains

    http = cluster.transport()
    job = http.call("POST", "/v1/jobs", message={"collection": name, "k": 30, "recompute": True, **options})
    assert client.job(job["job"]).wait().ids == expected.ids
    assert (
        options.keys()
        <= http.call("GET", "/openapi.json")["components"]["schemas"]["Submit"]["properties"].keys()
    )
    cli("report", job["job"], "--image-column", "label", "--out", tmp_path / "report.html")

    flags = [word for option, value in options.items() for word in (f"--{option.replace('_', '-')}", value)]
    served = Definition(expected.request).representatives(expected.ids).tolist()
    for source in (name,), ("--from", rows, "--partitions", 6):
        words = ("select", *source, "-k", 30, *flags)
        assert cli_json(*words, "--assignments", tmp_path / "all.parquet")["ids"] == expected.ids
        assert (
            pq.read_table(tmp_path / "all.parquet").sort_by("id")["representative"].fill_null(-1).to_pylist()
            == served
        )
        assert "matches no row" in refusal(*words, "--where", "row < 0")
