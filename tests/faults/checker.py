"""Hold a recorded history against each promise. It needs no cluster.

    python -m tests.faults.checker history.jsonl

Exit 0 means that every check ran and held. What cannot be checked is a violation, of the kind "history".
"""

import argparse
import contextlib
import functools
import json
import math
import multiprocessing
import os
import re
import sys
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field

import numpy as np

import medoid
from tests.faults import check_corpus, model
from tests.faults.check_results import TOLERANCE, check_refusal, check_result, in_process, planted_optimum
from tests.faults.check_rows import check_rows
from tests.faults.counted import with_pools
from tests.faults.history import FORMAT, read_history, succeeded
from tests.faults.routes import LATER_ROUTES, ROUTES
from tests.faults.shrunk import shrunk
from tests.faults.user import ending_of

_CALLS = (
    *("create", "drop", "listing", "import", "insert", "delete"),
    *("snapshot", "delete_snapshot", "export", "select", "score", "refusal", "keep", "purged", "expect"),
    *("dedup", "match", "downsample", "extract", "saved", "entries", "discard", "cancelled"),
)
_NOTES = (
    *("history", "shrunk", "collection", "user", "backup", "fault"),
    *("seat_change", "deliveries", "finished", "logs", "nobody_listens"),
)
_OPTIONS = (
    *("where", "weight", "given", "exclude", "balance", "stratify", "candidates", "represent", "min_gain"),
    *("merge_capacity", "candidates_ids", "represent_ids", "avoid", "prefer", *model.ON_A_CLUSTER),
    *model.OUTSIDE_SETS,
)
_VERDICTS = "dedup", "match", "downsample"
_LONG_LIST = re.compile(r"\[[\d, ]{200,}\]")  # the history has it


@dataclass(frozen=True)
class Violation:
    promise: str
    """1 to 5; "rounds"; "errors", for a valid call that ends in anything but Unavailable; "refusal", for a
    job that is refused though no rule says so, or answered though one does; "available", for
    one that is refused though only one machine failed; "late", for something that nobody has asked for;
    "purge", for what a purge has left; "splits", for a wrong partition count; "export", for files with
    another digest; "expect", for a job or a token that is not as its user left it; "dedup", "match",
    "downsample", "save-as" and "transfer", for those; "shed", for a write that was stored despite its 429;
    or "history"."""
    op: int
    complaint: str

    def __str__(self):
        return f"[{self.promise}] operation {self.op}: {self.complaint}"


@dataclass
class Report:
    violations: list = field(default_factory=list)
    figures: dict = field(default_factory=dict)

    def add(self, promise, op, complaint):
        where = " ".join(str(op[name]) for name in ("kind", "collection", "job") if name in op)
        self.violations.append(Violation(promise, op["op"], f"{where} at {op['start']:.3f}: {complaint}"))

    def __str__(self):
        counts = dict(Counter(violation.promise for violation in self.violations))
        lines = [f"VIOLATIONS {counts}" if counts else "no violation"]
        lines += (_LONG_LIST.sub("[...]", str(violation)) for violation in self.violations[:30])
        return "\n".join([*lines, *(f"{name}: {value}" for name, value in self.figures.items())])


def check(ops, *, single_faults=False, workers=1, earlier=None):
    """With `single_faults`, a patient user must never be refused either.

    `earlier` is the release that replays the results of its own algorithm.
    """
    report, ops = Report(), [dict(op) for op in ops]  # `_link` adds to them
    shapes = {op["shape"]["name"]: model.Shape(**op["shape"]) for op in ops if op["kind"] == "collection"}
    _check_history(ops, shapes, report)
    _check_errors(ops, single_faults, report)
    work, by_collection = [], defaultdict(list)
    for op in ops:
        by_collection[op.get("collection")].append(_as_of_backup(ops, op))
    for op in _link(ops, shapes, report):
        by_collection[op["collection"]].append(op)
    _check_corpus(ops, report)
    for name, shape in shapes.items():
        work += _check_collection(shape, by_collection[name], report)
        _check_listings(by_collection[name], report)
    numbers = next((with_pools if op.get("pools") else shrunk for op in ops if op["kind"] == "shrunk"), None)
    checked = functools.partial(_check_as_run, numbers or contextlib.nullcontext, earlier)
    if workers > 1:
        shares = 4 * workers
        with ProcessPoolExecutor(workers, multiprocessing.get_context("spawn")) as pool:
            found = list(pool.map(checked, (work[at::shares] for at in range(shares))))
    else:
        found = [checked(work)]
    report.violations += [violation for violations in found for violation in violations]
    report.violations.sort(key=lambda violation: violation.op)
    report.figures = _figures(ops, shapes)
    return report


