"""Each check of annotations, verdicts and transfers passes a right history, and catches a wrong one."""

import copy
import dataclasses

import numpy as np
import pytest

import medoid
from tests.faults import check_corpus, check_results, model
from tests.faults.checker import check

ROWS = model.Shape("rows", "team", 400, 8, 2, traffic=0)
NOTES = dataclasses.replace(ROWS, name="notes", dim=0, annotates="rows")
PARTS = ["part-00000-of-00002.parquet", "part-00001-of-00002.parquet"]


class Script:
    """A history of one user, written by hand from answers in process."""

    def __init__(self):
        self.ops = []
        self.add("history", format=1)
        for shape in ROWS, NOTES:
            self.add("collection", shape=dataclasses.asdict(shape))

    def add(self, kind, **fields):
        at = len(self.ops) + 1
        self.ops.append({"op": at, "kind": kind, "start": at, "end": at + 0.5, "collection": "rows"} | fields)
        return at

    def write(self, shape, numbers, snapshot):
        rows = shape.make(numbers, self.add("insert", collection=shape.name, numbers=numbers))
        both = {"collection": shape.name, "snapshot": snapshot, "rows": len(numbers)}
        self.add("snapshot", name=snapshot, snapshot_digest=snapshot, partitions=2, **both)
        fingerprint = model.fingerprint(rows.vectors, rows.attributes())
        self.add("export", numbers=rows.numbers, versions=rows.versions, fingerprint=fingerprint, **both)
        return rows

    def job(self, kind, tag, request, **fields):
        reads = [["with", "notes", "new", "new"]] * ("with_" in request)
        fields |= {"snapshot": "v1", "snapshot_digest": "v1", "partitions": 2, "algorithm": 5, "rounds": 3}
        return self.add(kind, tag=tag, request=request, asked="v1", recompute=True, reads=reads, **fields)

    def verdicts(self, kind, tag, rows, request):
        against = ROWS.make(*request["against"]) if kind == "match" else None
        found = check_corpus.in_process(ROWS, rows, against, {"kind": kind, "request": request})
        figures = {"points": len(rows.numbers), "rows": len(found["id"]), "kept": sum(found.get("kept", ()))}
        figures["assigned_value"] = np.maximum(found["similarity"], 0).sum()
        self.job(kind, tag, request, verdicts=found, saved=copy.deepcopy(found), glimpses=[], **figures)

    def select(self, tag, rows, request):
        result = check_results.in_process(ROWS, rows, 2)(request)
        names = "ids", "gains", "represents", "value", "given_value", "points", "cut_short"
        fields = {name: getattr(result, name) for name in names}
        return result, self.job("select", tag, request, columns={}, stages=[], routes=[], used={}, **fields)


@pytest.fixture(scope="module")
def good():
    script, picking = Script(), {"objective": "cosine", "k": 5, "routing": "hash"}
    rows = script.write(ROWS, list(range(400)), "v1")
    script.write(NOTES, list(range(100, 500)), "old")
    joined = rows.joined(script.write(NOTES, list(range(100, 500)), "new"))
    for _ in range(2):
        script.select("joined", joined, picking | {"with_": "notes", "where": "note_day >= 100"})
    result, op = script.select("picks", rows, picking | {"save_as": "picks"})
    saved = medoid.Points(rows.vectors).assignments(ROWS.numbers(result.ids)).to_pydict()
    saved["kept"] = np.equal(saved["id"], saved["representative"]).tolist()
    script.add("saved", tag="saved", of=op, saved=saved)
    script.verdicts("dedup", "dedup", joined, {"threshold": 0.9, "prefer": "note_day", "with_": "notes"})
    for option, value in ("above", 0.9), ("below", 0.9), ("top", 20):
        script.verdicts("match", option, rows, {option: value, "against": [[7, 8, 9], 0]})
    script.verdicts("downsample", "downsample", rows, {"keep": 0.25})
    pairs = np.column_stack([rows.numbers, rows.versions])[:100].tolist()
    request = {"with_": "notes@new", "where": "note_day is null", "columns": ["version"]}
    folder = {"listing": PARTS, "listings": [[], [PARTS[0], "UNFINISHED-EXPORT.parquet"]], "transfer": "t"}
    script.job("extract", "extract", request, pairs=pairs, names=["$id", "version"], **folder)
    entries = {"id": [1, 2, 3, 4], "representative": [1, 1, 3, 4]}
    before = script.add("entries", name="unique", entries=entries)
    entries = {"id": [3, 4], "representative": [3, 4]}
    script.add("entries", tag="purged", name="unique", entries=entries, before=before, erased=[1])
    due = {"new_rows": 9, "new_files": 1, "all_files": 3, "is_repeat": False}
    script.add("import", tag="import", rows=9, known_files=2, transfer="t", unfinished=[], **due)
    script.add("finished")
    return script.ops


