"""Every kind of job, run in process and held against plain float64."""

import msgspec
import numpy as np
import pytest
from hypothesis import assume, given, settings
from hypothesis import strategies as st

from medoid.errors import BadRequest
from medoid.jobs import local, plan
from medoid.jobs.parts import pack
from medoid.jobs.score import scoring
from medoid.jobs.tasks import Inputs, Output, Task
from medoid.kernels._native import KERNELS
from medoid.rows.describe import Description
from medoid.rows.ipc import decode_table, encode_table
from medoid.rows.schema import ID
from tests.support import plain
from tests.support.snapshot import Snapshot, summary_of

OBJECTIVES = [{}, {"objective": "rbf", "gamma": 0.2}, {"objective": "coverage", "threshold": 0.85}]


def assert_scored_exactly(data, request, output, eligible, given_rows):
    summary, picks = summary_of(output), data.rows_of(output.table[ID])
    points, centres = data.vectors[eligible], data.vectors[given_rows + picks]
    gains = plain.gains(request, points, centres, data.weights[eligible] if request.weight else None)
    assert summary.points == len(eligible)
    assert summary.value == pytest.approx(gains.sum(), rel=1e-11, abs=0)
    assert summary.given_value == pytest.approx(gains[: len(given_rows)].sum(), rel=1e-11, abs=0)
    np.testing.assert_allclose(output.table["$gain"], gains[len(given_rows) :], 1e-9, 1e-14 * gains.sum())
    if len(centres):
        counts = np.bincount(
            plain.similarities(request, points, centres).argmax(axis=1), minlength=len(centres)
        )
        assert output.table["$represents"].to_pylist() == counts[len(given_rows) :].tolist()
    assert 0 <= summary.certified_share <= 1


@st.composite
def cases(draw):
    """A snapshot, the options of a request, the lists, and the rows that count."""
    points = draw(st.sampled_from([1, 2, 30, 700]))
    data = Snapshot(
        points,
        partitions=draw(st.sampled_from([1, 3, 40])),
        seed=draw(st.integers(0, 99)),
        id_type=draw(st.sampled_from(["int64", "string"])),
        vector_type=draw(st.sampled_from(["float16", "float32"])),
    )
    options = {**draw(st.sampled_from(OBJECTIVES)), "weight": draw(st.sampled_from([None, "w"]))}
    rows = st.lists(st.integers(0, min(points - 1, 40)), max_size=12)
    lists = draw(st.fixed_dictionaries({}, optional={"given": rows, "exclude": rows}))
    eligible = [row for row in range(points) if row not in lists.get("exclude", [])]
    assume(eligible)
    if any(data.labels[row] == "label 1" for row in eligible) and draw(st.booleans()):
        options["where"] = "label = 'label 1'"
        eligible = [row for row in eligible if data.labels[row] == "label 1"]
    return data, options, lists, eligible, list(dict.fromkeys(lists.get("given", [])))


@settings(derandomize=True, deadline=None, max_examples=120)
@given(case=cases(), k=st.sampled_from([1, 5, 60, 1000]), routing=st.sampled_from(["hash", "region"]))
def test_select(case, k, routing):
    data, options, lists, eligible, given_rows = case
    job = data.job("select", k=k, routing=routing, columns=("row", "label"), **options)
    output = data.run(job, **lists)
    picks, candidates = data.rows_of(output.table[ID]), set(eligible) - set(given_rows)
    assert len(picks) == len(set(picks)) == min(k, len(candidates)) and set(picks) <= candidates
    assert output.table.column_names == [ID, "$gain", "$represents", "row", "label"]
    assert output.table["row"].to_pylist() == picks
    assert summary_of(output).excluded == len(set(lists.get("exclude", [])))
    assert output.table["label"].to_pylist() == [data.labels[row] for row in picks]
    assert_scored_exactly(data, job.request, output, eligible, given_rows)


