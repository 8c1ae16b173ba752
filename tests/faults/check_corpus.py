"""The promises of annotations, `--save-as`, `dedup`, `match`, `downsample` and transfers.

The arithmetic is plain float64, written from docs/dedup.md.
Each check yields complaints.
"""

import itertools

import numpy as np
import pyarrow as pa

import medoid
from tests.faults import model
from tests.faults.check_results import TOLERANCE

_NAMING = "id", "representative", "nearest"


def check_verdicts(shape, rows, against, op):
    """`rows` are the snapshot's, with their entries. `against` are a match's other rows."""
    found, request = op["verdicts"], op["request"]
    eligible = (
        model.passing(request["where"], rows) if "where" in request else np.ones(len(rows.numbers), bool)
    )
    numbers = np.array(found["id"], int)
    if op["points"] != eligible.sum() or op["rows"] != len(numbers):
        yield f"it counts {op['points']} points of {eligible.sum()}, and {op['rows']} rows of {len(numbers)}"
    if len(np.unique(numbers)) != len(numbers) or not np.isin(numbers, rows.numbers[eligible]).all():
        yield "its rows repeat, or are not among those that pass the filter"
        return
    if op["rounds"] > 3:
        yield f"it took {op['rounds']} rounds"
    if op["kind"] == "match":
        yield from _check_match(rows, eligible, against, op)
    else:
        yield from _check_kept(rows, eligible, op)
    if _by_id(found) != _by_id(in_process(shape, rows, against, op)):
        yield f"in process, {request} gives other verdicts"


def _check_kept(rows, eligible, op):
    found, request = op["verdicts"], op["request"]
    if len(found["id"]) != eligible.sum():
        yield f"only {len(found['id'])} of {eligible.sum()} rows have a verdict"
        return
    if op["kept"] != sum(found["kept"]):
        yield f"it counts {op['kept']} kept rows of {sum(found['kept'])}"
    if complaints := list(_check_representatives(rows, found)):
        yield from complaints
        return
    own, theirs = (np.searchsorted(rows.numbers, found[name]) for name in ("id", "representative"))
    if op["kind"] == "downsample":
        if not abs(op["kept"] - request["keep"] * eligible.sum()) <= 0.5:
            yield f"it keeps {op['kept']} of {eligible.sum()} rows, which is not a share of {request['keep']}"
        if not abs(op["assigned_value"] / np.maximum(found["similarity"], 0).sum() - 1) <= TOLERANCE:
            yield "its assigned_value is not the sum of its similarities"
    elif min(found["similarity"]) < request["threshold"]:
        yield f"a row is dropped for one at a cosine of {min(found['similarity'])}"
    if "prefer" in request:
        worth = np.nan_to_num(np.asarray(rows.attributes()[request["prefer"]], float), nan=-np.inf)
        if (worth[theirs] < worth[own]).any():
            yield f"a row is dropped for one with a lower {request['prefer']}"


def _check_representatives(rows, found):
    numbers, chosen, kept = (np.array(found[name]) for name in ("id", "representative", "kept"))
    if not np.array_equal(kept, numbers == chosen) or not np.isin(chosen, numbers[kept]).all():
        yield "a representative is not kept, or a kept row does not represent itself"
        return
    own, theirs = (_unit(rows.vectors[np.searchsorted(rows.numbers, each)]) for each in (numbers, chosen))
    if not np.abs((own * theirs).sum(axis=1) - found["similarity"]).max() <= TOLERANCE:
        yield "a similarity is not the cosine to the representative"


def _check_match(rows, eligible, against, op):
    found, request, others = op["verdicts"], op["request"], _unit(against.vectors)
    best = _highest(_unit(rows.vectors), others)
    listed = np.searchsorted(rows.numbers, found["id"])
    rest = best[np.setdiff1d(np.flatnonzero(eligible), listed)]
    if "top" in request:
        is_right = len(listed) == min(request["top"], eligible.sum()) and _descends(*best[listed, None], rest)
    elif "above" in request:
        is_right = _descends(best[listed], [request["above"]], rest)
    else:
        is_right = _descends(rest, [request["below"]], best[listed])
    if not is_right:
        yield f"its {len(listed)} rows are not those that pass, or are out of order"
    if not len(listed):
        return
    place = {number: at for at, number in enumerate(against.numbers.tolist())}
    if not place.keys() >= set(found["nearest"]):
        yield "a nearest row is not among those to match against"
        return
    true = (_unit(rows.vectors[listed]) * others[[place[each] for each in found["nearest"]]]).sum(axis=1)
    if not np.abs(np.array([best[listed], found["similarity"]]) - true).max() <= TOLERANCE:
        yield "a row's nearest is not its nearest, or has another cosine"


def _descends(*groups):
    groups = [np.asarray(each) for each in groups if len(each)]
    return all(high.min() >= low.max() - TOLERANCE for high, low in itertools.pairwise(groups))