def test_a_right_history_passes(good):
    assert not (report := check(good)).violations, report


def drop_last(key):
    return lambda op: [column.pop() for column in op[key].values()]


def change(key, column, how):
    return lambda op: op[key].update({column: how(op[key])})


def dropped_first(found):
    return [found["id"][found["kept"].index(False)]] * len(found["id"])


@pytest.mark.parametrize(
    ("tag", "spoil", "promise", "complaint"),
    [
        ("joined", lambda op: op.update(reads=[["with", "notes", "old", "old"]]), "1", "are stale"),
        ("joined", lambda op: op.update(reads=[["with", "notes", "old", "old"]]), "4", "are eligible"),
        ("joined", lambda op: op.update(reads=[["with", "notes", "new", "?"]]), "2", "the digest"),
        ("joined", lambda op: op["request"].update(with_="notes@old"), "2", "not on old"),
        ("joined", lambda op: op.update(reads=[]), "history", "which rows of notes"),
        ("dedup", drop_last("verdicts"), "dedup", "have a verdict"),
        ("dedup", lambda op: op.update(points=399), "dedup", "399 points"),
        ("dedup", lambda op: op["request"].update(threshold=0.99), "dedup", "at a cosine of"),
        ("dedup", lambda op: op["request"].update(threshold=0.5), "dedup", "other verdicts"),
        ("dedup", lambda op: op["request"].update(prefer="day"), "dedup", "a lower day"),
        ("dedup", change("verdicts", "representative", dropped_first), "dedup", "is not kept"),
        ("dedup", change("verdicts", "similarity", lambda _: [1.0] * 400), "dedup", "not the cosine"),
        *((tag, drop_last("verdicts"), "match", "not those that pass") for tag in ("above", "below", "top")),
        (
            "below",
            change("verdicts", "nearest", lambda found: [7] * len(found["id"])),
            "match",
            "its nearest",
        ),
        ("dedup", drop_last("saved"), "save-as", "not the job's"),
        ("dedup", lambda op: op.update(glimpses=[200]), "save-as", "snapshots of [200]"),
        ("saved", drop_last("saved"), "save-as", "399 entries"),
        ("saved", change("saved", "kept", lambda _: [True] * 400), "save-as", "not the picks"),
        ("saved", lambda op: op.update(kind="discard"), "save-as", "never read"),
        ("purged", lambda op: op.update(erased=[1, 4]), "purge", "still name"),
        ("purged", drop_last("entries"), "purge", "lost or changed"),
        ("import", lambda op: op.update(known_files=1), "transfer", "passed over 1"),
        ("import", lambda op: op.update(rows=0, known_files=3), "transfer", "brought 0"),
        ("import", lambda op: op.update(transfer=None), "transfer", "the client read"),
        ("import", lambda op: op.update(unfinished=["1"]), "transfer", "unfinished"),
        ("downsample", lambda op: op["request"].update(keep=0.26), "downsample", "not a share"),
        ("downsample", lambda op: op.update(assigned_value=400), "downsample", "assigned_value"),
        ("extract", lambda op: op["pairs"].pop(), "export", "its 99 rows"),
        ("extract", lambda op: op.update(no_match=True, published=[]), "export", "100 pass"),
        ("extract", lambda op: op["names"].append("vector"), "export", "that were asked for"),
        ("extract", lambda op: op.update(listing=PARTS[:1]), "transfer", "its folder has"),
        ("extract", lambda op: op.update(listings=[PARTS[:1]]), "transfer", "looked whole"),
        ("insert", lambda op: op.update(shed=True, error="Busy"), "shed", "holds insert"),
    ],
)
def test_a_wrong_one_is_caught(good, tag, spoil, promise, complaint):
    ops = copy.deepcopy(good)
    spoil(next(op for op in ops if op.get("tag", op["kind"]) == tag))
    report = check(ops)
    assert any(each.promise == promise and complaint in each.complaint for each in report.violations), report