@settings(derandomize=True, deadline=None, max_examples=80)
@given(case=cases(), more=st.data())
def test_score_and_assign(case, more):
    data, options, lists, eligible, given_rows = case
    rows = more.draw(st.lists(st.integers(0, len(data.ids) - 1), max_size=100))
    job = data.job("score", columns=("row",), **options)
    output, distinct = data.run(job, ids=rows, **lists), list(dict.fromkeys(rows))
    assert data.rows_of(output.table[ID]) == output.table["row"].to_pylist() == distinct
    assert_scored_exactly(data, job.request, output, eligible, given_rows)

    table = data.run(data.job("assign", **options), ids=rows, **lists).table
    points, centres = data.rows_of(table[ID]), given_rows + distinct
    assert sorted(points) == eligible
    if not centres:
        assert table["$representative"].null_count == table["$similarity"].null_count == len(points)
        return
    similarities = plain.similarities(job.request, data.vectors[points], data.vectors[centres])
    assert data.rows_of(table["$representative"]) == [centres[i] for i in similarities.argmax(axis=1)]
    best = similarities.max(axis=1)
    np.testing.assert_allclose(
        table["$similarity"], np.exp(0.2 * best) if "gamma" in options else best, 1e-11
    )


@pytest.mark.parametrize("routing", ["hash", "region"])
def test_three_rounds_with_two_levels_of_sums(routing):
    data, stages = Snapshot(9000, partitions=1100), []
    job = data.job("select", k=20, routing=routing, merge_capacity=2000, weight="w")
    output = data.run(job, on_stage=stages.append, given=[3, 4])
    assert [(stage.name, stage.round) for stage in stages if stage.round] == [
        ("leaf", 1),
        ("merge", 2),
        *((name, 3) for name in ("root", "score", "score.1", "score.2", "score.end")),
    ]
    assert summary_of(output).rounds == 3
    assert_scored_exactly(data, job.request, output, list(range(9000)), [3, 4])


def test_the_best_finalist_wins():
    data = Snapshot(500, partitions=1)
    job, share = data.job("select", k=3, columns=("row",)), data.share(0).select([ID, "$vector"])
    finalists = {name: share[3 * i : 3 * i + 3] for i, name in enumerate(["root", "merger", "leaf"])}
    vectors = {name: data.vectors[data.rows_of(table[ID])] for name, table in finalists.items()}
    values = {name: plain.gains(job.request, data.vectors, picks).sum() for name, picks in vectors.items()}
    params = msgspec.msgpack.encode(scoring.Round(candidates=500, picks=3, finalists=3))
    for order in sorted(values, key=values.get), sorted(values, key=values.get, reverse=True):
        pulled = {"finalists": [[pack({name: finalists[name] for name in order})]]}
        task = Task(index=0, partition=0, params=params)
        reply = plan.run_task(job, "score", task, Inputs(data.share(0), pulled, {}))
        output = plan.run_task(
            job, "score.end", task, Inputs(None, pulled | {"replies": [[reply.table]]}, {})
        )
        assert summary_of(output).finalist == max(values, key=values.get)
        assert output.table[ID] == finalists[summary_of(output).finalist][ID]
        assert_scored_exactly(data, job.request, output, list(range(500)), [])


@pytest.mark.parametrize("objective", OBJECTIVES, ids=["cosine", "rbf", "coverage"])
def test_same_bytes_on_every_kernel_and_across_a_wire(objective, monkeypatch):
    data = Snapshot(3000, partitions=40, id_type="string", vector_type="float16")
    job = data.job("select", k=100, weight="w", columns=("label",), **objective)
    expected, run_task = data.run(job, given=[1, 2], exclude=[2, 3]), plan.run_task

    def run_and_send(*arguments):
        output = run_task(*arguments)
        return Output(decode_table(encode_table(output.table)), output.report, output.offsets)

    monkeypatch.setattr(plan, "run_task", run_and_send)
    for threads, kernel in enumerate(KERNELS, 1):
        monkeypatch.setenv("MEDOID_KERNEL", kernel)
        output = data.run(job, threads, given=[1, 2], exclude=[2, 3])
        assert output.table == expected.table and output.report == expected.report


@pytest.mark.parametrize("id_type", ["int64", "string"])
def test_an_empty_snapshot_has_no_picks(id_type):
    data = Snapshot(0, partitions=3, id_type=id_type)
    output = data.run(data.job("select", k=5, columns=("label",)))
    summary = summary_of(output)
    assert (len(output.table), summary.points, summary.value, summary.certified_share) == (0, 0, 0, 1)


