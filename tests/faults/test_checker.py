"""The checker passes a correct cluster, catches planted bugs, and never passes by skipping."""

import contextlib
import dataclasses
import random

import msgspec
import pytest

import medoid
from tests.faults import model
from tests.faults.check_results import check_refusal, check_result, in_process
from tests.faults.checker import check
from tests.faults.draws import draw_request
from tests.faults.eraser import holds_any
from tests.faults.history import Recorder, read_history
from tests.faults.rehearsal import rehearse
from tests.faults.routes import ROUTES, routes_of
from tests.faults.shrunk import shrunk
from tests.faults.toy import Toy
from tests.faults.user import ending_of, fields_of
from tests.faults.wide import lowered
from tests.faults.workload import Workload


def record(toy, path):
    """The real workload's steps, one at a time. The bug is armed for the second half."""
    workload = Workload(Recorder(path), toy, scale=0)
    workload.shapes = workload.shapes[3:]
    workload.prepare()
    rng, changing = random.Random(0), workload.user(workload.shapes[0])
    for turn in range(10):
        toy.armed = turn >= 5
        for act in (workload.write, workload.keep_snapshots) * 3 + (workload.read,):
            act(rng, changing)
    tenant = workload.tenant(0)
    for _ in range(2):
        tenant.live(rng)
    workload.finish()
    workload.recorder.close()
    return read_history(path)


@pytest.fixture(scope="module")
def good(tmp_path_factory):
    return record(Toy(), tmp_path_factory.mktemp("good") / "history.jsonl")


def broken(ops, **options):
    return {violation.promise for violation in check(ops, **options).violations}


def test_a_correct_cluster_passes(good):
    report = check(good, single_faults=True)
    assert not report.violations, report
    assert {"insert", "delete", "snapshot", "export", "select"} <= report.figures["answered"].keys()


@pytest.mark.parametrize(
    ("bug", "promise"),
    [
        ("early acknowledgement", "1"),
        ("forgotten delete", "1"),
        ("changed vector", "1"),
        ("stale replica in a seal", "1"),
        ("unstable tie", "2"),
        ("row missing from an export", "2"),
        ("export with another digest", "export"),
        ("stale replica in a job", "3"),
        ("dropped partition", "3"),
        ("partition counted twice", "3"),
        ("repeated pick", "3"),
        ("poor subset", "5"),
        ("fourth round", "rounds"),
        ("late delete in the next collection", "1"),
        ("late snapshot of the next collection", "late"),
        ("late begin of an import", "late"),
    ],
)
def test_a_planted_bug_is_caught(bug, promise, tmp_path):
    toy = Toy(bug)
    ops = record(toy, tmp_path / "history.jsonl")
    assert toy.struck
    assert promise in broken(ops)


def changed(ops, kind, /, **fields):
    """With the last operation of that kind changed."""
    last = next(op for op in reversed(ops) if op["kind"] == kind)
    return [op | fields if op is last else op for op in ops]


def test_a_wrong_count_or_a_slightly_wrong_value_is_caught(good):
    last = next(op for op in reversed(good) if op["kind"] == "select")
    assert "4" in broken(changed(good, "select", points=last["points"] - 1))
    assert "3" in broken(changed(good, "select", value=last["value"] * (1 + 3e-9)))


def test_a_collection_that_should_have_split_or_a_count_that_changes_is_caught(good):
    note = next(op for op in good if op["kind"] == "collection")
    grown = note | {"shape": note["shape"] | {"split_at": 10, "grows_to": 1200}}
    assert "splits" in broken([grown if op is note else op for op in good])
    assert "2" in broken(changed(good, "select", partitions=5))


def test_only_unavailable_is_a_fair_error_and_only_under_several_faults(good):
    assert "errors" in broken(changed(good, "delete", error="NotFound", message="no such collection"))
    refused = changed(good, "delete", error="Unavailable", message="try later")
    assert not broken(refused)
    assert broken(refused, single_faults=True) == {"available"}