def _link(ops, shapes, report):
    """Gives each job the rows of the other snapshots that it read, and yields those readings."""
    done = list(filter(succeeded, ops))
    exports = {(op["collection"], op["snapshot"]): op for op in done if op["kind"] == "export"}
    for op in done:
        if op["kind"] == "saved":
            ops[op["of"] - 1]["saved"] = op["saved"]
        request = op.get("request", {})
        if "snapshot" not in op or "given_where" in request:  # then `given` has what it must have read
            continue
        asked = {"with": request["with_"].partition("@")[::2]} if "with_" in request else {}
        if isinstance(request.get("against", [None])[0], str):
            asked["against"] = request["against"]
        cited = {role: rest for role, *rest in op.get("reads", ())}
        for role, (name, wanted) in asked.items():
            collection, snapshot, digest = cited.get(role, [None] * 3)
            if collection != name or (name, snapshot) not in exports:
                report.add(
                    "history", op, f"it does not say which rows of {name} it read, or they are unknown"
                )
                op["kind"] = "cancelled"
                continue
            op[f"{role} rows"] = (
                shapes[name],
                *(exports[name, snapshot][key] for key in ("numbers", "versions")),
            )
            reading = {"kind": "reading", "collection": name, "snapshot": snapshot, "snapshot_digest": digest}
            yield {key: op[key] for key in ("op", "start", "end")} | reading | {"asked": wanted or None}


def _check_corpus(ops, report):
    """What needs no snapshot's rows."""
    shed = [op.get("version", op["op"]) for op in ops if op.get("shed")]
    for op in filter(succeeded, ops):
        complaints = {}
        if "glimpses" in op and "saved" in op:
            complaints["save-as"] = check_corpus.check_saved_verdicts(op)
        if "erased" in op:
            complaints["purge"] = check_corpus.check_erased_entries(
                op, "before" in op and ops[op["before"] - 1]
            )
        if "new_rows" in op:
            complaints["transfer"] = check_corpus.check_import(op)
        if "listings" in op:
            complaints["transfer"] = check_corpus.check_export(op)
        if shed and op["kind"] == "export":
            complaints["shed"] = (
                f"it holds insert {each}" for each in np.intersect1d(op["versions"], shed)[:1]
            )
        for promise, found in complaints.items():
            for complaint in found:
                report.add(promise, op, complaint)


def _as_of_backup(ops, op):
    """The first snapshot after a restore must be one that could have been taken during the backup."""
    if "as_of" not in op:
        return op
    backup = next(each for each in ops if each["op"] == op["as_of"])
    return op | {"start": backup["start"], "end": backup["end"]}


def _check_history(ops, shapes, report):
    """What the other checks assume."""
    head = ops[0]
    if head.get("format") != FORMAT or [op["op"] for op in ops] != list(range(1, len(ops) + 1)):
        report.add("history", head, "it has another format, or lacks operations")
    if not shapes or not any(op["kind"] == "finished" for op in ops):
        report.add("history", head, "the workload did not finish, so not everything was read back")
    for op in ops:
        if op["kind"] not in _NOTES and (op["kind"] not in _CALLS or op["collection"] not in shapes):
            report.add("history", op, "an unknown kind of operation, or an unknown collection")
        if op.get("end", math.inf) < op["start"]:
            report.add("history", op, "it ended before it started")
        if op["kind"] in ("insert", "delete") and len(set(op["numbers"])) != len(op["numbers"]):
            report.add("history", op, "it names a row twice")


