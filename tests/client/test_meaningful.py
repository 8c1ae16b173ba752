"""Requests whose picks could be arbitrary, or whose figures impossible."""

import itertools
import re
import shlex
from collections import Counter

import numpy as np
import pyarrow as pa
import pytest

import medoid
from tests.client.helpers import cli, cli_json, refusal, write_parquet

RANDOM = np.random.default_rng(1)
CENTRES, NOISE = RANDOM.normal(size=(10, 16)), RANDOM.normal(size=(3000, 16))
TOPICS = CENTRES[np.arange(400) % 10] + 0.2 * RANDOM.normal(size=(400, 16))  # row i has the topic i % 10
SOURCES = {"source": ["web", "books"] * 150 + ["eval"] * 100, "label": np.arange(400) % 10}
FOR_EVAL = {"candidates": "source != 'eval'", "represent": "source = 'eval'"}
AUTO = [{"objective": "rbf", "gamma": "auto"}, {"objective": "coverage", "threshold": "auto"}]


def topics_of(result):
    return {row % 10 for row in result.ids if row < 400}


@pytest.mark.parametrize("auto", AUTO)
@pytest.mark.parametrize(
    "options",
    [
        {"where": "id < 400"},
        {"exclude": range(400, 3400)},
        {"weight": "w"},
        {"represent": "id < 200", "candidates": "id >= 200"},
        {"represent_ids": range(200), "candidates": "@rest"},
    ],
)
def test_auto_follows_the_rows_that_count(auto, options):
    points = medoid.Points(np.r_[3 + 0.3 * TOPICS, NOISE], attributes={"w": [1] * 400 + [0] * 3000})
    result = points.select(10, **auto, **options)
    assert len(topics_of(result)) >= 9 and not result.warnings


@pytest.mark.parametrize("auto", AUTO)
@pytest.mark.parametrize("blur", [0, 1e-4, 1e-2, 0.1])
@pytest.mark.parametrize("copies", [200, 600, 2000])
@pytest.mark.parametrize("originals", [1, 3])
def test_auto_is_not_led_by_near_copies(auto, blur, copies, originals):
    blank = NOISE[-originals:][np.arange(copies) % originals] * (1 + blur * NOISE[:copies])
    assert len(topics_of(medoid.select(np.r_[TOPICS, blank], 10 + originals, **auto))) >= 9


def with_copies(others, copies, piles, blur):
    noise = np.random.default_rng(2).normal(size=(copies, 16))
    return np.r_[TOPICS[:others], NOISE[-piles:][np.arange(copies) % piles] + blur * noise]


@pytest.mark.parametrize("auto", AUTO)
@pytest.mark.parametrize(
    ("others", "copies", "piles", "blur", "partitions"),
    [
        (20, 980, 1, 0.02, 1),
        (40, 1960, 1, 0.1, 40),
        (40, 1960, 3, 0.01, 2),
        (80, 3920, 30, 0.03, 2),
        (20, 100_000, 1, 0.003, 4),  # a uniform sample has about two of the others
        (20, 100_000, 3, 0.003, 4),
    ],
)
def test_auto_looks_past_any_share_of_near_copies(auto, others, copies, piles, blur, partitions):
    vectors = with_copies(others, copies, piles, blur)
    result = medoid.select(vectors, 10 + piles, partitions=partitions, threads=2, **auto)
    assert sum(row < others for row in result.ids) >= 9 and not result.warnings