def in_process(shape, rows, against, op):
    """With another number of partitions, which must not matter."""
    points = medoid.Points(rows.vectors, shape.ids(rows.numbers), rows.attributes(), partitions=3, threads=1)
    options = {name: value for name, value in op["request"].items() if name not in model.ON_A_CLUSTER}
    if against is not None:
        vectors = pa.FixedSizeListArray.from_arrays(against.vectors.ravel(), shape.dim)
        options["against"] = pa.table({"id": shape.ids(against.numbers), "vector": vectors})
    found = getattr(points, op["kind"])(**options).to_arrow().to_pydict()
    return found | {name: shape.numbers(found[name]).tolist() for name in found.keys() & _NAMING}


def check_saved_verdicts(op):
    if _by_id(op["saved"]) != _by_id(op["verdicts"]):
        yield f"the annotation's {len(op['saved']['id'])} entries are not the job's {op['rows']} rows"
    if set(op["glimpses"]) - {op["rows"]}:
        yield f"while it saved {op['rows']} rows, there were snapshots of {op['glimpses']}"


def check_saved_picks(shape, rows, op):
    """Of a select by cosine, with at most a filter."""
    found, request = op["saved"], op["request"]
    counted = rows.numbers[model.passing(request["where"], rows)] if "where" in request else rows.numbers
    if sorted(found["id"]) != counted.tolist():
        yield f"the annotation has {len(found['id'])} entries, for {len(counted)} points that count"
        return
    picks = np.sort(shape.numbers(op["ids"]))
    if not np.array_equal(np.sort(np.compress(found["kept"], found["id"])), picks):
        yield "the kept rows are not the picks"
    yield from _check_representatives(rows, found)
    own, chosen = (_unit(rows.vectors[np.searchsorted(rows.numbers, each)]) for each in (found["id"], picks))
    if not np.abs(_highest(own, chosen) - found["similarity"]).max() <= TOLERANCE:
        yield "a representative is not the nearest pick"


def check_erased_entries(op, before):
    """`before` is the same annotation's last reading before the purge, or None after a restore."""

    def unnamed(found):
        # A match's own IDs are another collection's.
        naming = ["nearest"] if "nearest" in found else found.keys() & _NAMING
        return [entry for entry in _by_id(found) if all(entry[name] not in op["erased"] for name in naming)]

    if unnamed(op["entries"]) != _by_id(op["entries"]):
        yield f"entries of {op['name']} still name purged rows"
    elif before and unnamed(before["entries"]) != _by_id(op["entries"]):
        yield f"entries of {op['name']} that named no purged row are lost or changed"


def check_import(op):
    """A repeat finds nothing to do if the attempt before it had ended after all."""
    due = [(op["new_rows"], op["all_files"] - op["new_files"])] + [(0, op["all_files"])] * op["is_repeat"]
    if (op["rows"], op["known_files"]) not in due:
        yield f"it brought {op['rows']} rows and passed over {op['known_files']} files, not {due}"
    if not op["transfer"]:
        yield "the client read the files, though they lie in a location"
    if op["unfinished"]:
        yield f"it is done, and the imports {op['unfinished']} are unfinished"


def check_export(op):
    """Until all its files are there, none may be, or else the one at which readers stop."""
    parts = op["listing"]
    if parts != [f"part-{at:05}-of-{len(parts):05}.parquet" for at in range(len(parts))]:
        yield f"it is done, and its folder has {parts}"
    for names in op["listings"]:
        if "UNFINISHED-EXPORT.parquet" not in names and set() < set(names) & set(parts) < set(parts):
            yield f"while it ran, its folder looked whole with just {names}"
    if not op["transfer"]:
        yield "the client wrote the files, though they lie in a location"


def check_extract(rows, op):
    due = np.column_stack([rows.numbers, rows.versions])[model.passing(op["request"]["where"], rows)]
    if op.get("no_match"):
        if len(due) or op["published"]:
            yield f"it was refused as matching no row: {len(due)} pass, and it left {op['published']}"
    elif op["pairs"] != due.tolist() or op["names"] != ["$id", *op["request"]["columns"]]:
        yield f"its {len(op['pairs'])} rows of {op['names']} are not the {len(due)} that were asked for"


def _by_id(columns):
    entries = (dict(zip(columns, values, strict=True)) for values in zip(*columns.values(), strict=True))
    return sorted(entries, key=lambda entry: entry["id"])


def _unit(vectors):
    vectors = vectors.astype(np.float64)
    return vectors / np.linalg.norm(vectors, axis=1, keepdims=True)


def _highest(points, others):
    blocks = np.array_split(points, len(points) * len(others) // 4_000_000 + 1)
    return np.concatenate([(block @ others.T).max(axis=1) for block in blocks])