def _check_errors(ops, single_faults, report):
    blackouts = [op for op in ops if "blackout" in op.get("fault", "")]  # every machine is down
    outages = [op for op in ops if op["kind"] == "nobody_listens"]
    for op in ops:
        if op["kind"] == "deliveries" and "500" in op["statuses"]:
            report.add("errors", op, "a late request ended in an internal error")
        if op.get("tracebacks"):
            report.add("errors", op, f"the logs hold {op['tracebacks']} tracebacks, such as {op['first']}")
        if op.get("remains"):
            report.add("purge", op, f"purged rows may remain in {op['remains'][:5]}")
        if op["kind"] == "expect" and succeeded(op) and op["found"] != op["expected"]:
            report.add("expect", op, f"{op['claim']}: expected {op['expected']}, and found {op['found']}")
        if "error" not in op:
            continue
        if op["error"] not in ("Unavailable", "Busy") or op["kind"] == "user":
            report.add("errors", op, f"{op['error']}: {op['message']}")
        elif any(_found_nobody(op, outage) for outage in outages):
            continue
        elif single_faults and not op.get("impatient") and not faults_during(blackouts, op):
            report.add("available", op, f"refused after {op['end'] - op['start']:.1f} s: {op['message']}")


def _found_nobody(call, outage):
    """A new client soon gives up where no coordinator listens. It rests up to a second after its last try."""
    is_within = outage["start"] < call["end"] < outage.get("end", math.inf) + 1.5
    return is_within and "no coordinator answered" in call["message"]


def _check_collection(shape, ops, report):
    """Checks what ties operations together, and returns each snapshot with its results."""
    done = [op for op in ops if succeeded(op)]
    exports, digests, counts, answers, results = {}, {}, {}, {}, defaultdict(list)
    for op in done:
        if op["kind"] == "export":
            first = exports.setdefault(op["snapshot"], op)
            if any(not np.array_equal(op[key], first[key]) for key in ("numbers", "versions", "fingerprint")):
                report.add("2", op, f"snapshot {op['snapshot']} has changed since operation {first['op']}")
    takings, repeats = [], 0
    for op in (
        op
        for op in done
        if op["kind"] in ("snapshot", "select", "score", "refusal", "reading", "extract", *_VERDICTS)
    ):
        if "snapshot" not in op:  # it was refused as it was submitted
            for complaint in check_refusal(shape, None, op):
                report.add("refusal", op, complaint)
            continue
        name = op["snapshot"]
        if name not in exports:
            report.add("history", op, f"the rows of snapshot {name} were never read")
            continue
        for key, known in ("snapshot_digest", digests), ("partitions", counts):
            if (op["kind"] not in ("reading", "extract") or op.get(key)) and known.setdefault(
                name, op[key]
            ) != op[key]:
                report.add("2", op, f"the digest or the partition count of snapshot {name} has changed")
        if (
            not (shape.split_at or shape.annotates)
            and op.get("partitions", shape.partitions) != shape.partitions
        ):
            report.add(
                "splits", op, f"it has {op['partitions']} partitions, and was given {shape.partitions}"
            )
        if op.get("asked") is None:
            takings.append((op, exports[name]))
        elif op["asked"] != name:
            report.add("2", op, f"it ran on {name}, not on {op['asked']}")
        if op["kind"] == "snapshot":
            if op["rows"] != exports[name]["rows"]:
                report.add("1", op, f"it claims {op['rows']} rows, and holds {exports[name]['rows']}")
            continue
        if op["kind"] == "reading":
            continue
        results[name, _joined(op)].append(op)
        if op["kind"] in ("refusal", "extract", *_VERDICTS):
            continue
        first = answers.setdefault((name, _question(op)), op)
        repeats += first is not op and op["recompute"]
        if any(op[key] != first[key] for key in ("ids", "gains", "represents", "value")):
            report.add("2", op, f"operation {first['op']} got another answer to the same request")

    for op in (op for op in done if op.get("files")):
        if op["snapshot_digest"] != digests.get(op["snapshot"]):
            report.add("export", op, f"the files of {op['snapshot']} do not import to its digest")

    writes = [op for op in ops if op["kind"] in ("insert", "delete")]
    last_write = max((op["end"] for op in writes if succeeded(op)), default=math.inf)
    if not (repeats or shape.annotates) or not any(op["start"] > last_write for op, _ in takings):
        head = {"op": 0, "start": 0, "collection": shape.name}
        report.add("history", head, "no job was recomputed, or no snapshot follows the last write")
    elif shape.grows_to:
        last, export = max(takings, key=lambda taking: taking[0]["start"])
        if export["rows"] > shape.split_at * last["partitions"]:
            report.add("splits", last, f"{export['rows']} rows are still in {last['partitions']} partitions")
    if writes:
        for op, complaint in check_rows(writes, takings):
            report.add("1", op, complaint)
    keys = dict.fromkeys([*((name, None) for name in exports), *results])
    return [(shape, exports[name], results[name, joined]) for name, joined in keys]