@pytest.mark.parametrize("auto", AUTO)
@pytest.mark.parametrize(
    ("options", "groups"),
    [
        ({"where": "id < 4000"}, 1),
        ({"weight": "w"}, 1),
        ({"balance": "half", "where": "id < 4000"}, 2),
        ({"stratify": "half", "exclude": range(4000, 7000)}, 2),
        ({"represent": "half = 0 and id < 4000", "candidates": "half = 1"}, 1),
    ],
)
def test_auto_looks_past_near_copies_among_the_rows_that_count(auto, options, groups):
    row = np.arange(7000)
    attributes = {"half": row // 10 % 2, "w": (row < 4000) * 1}
    points = medoid.Points(np.r_[with_copies(80, 3920, 2, 0.02), NOISE], attributes=attributes, threads=2)
    picks = points.select(12 * groups, **auto, **options).ids
    assert len({each % 20 if groups == 2 else each % 10 for each in picks if each < 80}) >= 9 * groups


@pytest.mark.parametrize("auto", AUTO)
def test_a_few_outliers_do_not_make_copies_of_the_rest(auto):
    def number(vectors):
        request = medoid.select(vectors, 100, **auto).request
        return request.gamma or 1 - request.threshold

    alike = 8 + NOISE[:2000]  # all within a cosine of about 0.98
    assert number(np.r_[alike, 8 * NOISE[-5:]]) == pytest.approx(number(alike), rel=0.1)


@pytest.mark.parametrize("objective", [{}, AUTO[0]])
def test_copies_that_outweigh_all_other_rows_are_warned_of(objective):
    vectors = with_copies(40, 40_000, 1, 0.15)
    result = medoid.select(vectors, 11, threads=2, **objective)
    assert "most picks are near copies" in result.warnings[0]
    advised = medoid.select(vectors, 11, threads=2, **AUTO[1])
    assert len({row % 10 for row in advised.ids if row < 40}) == 10 and not advised.warnings


def loose_piles(dim, blur, piles, topics):
    """Of Zipf sizes, beside small topics; and each row's pile or topic."""
    random, share = np.random.default_rng(1), 1 / np.arange(3, piles + 3)
    label = np.r_[random.choice(piles, 40_000, p=share / share.sum()), piles + np.arange(400) % topics]
    centres, noise = (random.normal(size=(rows, dim)) for rows in (piles + topics, len(label)))
    centres, noise = (each / np.linalg.norm(each, axis=1, keepdims=True) for each in (centres, noise))
    return centres[label] + blur * noise, label


@pytest.mark.parametrize(
    ("dim", "blur", "piles"), [(64, 0.1, 30), (64, 0.2, 30), (16, 0.15, 40), (16, 0.2, 100), (16, 0.25, 300)]
)
def test_auto_gives_each_pile_a_pick_if_there_are_about_as_many(dim, blur, piles):
    vectors, label = loose_piles(dim, blur, piles, 10)
    result = medoid.select(vectors, piles + 10, partitions=2, threads=2, **AUTO[1])
    assert len(set(label[result.ids])) >= 0.97 * (piles + 10)


@pytest.mark.parametrize("auto", AUTO)
@pytest.mark.parametrize("k", [10, 100])
def test_auto_tells_apart_rows_that_are_all_copies(auto, k):
    assert len(topics_of(medoid.select(np.tile(30 + CENTRES, (40, 1)) / 1000, k, **auto))) == 10


@pytest.mark.parametrize("options", [{"balance": "even"}, {"balance": "skewed"}, {"stratify": "skewed"}])
@pytest.mark.parametrize("held", [0, 600])
def test_under_auto_random_picks_cover_about_half_of_their_groups(options, held):
    random, row = np.random.default_rng(0), np.arange(12_000)
    labels = {"even": row % 50, "skewed": np.where(row % 4, 0, row // 4 % 50)}
    points = medoid.Points(random.normal(size=(12_000, 6)), attributes=labels, partitions=3, threads=2)
    (label,) = (labels[name] for name in options.values())
    given = points.select(held, **options).ids if held else []
    result = points.select(100, given=given, **AUTO[1], **options)
    counts = Counter(label[given + result.ids].tolist())
    ids = [
        each for group, count in counts.items() for each in random.choice(row[label == group], count, False)
    ]
    covered = points.score(ids, objective="coverage", threshold=result.request.threshold, **options).value
    assert 0.3 < covered / 12_000 < 0.7


def test_auto_leaves_something_to_gain_after_many_given_points():
    assert min(medoid.select(NOISE[:, :6], 10, given=range(1000), **AUTO[1]).gains) > 1


@pytest.mark.parametrize("quota", ["balance", "stratify"])
def test_picks_never_go_to_groups_in_which_nothing_counts(quota):
    points = medoid.Points(TOPICS, attributes=SOURCES | {"w": SOURCES["label"] // 5})
    with pytest.raises(medoid.BadRequest, match=r"have 0 candidates.*Run a job for each group"):
        points.select(4, **FOR_EVAL, **{quota: "source"})
    few = FOR_EVAL | {"candidates": "id < 303", quota: "source"}
    with pytest.raises(medoid.BadRequest, match="Lower k to 3,"):
        points.select(4, **few)
    assert sorted((result := points.select(3, **few)).ids) == [300, 301, 302]
    assert result.groups_left_out == 2
    assert topics_of(points.select(10, weight="w", **{quota: "label"})) == {5, 6, 7, 8, 9}


def test_the_seed_and_not_the_name_decides_which_groups_go_without():
    points = medoid.Points(TOPICS, attributes=SOURCES)
    results = [points.select(3, balance="label", seed=seed) for seed in range(20)]
    assert set().union(*map(topics_of, results)) == set(range(10))
    assert {result.groups_left_out for result in results} == {7}
    assert not points.select(10, balance="label").warnings


def test_labels_may_be_floats_but_not_measures_or_ids():
    labels = pa.array([0.0, 1.0, None, -0.0, 2.5] * 80)
    points = medoid.Points(TOPICS, attributes={"label": labels, "score": NOISE[:400, 0], "n": np.arange(400)})
    listed = {
        each.value: (each.points, each.picks) for each in points.select(8, balance="label").groups["label"]
    }
    assert listed == {"0": (160, 2), "1": (80, 2), None: (80, 2), "2.5": (80, 2)}
    for quota, column in itertools.product(("balance", "stratify"), ("score", "n")):
        with pytest.raises(medoid.BadRequest, match="values repeat"):
            points.select(8, **{quota: column})


@pytest.mark.parametrize(
    "options", [{"weight": "w"}, FOR_EVAL | {"objective": "coverage", "threshold": 0.9999}]
)
def test_picks_that_score_nothing_are_refused(options):
    with pytest.raises(medoid.BadRequest, match="the picks score 0"):
        medoid.select(TOPICS, 3, attributes=SOURCES | {"w": 0}, **options)


@pytest.mark.parametrize(
    ("options", "warning"),
    [
        ({"objective": "coverage", "threshold": 0.8}, "2 of the 12 picks gain nothing"),
        (
            {"objective": "coverage", "threshold": 0.8, "given": list(range(30))},
            "12 of the 12 picks gain nothing",
        ),
        ({"objective": "rbf", "gamma": 100.0}, "little but itself"),
        ({"balance": "many"}, "28 of the groups of 'many' got no pick"),
        ({"represent_ids": [*range(50), 999], "candidates": "true"}, "matched only 50 of its 51 IDs"),
    ],
)
@pytest.mark.simulated
def test_every_interface_warns(cluster, client, name, tmp_path, caplog, options, warning):
    many = np.arange(400) % 40
    client.import_files(name, rows := write_parquet(tmp_path / "rows.parquet", TOPICS, many=many))
    for run in medoid.Points.read(rows).select, client.collection(name).select:
        caplog.clear()
        result = run(12, **options)
        assert warning in caplog.text
    assert warning in cluster.transport().call("GET", f"/v1/jobs/{result.job}/result")["warnings"][0]
    assert warning in cli("jobs", "result", result.job).err


@pytest.mark.simulated
def test_a_target_needs_candidates_and_both_spellings_work(cluster, client, name, tmp_path):
    client.import_files(name, rows := write_parquet(tmp_path / "rows.parquet", TOPICS, **SOURCES))
    (tmp_path / "eval.txt").write_text("\n".join(map(str, range(300, 400))))
    targets = ("--represent", "source = 'eval'"), ("--represent-ids", tmp_path / "eval.txt")
    for source, target in itertools.product([(name,), ("--from", rows)], targets):
        words = ("select", *source, "-k", 60, *target)
        without, allowed = re.findall(r"add (--candidates .*?)(?:\. |$)", refusal(*words))
        assert max(cli_json(*words, *shlex.split(without))["ids"]) < 300
        assert max(cli_json(*words, *shlex.split(allowed))["ids"]) >= 300
    with pytest.raises(medoid.BadRequest, match="needs --candidates"):
        cluster.transport().call(
            "POST", "/v1/jobs", message={"collection": name, "k": 1, "represent": "id < 9"}
        )
    assert client.collection(name).score([1], represent="source = 'eval'").points == 100


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("options", [{}, {"weight": "w"}, {"balance": "n"}, {"candidates": "n = 0"}])
def test_the_random_estimate_lies_between_the_given_points_and_the_picks(options, seed):
    random = np.random.default_rng(seed)
    attributes = {"w": random.lognormal(0, 2, 20_000), "n": np.arange(20_000) % 3}
    points = medoid.Points(random.normal(size=(20_000, 8)), attributes=attributes, threads=2)
    result = points.score(range(9000, 9030, 3), given=range(9000), **options)
    most = 3 * np.mean(
        [sum(points.score(random.choice(20_000, 10), given=range(9000), **options).gains) for _ in range(3)]
    )
    assert (
        result.given_value
        < result.random_value_estimate
        < result.given_value + (most if "weight" not in options else 10 * most)
    )


def test_the_only_subset_is_as_good_as_a_random_one():
    result = medoid.select(np.r_[NOISE, -NOISE], 50, candidates="id < 20")
    assert (result.random_value_estimate, result.certified_share) == (result.value, 1)


def test_the_worst_represented_are_not_hidden_by_groups_with_no_pick():
    result = medoid.select(TOPICS, 3, attributes=SOURCES, balance="label")
    assert len(result.examples.worst) == 24
    assert {each.id % 10 for each in result.examples.worst} <= topics_of(result)


@pytest.mark.parametrize("option", ["weight", "balance", "stratify"])
def test_values_in_place_of_a_columns_name_get_a_short_refusal_with_the_cure(option):
    with pytest.raises(medoid.BadRequest, match=r"^.{,80}names a column.*attributes="):
        medoid.select(TOPICS, 3, **{option: SOURCES["label"]})