def test_a_power_cut_excuses_only_calls_that_found_no_coordinator_during_it(good):
    def complaints(message, since, until):
        ops = changed(good, "delete", error="Unavailable", message=message)
        ended = next(op["end"] for op in ops if op.get("message") == message)
        outage = {"op": len(ops) + 1, "kind": "nobody_listens", "start": ended + since, "end": ended + until}
        return broken([*ops, outage], single_faults=True)

    assert not complaints("no coordinator answered", -1, 1)
    assert complaints("etcd cannot be reached", -1, 1) == {"available"}
    assert complaints("no coordinator answered", -9, -2) == {"available"}


def test_a_traceback_in_a_log_is_caught(good):
    assert broken(changed(good, "listing", kind="logs", tracebacks=1, first=["KeyError"])) == {"errors"}


def test_what_a_purge_has_left_is_caught(good):
    assert broken(changed(good, "delete", remains=["snapshot"])) == {"purge"}


def test_an_unmet_expectation_or_a_user_who_died_is_caught(good):
    seen = {"kind": "expect", "claim": "it is gone", "expected": "NotFound"}
    assert not broken(changed(good, "listing", **seen, found="NotFound"))
    assert broken(changed(good, "listing", **seen, found=None)) == {"expect"}
    assert broken(changed(good, "listing", kind="user", error="Unavailable", message="")) == {"errors"}