@pytest.mark.parametrize("kind", ["select", "score", "assign"])
@pytest.mark.parametrize("lists", [{}, {"given": [1]}])
def test_a_filter_that_matches_nothing_is_refused(kind, lists):
    data = Snapshot(50, partitions=3)
    with pytest.raises(BadRequest, match="'row < 0' matches no row"):
        data.run(data.job(kind, k=5, where="row < 0"), **lists, **({} if kind == "select" else {"ids": [2]}))


@pytest.mark.parametrize(("kind", "name"), [("select", "given"), ("score", "ids"), ("assign", "ids")])
def test_an_unknown_id_is_named(kind, name):
    data = Snapshot(50, partitions=3, id_type="string")
    with pytest.raises(BadRequest, match=r"2 \w+ IDs are not in the snapshot: 'ghost', 'é/50'"):
        local.run(data.job(kind, k=5), data.share, {name: data.id_list(["é/1", "ghost", "é/50", "ghost"])})


def test_the_order_of_the_given_points_changes_nothing():
    data = Snapshot(2000, partitions=3)
    job = data.job("select", k=50, weight="w")
    assert data.run(job, given=range(300)) == data.run(job, given=reversed(range(300)))


def test_excluding_an_unknown_id_changes_nothing():
    data = Snapshot(50, partitions=3)
    job = data.job("select", k=5, allow_unmatched_exclude=True)
    assert local.run(job, data.share, {"exclude": data.id_list([10**9])}) == data.run(job)


@pytest.mark.parametrize(("kind", "lists"), [("select", {}), ("score", {"ids": ["é/1"]})])
def test_a_list_to_exclude_that_matches_nothing_is_refused(kind, lists):
    data = Snapshot(50, partitions=3, id_type="string")
    lists = {name: data.id_list(ids) for name, ids in (lists | {"exclude": ["1.jpg", "2.jpg"]}).items()}
    with pytest.raises(BadRequest, match="no ID to exclude is in the snapshot, whose IDs look like 'é/"):
        local.run(data.job(kind, k=5), data.share, lists)


@pytest.mark.parametrize("bad", [None, -1.0, float("nan"), float("inf")])
def test_a_bad_weight_is_named_unless_its_row_is_left_out(bad):
    data = Snapshot(50, partitions=3, weights=[1.0] * 49 + [bad])
    with pytest.raises(BadRequest, match=f"'w' is {bad or 'null'} for ID 293"):
        data.run(data.job("select", k=5, weight="w"))
    assert summary_of(data.run(data.job("select", k=5, weight="w"), exclude=[49])).points == 49


@pytest.mark.parametrize("scale", [0, 1e-200, 1e-40, 1e40, 1e90])
def test_weights_of_any_size(scale):
    plainly = Snapshot(400, partitions=3)
    data = Snapshot(400, partitions=3, weights=plainly.weights * scale)
    job = data.job("select", k=10, weight="w")
    output = data.run(job)
    assert len(output.table) == 10
    assert_scored_exactly(data, job.request, output, list(range(400)), [])
    assert summary_of(output).value >= 0.99 * scale * summary_of(plainly.run(job)).value


@pytest.mark.parametrize("copies", [1, 100])
def test_score_keeps_each_id_once_in_the_order_asked(copies):
    data = Snapshot(200, partitions=40)
    table = data.run(data.job("score", columns=("row",)), ids=[9, 0, 9, 4] * copies).table
    assert table.select([ID, "row"]).to_pydict() == {ID: [data.ids[r] for r in (9, 0, 4)], "row": [9, 0, 4]}


def test_describe_adds_up_every_partition():
    data = Snapshot(300, partitions=40)
    description = msgspec.msgpack.decode(data.run(data.job("describe")).report, type=Description)
    label, row = description.attributes["label"], description.attributes["row"]
    assert (description.rows, label.nulls, label.distinct, row.min, row.max) == (300, 60, 3, 0, 299)


@pytest.mark.parametrize(
    ("kind", "options", "lists"), [("select", {"k": 2}, {}), ("score", {}, {"ids": [1]})]
)
def test_a_list_to_exclude_that_leaves_no_row_is_refused(kind, options, lists):
    data = Snapshot(5, partitions=2)
    with pytest.raises(BadRequest, match="--exclude leaves no row"):
        data.run(data.job(kind, **options), exclude=list(range(5)), **lists)