def _joined(op):
    """The annotation's snapshot whose entries a job's rows have."""
    return next(each[2] for each in op["reads"] if each[0] == "with") if "with rows" in op else None


def _check_listings(ops, report):
    """A collection with one user holds the snapshots which that user has made, and no unfinished import."""
    certain, possible = set(), set()
    for op in ops:
        if op["kind"] == "snapshot":
            possible.add(op["name"])
            certain |= {op["name"]} if succeeded(op) else set()
        elif op["kind"] == "delete_snapshot":
            certain.discard(op["snapshot"])
            possible -= {op["snapshot"]} if succeeded(op) else set()
        elif "imports" in op and (op["imports"] or not certain <= set(op["snapshots"]) <= possible):
            found = f"the imports {op['imports']} and the snapshots {op['snapshots']}"
            report.add("late", op, f"it has {found}, and should have just {sorted(certain)}")


def _question(op):
    """All that decides a result, besides its snapshot."""
    return json.dumps([op["request"] | {"with_": _joined(op)}, op["algorithm"]], sort_keys=True)


def _check_as_run(numbers, earlier, work):
    with contextlib.ExitStack() as stack, numbers():
        packages = {earlier.algorithm: stack.enter_context(earlier.package())} if earlier else {}
        return [violation for each in work for violation in _check_snapshot(each, packages)]


def _check_snapshot(work, packages):
    shape, export, results = work
    report, rows = Report(), shape.make(export["numbers"], export["versions"])
    if model.fingerprint(rows.vectors, rows.attributes()) != export["fingerprint"]:
        report.add("1", export, f"vectors or attributes in {export['snapshot']} are not those that were sent")
    if results and "with rows" in results[0]:
        notes, *entries = results[0]["with rows"]
        rows = rows.joined(notes.make(*entries))
    for op in (op for op in results if op["kind"] == "extract"):
        for complaint in check_corpus.check_extract(rows, op):
            report.add("export", op, complaint)
    for op in (op for op in results if op["kind"] in _VERDICTS):
        for complaint in check_corpus.check_verdicts(shape, rows, _against(shape, op), op):
            report.add(op["kind"], op, complaint)
    for op in (op for op in results if op["kind"] == "refusal"):
        for complaint in check_refusal(shape, rows, op):
            report.add("refusal", op, complaint)
        if ending_of(in_process(shape, rows, op["partitions"]), op["request"]) is None:
            report.add("2", op, f"in process, {op['request']} is answered")
    if not (results := [op for op in results if op["kind"] in ("select", "score")]):
        return report.violations
    releases = {op["algorithm"]: packages.get(op["algorithm"], medoid) for op in results}
    runs = {key: in_process(shape, rows, results[0]["partitions"], each) for key, each in releases.items()}
    expected = {}
    optimum = planted_optimum(rows) if shape.planted else None
    for op in results:
        complaints = list(check_result(shape, rows, op))
        if not complaints:
            key = _question(op)
            result = expected[key] = expected.get(key) or runs[op["algorithm"]](op["request"])
            if (op["ids"], op["gains"], op["value"]) != (result.ids, result.gains, result.value):
                complaints.append(("2", f"in process, {op['request']} gives another answer"))
            elif op["algorithm"] > 4 and op["cut_short"] != result.cut_short:
                complaints.append(("2", f"in process, {op['request']} has another cut_short"))
        if not complaints and "save_as" in op["request"]:
            found = (
                check_corpus.check_saved_picks(shape, rows, op) if "saved" in op else ["it was never read"]
            )
            complaints += [("save-as", complaint) for complaint in found]
        if shape.planted and optimum != model.PLANTED_CLUSTERS * model.PLANTED_SIZE:
            complaints.append(("history", "the planted clusters are not as planted"))
        elif shape.planted and op["value"] < optimum / 2:
            complaints.append(("5", f"{op['request']} reaches {op['value']}, and greedy {optimum}"))
        elif shape.planted and op["certified_share"] > op["value"] / optimum + TOLERANCE:
            complaints.append(("3", f"it certifies {op['certified_share']}, more than its true share"))
        for promise, complaint in complaints:
            report.add(promise, op, complaint)
    return report.violations