def test_a_restore_must_give_the_rows_as_they_were_during_its_backup(good):
    taken = [op for op in good if op["kind"] == "snapshot" and op["collection"].endswith("clips")]
    later = next(op for op in taken if op["op"] > good[len(good) // 2]["op"])
    assert not broken([op | {"as_of": op["op"]} if op is later else op for op in good])
    for restored, backup in (taken[0], later), (later, taken[0]):
        assert "1" in broken([op | {"as_of": backup["op"]} if op is restored else op for op in good])


def test_wrong_or_missing_assignments_are_caught():
    shape = model.shapes("any")[3]
    rows, request = shape.make(range(shape.rows), 1), {"objective": "cosine", "k": 30}
    result = msgspec.to_builtins(in_process(shape, rows, 3)(request))
    table = medoid.Points(rows.vectors, shape.ids(rows.numbers)).assignments(result["ids"]).to_pydict()
    right = sorted(
        shape.numbers(ids).tolist() for ids in zip(table["id"], table["representative"], strict=True)
    )
    other = next(pick for _, pick in right if pick != right[0][1])

    def promises(assigned):
        op = result | {"kind": "select", "request": request, "stages": [], "assigned": assigned}
        return [promise for promise, _ in check_result(shape, rows, op)]

    assert promises(right) == []
    assert promises(right[1:]) == ["4"]
    assert promises([[right[0][0], other], *right[1:]]) == ["3"]


FOR_WEB = {"objective": "cosine", "k": 30, "balance": "source", "represent": "source = 'web'"}
APART = {"represent_ids": [9], "candidates": "@rest", "objective": "coverage", "k": 3}
AVOID = {"objective": "cosine", "k": 30, "avoid": "day < 15"}


@pytest.mark.parametrize(
    ("refused", "answered"),
    [
        (FOR_WEB, {"candidates": "true"}),
        (FOR_WEB | {"candidates": "@rest"}, {"balance": "day"}),
        (FOR_WEB | {"candidates": "day < 15", "k": 50}, {"k": 5}),
        (APART | {"balance": "source", "threshold": 0.99999}, {"threshold": 0.5}),
        (AVOID | {"avoid_threshold": 0.0}, {"avoid_threshold": 0.9}),
    ],
)
def test_just_the_refusal_that_is_due_passes(refused, answered):
    shape = model.shapes("any")[3]
    rows, answered = shape.make(range(shape.rows), 1), refused | answered
    with pytest.raises(medoid.BadRequest) as refusal:
        in_process(shape, rows, 3)(refused)
    assert not list(check_refusal(shape, rows, {"request": refused, "reason": str(refusal.value)}))
    assert list(check_refusal(shape, rows, {"request": refused, "reason": "k is too large"}))
    assert list(check_refusal(shape, rows, {"request": answered, "reason": str(refusal.value)}))


def test_under_auto_a_refusal_is_due_just_if_no_candidate_reaches_its_number(monkeypatch):
    shape, refusals = model.shapes("any", 0.25)[3], []
    request = {"objective": "coverage", "threshold": "auto", "k": 30, "represent": "day < 15"}
    request |= {"candidates": "true", "avoid": "day < 15", "avoid_threshold": 0.8}
    op = {"request": request, "reason": "the picks score 0", "partitions": 3}
    for version in range(1, 25):
        rows = shape.make(range(shape.rows), version)
        is_refused = bool(ending_of(in_process(shape, rows, 3), request))
        assert is_refused == (not list(check_refusal(shape, rows, op)))
        refusals += [rows] * is_refused
    assert 0 < len(refusals) < 24
    # A number that no candidate could have reached, even one to avoid, excuses nothing.
    monkeypatch.setattr("medoid.jobs.auto.parameter.number_for", lambda *_: 1e30)
    rows = dataclasses.replace(rows, vectors=rows.vectors + rows.numbers[:, None].astype("f4"))
    faint = {"objective": "rbf", "gamma": "auto", "k": 30, "represent": "day < 15", "candidates": "@rest"}
    assert list(check_refusal(shape, rows, op | {"request": faint}))


def test_a_rehearsal_finds_nothing_amiss():
    assert rehearse(101, 0, 12)[0] == []


def test_a_wrong_refusal_in_a_history_is_caught(good):
    assert "refusal" in broken(changed(good, "select", kind="refusal", reason="the picks score 0"))


def test_an_answer_in_place_of_a_refusal_a_pick_too_near_or_a_wrong_count_of_copies_is_caught():
    shape = model.shapes("any")[3]
    rows, request = shape.make(range(shape.rows), 1), FOR_WEB | {"candidates": "true"}
    op = msgspec.json.decode(in_process(shape, rows, 3)(request).to_json()) | {"kind": "select", "stages": []}

    def complaints(options, **fields):
        found = check_result(shape, rows, op | fields | {"request": request | options})
        return " ".join(text for _, text in found)

    assert not complaints({})
    assert "a refusal is due" in complaints({"candidates": "@rest"})
    bare = op | {"request": FOR_WEB}
    assert "needs --candidates" in " ".join(text for _, text in check_result(shape, rows, bare))
    assert "of them among" in complaints({"avoid": "day < 15", "avoid_threshold": 0.99})
    assert "near copies" in complaints({}, near_copies=29)


def test_what_cannot_be_checked_does_not_pass(good):
    unread = [op | {"error": "Unavailable", "message": ""} if op["kind"] == "export" else op for op in good]
    never_repeated = [op | {"recompute": False} for op in good]
    for ops in (good[:1], good[:-1], good[:20] + good[21:], unread, never_repeated):
        assert "history" in broken(ops)


def test_a_least_gain_or_an_auto_that_is_not_honoured_is_caught(good):
    last = next(op for op in reversed(good) if op["kind"] == "select")
    assert "3" in broken(changed(good, "select", request=last["request"] | {"min_gain": last["value"] + 1}))
    assert "2" in broken(changed(good, "select", cut_short=not last["cut_short"]))
    auto = {"objective": "rbf", "gamma": "auto"}
    assert "3" in broken(changed(good, "select", request=last["request"] | auto, used={"gamma": 0.123}))


@pytest.mark.parametrize(
    "auto", [{"objective": "rbf", "gamma": "auto"}, {"objective": "coverage", "threshold": "auto"}]
)
@pytest.mark.parametrize("column", ["source", "day"])
def test_a_group_s_own_number_that_is_not_honoured_is_caught(auto, column):
    """The workload's groups are alike, so one request in some hundreds has such a number."""
    shape = model.shapes("any")[3]
    rows, request = shape.make(range(shape.rows), 1), auto | {"k": 20, "balance": column}
    rows.day[:] = rows.source
    rows.vectors[rows.source == 4] = rows.vectors[rows.source == 4] / 20 + 1
    result = msgspec.json.decode(in_process(shape, rows, 3)(request).to_json())
    used = result["request"]

    def complaints(own):
        op = result | {
            "kind": "select",
            "request": request,
            "stages": [],
            "used": used | {"group_parameters": own},
        }
        return " ".join(text for _, text in check_result(shape, rows, op))

    assert (None if column == "source" else "4") in dict(used["group_parameters"])
    assert not complaints(used["group_parameters"])
    assert "recomputing gives" in complaints([])
    assert "recomputing gives" in complaints([["0", 0.5], ["web", 0.5], *used["group_parameters"]])


@pytest.mark.parametrize(
    ("option", "value", "complaint"),
    [
        ("balance", "source", "not their quotas"),
        ("stratify", "day", "recomputing gives"),
        ("candidates", "day < 15", "candidates"),
        ("represent", "day < 15", "it counted"),
        ("candidates_ids", list(range(100)), "candidates"),
        ("represent_ids", list(range(100)), "it counted"),
        ("columns", ["vector"], "its columns"),
    ],
)
def test_a_quota_or_a_target_that_is_not_honoured_is_caught(option, value, complaint):
    shape = model.shapes("any")[3]
    rows, request = shape.make(range(shape.rows), 1), {"objective": "cosine", "k": 30}
    request |= {"candidates": "true"} if "represent" in option else {}

    def complaints(obeyed):
        result = msgspec.json.decode(in_process(shape, rows, 3)(obeyed).to_json())
        op = result | {"kind": "select", "request": request | {option: value}, "stages": []}
        return " ".join(text for _, text in check_result(shape, rows, op))

    assert not complaints(request | {option: value})
    assert complaint in complaints(request)


def test_the_workload_s_requests_take_every_route():
    rng, (images, pages, *_), left = random.Random(0), model.shapes("any", 0.6), set(ROUTES)
    with shrunk(), lowered():
        runs = {
            each: in_process(each, each.make(range(each.rows), 1), each.partitions)
            for each in (images, pages)
        }
        for shape in [images, pages] * 100:
            with contextlib.suppress(medoid.BadRequest):
                left -= set(routes_of(runs[shape](draw_request(rng, shape)).trace))
            if not left:
                break
    assert not left


@pytest.mark.parametrize("before", range(5))
def test_a_purged_vector_is_found_at_any_place_in_a_file(before):
    first, second = map(bytes, model.reused_shape("any").centres()[:2])
    assert holds_any(bytes(before) + first, {first, second})
    assert not holds_any(bytes(before) + first[:-1], {first, second})
    assert not holds_any(bytes(before), {first})


@pytest.mark.parametrize(("candidates", "is_due"), [("day < 15", True), ("true", False)])
def test_a_refusal_is_due_if_no_group_has_both_candidates_and_rows_that_count(candidates, is_due):
    shape = model.Shape("any", "team", 1200, 8, 3, traffic=1)
    rows = shape.make(range(shape.rows), 1)
    target = {"represent": "source != 'web' and day >= 100", "candidates": candidates}
    request = {"objective": "cosine", "k": 300, "balance": "day"} | target
    op = {"request": request, "partitions": 3, "reason": "the picks score 0"}
    assert (ending_of(in_process(shape, rows, 3), request) is not None) == is_due
    assert (not list(check_refusal(shape, rows, op))) == is_due


@pytest.mark.parametrize("role", [*model.OUTSIDE_SETS, "refresh"])
def test_an_outside_set_or_an_earlier_result_that_is_passed_over_is_caught(role):
    shape = model.Shape("any", "team", 2000, 12, 3, traffic=1)
    rows = shape.make(range(shape.rows), 1)
    run, plain = in_process(shape, rows, 3), {"objective": "cosine", "k": 80}
    request = plain | {role: run(plain | {"seed": 1}).to_json() if role == "refresh" else (50, 7)}
    request |= {"avoid_threshold": 0.9} if role == "avoid_from" else {}

    def complaints(obeyed, **spoilt):
        op = fields_of(run(obeyed)) | {"kind": "select", "request": request} | spoilt
        return list(check_result(shape, rows, op))

    assert not complaints(request)
    assert complaints(plain) and complaints(request, early=[])