def _against(shape, op):
    if "against rows" in op:
        other, numbers, versions = op["against rows"]
        order = other.stored_order(numbers)
        return other.make(numbers[order], versions[order])
    return shape.make(*op["request"]["against"]) if op["kind"] == "match" else None


def waits(ops, kind="insert"):
    """Each call's seconds and the call, longest first. One that gave up counts until it did."""
    calls = [op for op in ops if op["kind"] == kind and "end" in op and not op.get("loading")]
    return sorted(((op["end"] - op["start"], op) for op in calls), key=lambda wait: -wait[0])


def faults_during(ops, call):
    faults = (op for op in ops if op["kind"] == "fault")
    end = call.get("end", math.inf)
    return [op for op in faults if op["start"] < end and call["start"] < op.get("end", math.inf)]


def tally(ops):
    """How often a run met each thing that it is meant to meet."""
    counts, partitions = Counter(), {}
    for op in filter(succeeded, ops):
        counts.update(
            name for name in ("files", "purge", "assigned", "as_of", "erased", "meddling") if name in op
        )
        counts.update([f"{op['way']} {op['kind']}"] if "way" in op else [])
        counts.update(name for name in ("resumed", "known_files") if op.get(name))
        counts.update(kind for kind in ("backup", "seat_change") if op["kind"] == kind)
        if "request" in op:
            counts.update(name for name in _OPTIONS if name in op["request"])
            counts.update(value for value in op["request"].values() if value in ("auto", "@rest"))
            counts.update(name for name in op["request"].get("columns", ()) if name == "vector")
        if "partitions" in op:
            partitions.setdefault(op["collection"], set()).add(op["partitions"])
    counts["shed"] = sum(op.get("shed", 0) for op in ops)
    counts["split"] = sum(len(seen) - 1 for seen in partitions.values())
    return counts


def _figures(ops, shapes):
    selects = [op for op in ops if op["kind"] == "select" and succeeded(op)]
    planted = [op["value"] for op in selects if shapes[op["collection"]].planted]
    figures = {
        "faults": sum(op["kind"] == "fault" for op in ops),
        "answered": dict(Counter(op["kind"] for op in ops if op["kind"] in _CALLS and succeeded(op))),
        "refused or unknown": dict(
            Counter(op["kind"] for op in ops if op["kind"] in _CALLS and not succeeded(op))
        ),
        "users' late requests, by status": next(
            (op["statuses"] for op in ops if op["kind"] == "deliveries"), {}
        ),
        "selects by routing and rounds": dict(
            Counter(f"{op['request']['routing']} {op['rounds']}" for op in selects)
        ),
        "selects by route": {
            name: sum(name in op["routes"] for op in selects) for name in ROUTES | LATER_ROUTES
        },
        "met": dict(tally(ops)),
        "selects with a retried task": sum(any(stage[2] for stage in op["stages"]) for op in selects),
        "lowest share of the planted optimum": min(planted, default=math.nan)
        / (model.PLANTED_CLUSTERS * model.PLANTED_SIZE),
    }
    for name in (name for name, shape in shapes.items() if shape.grows_to):
        taken = [op for op in ops if op["kind"] == "snapshot" and op["collection"] == name and succeeded(op)]
        sizes = [f"{op['rows']:,} rows in {op['partitions']}" for op in taken[:1] + taken[-1:]]
        figures["growth, in partitions"] = " to ".join(sizes)
    for kind in ("insert", "snapshot", "select"):
        if found := waits(ops, kind):
            seconds, op = found[0]
            during = "".join(f", during {fault['fault']}" for fault in faults_during(ops, op))
            figures[f"{kind} wait"] = (
                f"median {found[len(found) // 2][0]:.3f} s, 99% {found[len(found) // 100][0]:.2f} s, "
                f"longest {seconds:.2f} s (operation {op['op']} at {op['start']:.1f}{during})"
            )
    return figures


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("history")
    parser.add_argument("--single-faults", action="store_true", help="count a refusal as a violation too")
    parser.add_argument("--workers", type=int, default=min(4, os.cpu_count()))
    args = parser.parse_args()
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    report = check(read_history(args.history), single_faults=args.single_faults, workers=args.workers)
    print(report)
    sys.exit(bool(report.violations))


if __name__ == "__main__":
    main()
