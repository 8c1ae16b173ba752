"""Promises 2 to 5 for one result, and whether a refusal is due.

The arithmetic is plain float64, written from docs/selecting.md.
"""

import json

import numpy as np

import medoid
from medoid.coordinator.jobs.requests import REFUSED
from tests.faults import model
from tests.faults.user import as_options, used_by

TOLERANCE = 1e-9
_COSINE = {"objective": "cosine"}
_OF_PICKING = "k", "seed", "routing", "merge_capacity", "min_gain", "columns", "avoid", "avoid_threshold"


def check_result(shape, rows, op):
    """Yields (promise, complaint). `rows` are the snapshot's, in the order of their numbers."""
    request, picked = op["request"], shape.numbers(op["ids"])
    if len(set(op["ids"])) != len(picked) or not np.isin(picked, rows.numbers).all():
        yield (
            "3",
            f"its IDs repeat or are not in the snapshot; strangers: {np.setdiff1d(picked, rows.numbers)}",
        )
        return
    if op.get("early", op["ids"]) != op["ids"]:
        yield "2", "its early picks are not those of its result"
    if "refresh" in request:
        yield from _check_refresh(op)
    rows, request = _with_outside_rows(shape, rows, request)
    op = op | {"request": request}
    eligible = _passing(rows, request, "represent")
    if op["points"] != eligible.sum():
        yield "4", f"it counted {op['points']} points, but {eligible.sum()} are eligible"
    picks = np.searchsorted(rows.numbers, picked)
    if op["kind"] == "select":
        yield from _check_picks(rows, op, eligible, picks)
    elif picked.tolist() != request["ids"]:
        yield "3", "it scored other IDs than it was given"
        return
    given = np.flatnonzero(np.isin(rows.numbers, request.get("given", [])))
    yield from _check_figures(rows, op, eligible, given, picks)


def _check_refresh(op):
    earlier, picked = json.loads(op["request"]["refresh"])["ids"], set(op["ids"])
    stay = [each for each in earlier if each in picked]
    if op["unchanged"] != len(stay):
        yield "3", f"it says that {op['unchanged']} picks are unchanged, and {len(stay)} are"
    is_in_order = stay == [each for each in op["ids"] if each in earlier]
    if not op["ran_cold"] and (len(stay) < 0.9 * len(picked) or not is_in_order):
        yield "3", f"{len(stay)} of the earlier picks stay, which is too few, or in another order"


def _with_outside_rows(shape, rows, request):
    """The same job, as if its one outside set were in the snapshot."""
    if not (roles := request.keys() & model.OUTSIDE_SETS):
        return rows, request
    (role,) = roles
    count, version = request[role]
    outside = range(model.OUTSIDE, model.OUTSIDE + count)
    inside = rows.numbers[_passing(rows, request, "candidates")].tolist()
    rows = shape.make(np.append(rows.numbers, outside), np.append(rows.versions, [version] * count))
    lists = {
        "given_from": {"given": outside, "exclude": outside},
        "represent_from": {"represent_ids": outside, "candidates_ids": inside},
        "avoid_from": {"avoid": None, "exclude": outside},
    }
    return rows, request | lists[role]


def _passing(rows, request, role):
    marks = ~np.isin(rows.numbers, request.get("exclude", []))
    for name in request.keys() & {"where", role}:
        if request[name] == "@rest":
            marks &= ~_passing(rows, request, "represent")
        elif request[name] != "true":
            marks &= model.passing(request[name], rows)
    return marks & np.isin(rows.numbers, request.get(f"{role}_ids", rows.numbers))


def _weights(rows, request):
    return getattr(rows, request["weight"]) if "weight" in request else np.ones(len(rows.numbers))


def _lacks_candidates(request):
    has_target = request.keys() & {"represent", "represent_ids"}
    return "k" in request and has_target and not request.keys() & {"candidates", "candidates_ids"}


def _groups(rows, request):
    column = request.get("balance", request.get("stratify"))
    return getattr(rows, column) if column else np.zeros(len(rows.numbers), int)


def _candidates(rows, request):
    marks = _passing(rows, request, "candidates") & ~np.isin(rows.numbers, request.get("given", []))
    if "avoid" in request:
        where = request["avoid"]
        avoided = rows.vectors[model.FILTERS[where](rows) if where else rows.numbers >= model.OUTSIDE]
        marks[marks] = _highest_cosine(rows.vectors[marks], avoided) < request["avoid_threshold"]
    return marks


def _highest_cosine(points, others):
    blocks = np.array_split(points, len(points) * len(others) // 4_000_000 + 1)
    return np.concatenate([_nearness(each, others, _COSINE).max(axis=1, initial=-1) for each in blocks])


def _refusal_due(rows, request, candidates):
    """Words of the refusal that the docs prescribe for these rows before any pick is made, if any."""
    if _lacks_candidates(request):
        return "needs --candidates"
    if "avoid" in request and not candidates.any():
        return "raise --avoid-threshold"
    group = _groups(rows, request)
    most = np.isin(group[candidates], group[_passing(rows, request, "represent")]).sum()
    return (
        f"with rows that count have {most:,} candidates" if most < request["k"] < candidates.sum() else None
    )


def check_refusal(shape, rows, op):
    """Yields a complaint unless it is the one that is due. `rows` are None if no job was started."""
    request, reason = op["request"], op["reason"]
    if _lacks_candidates(request):
        due = "needs --candidates"
    elif rows is None or "k" not in request:
        due = None
    else:
        candidates = _candidates(rows, request)
        due = _refusal_due(rows, request, candidates)
        if not due and _may_score_nothing(rows, request, _numbers_of_auto(shape, rows, op), candidates):
            due = "the picks score 0"
    # The reason is in a file, which may be out of reach.
    if due is None or (due not in reason and reason != REFUSED.error):
        yield f"{request} is refused with {reason!r}, and {due or 'no refusal'!r} is due"


def _numbers_of_auto(shape, rows, op):
    """A refusal does not tell them. The score of any k rows has the same."""
    if "auto" not in (request := op["request"]).values():
        return {}
    scoring = {name: request[name] for name in request if name not in _OF_PICKING}
    ids = rows.numbers[~np.isin(rows.numbers, request.get("given", []))][: request["k"]]
    return used_by(in_process(shape, rows, op["partitions"])(scoring | {"ids": ids}))


def _with_numbers(request, used, rows, marks):
    """With the numbers that were `used` in place of `auto`: a column of them, for the marked rows."""
    if "auto" not in request.values():
        return request
    name = "gamma" if request["objective"] == "rbf" else "threshold"
    own, group = dict(used.get("group_parameters", ())), _groups(rows, request)[marks]
    by_source = request.get("balance", request.get("stratify")) == "source"
    labels = model.SOURCES[group] if by_source else group.astype(str)
    return request | {name: np.array([own.get(label, used[name]) for label in labels])[:, None]}


def _may_score_nothing(rows, request, used, candidates):
    """Whether no given point scores, nor any candidate of groups that can take all of k within their dues."""
    eligible, group = _passing(rows, request, "represent"), _groups(rows, request)
    weighty = eligible & (_weights(rows, request) > 0)

    def scores(sites, number):
        points, sites = (marks & (group == number) for marks in (weighty, sites))
        nearness = _nearness(rows.vectors[points], rows.vectors[sites], request)
        return _scores(nearness, _with_numbers(request, used, rows, points)).any()

    # `auto` must put some point within reach of a candidate, though that may be one to avoid.
    if used and not any(scores(_passing(rows, request, "candidates"), each) for each in np.unique(group)):
        return False
    due, given = (
        _dues(rows, request, eligible, candidates)[0],
        np.isin(rows.numbers, request.get("given", [])),
    )
    if any(scores(given, number) for number in np.unique(group[given])):
        return False
    is_barren = np.array([not scores(candidates, number) for number in range(len(due))])
    if candidates.any() and is_barren.all():  # whatever is due, no subset scores
        return True
    is_spared = (due[~is_barren] < 1 - TOLERANCE).all()
    return is_spared and np.ceil(due[is_barren]).sum() >= min(request["k"], candidates.sum())


def _dues(rows, request, eligible, candidates, is_new=True):
    """Each group's due, and its claim: one rate for all, less its given points, as far as its candidates go.

    0.2.0 heeded neither given points nor weights.
    """
    group, most = _groups(rows, request), min(request["k"], candidates.sum())
    given = np.isin(rows.numbers, request.get("given", [])) & is_new
    weighty = eligible & (_weights(rows, request) > 0) if is_new else eligible
    points, weighty, room, held = (
        np.bincount(group[x], minlength=group.max() + 1) for x in (eligible, weighty, candidates, given)
    )
    claims = np.sign(weighty) * (points if "stratify" in request else 1)
    low, high = 0.0, float(most + held.sum())
    for _ in range(60):
        rate = (low + high) / 2
        low, high = (rate, high) if np.clip(rate * claims - held, 0, room).sum() < most else (low, rate)
    return np.clip(high * claims - held, 0, room), claims


def _check_quotas(rows, op, eligible, candidates, picks):
    """Each group is within one pick of its due. A least gain may leave it fewer."""
    request = op["request"]
    due, claims = _dues(rows, request, eligible, candidates, op["algorithm"] > 2)
    got = np.bincount(_groups(rows, request)[picks], minlength=len(due))
    excess = got - due
    error = excess if "min_gain" in request else np.abs(excess)
    if len(wrong := np.flatnonzero((error >= 1 - TOLERANCE) & (claims > 0))):
        yield "3", f"the groups {wrong} got {got[wrong]} picks, which are not their quotas"


def _check_picks(rows, op, eligible, picks):
    request = op["request"]
    candidates = _candidates(rows, request)
    most = min(request["k"], candidates.sum())
    if op["algorithm"] > 2:
        if due := _refusal_due(rows, request, candidates) or (len(picks) and not op["value"]):
            yield "refusal", f"it is answered, with the value {op['value']}, and a refusal is due: {due}"
        if request.keys() & {"represent", "represent_ids"}:
            copies = (_highest_cosine(rows.vectors[picks], rows.vectors[eligible]) >= 0.95).sum()
            if op["near_copies"] != copies:
                yield "3", f"it counts {op['near_copies']} near copies of the target, and has {copies}"
    # With a least gain, the checker's run in process says how many there must be.
    if min(op["gains"], default=np.inf) < request.get("min_gain", 0):
        yield "3", f"a pick gains {min(op['gains'])}, less than {request['min_gain']}"
    if len(picks) > most or (len(picks) < most and "min_gain" not in request) or not candidates[picks].all():
        yield (
            "3",
            f"{len(picks)} picks, {candidates[picks].sum()} of them among {candidates.sum()} candidates",
        )
    if request.keys() & {"balance", "stratify"}:
        yield from _check_quotas(rows, op, eligible, candidates, picks)
    stored = {"version": rows.versions, "vector": rows.vectors}
    if op["columns"] != {name: stored[name][picks].tolist() for name in request.get("columns", ())}:
        yield "3", "its columns are not those of the snapshot's rows"
    if op["rounds"] not in (2, 3) or any(stage[1] > op["rounds"] for stage in op["stages"]):
        yield "rounds", f"{op['rounds']} rounds, with the stages {op['stages']}"


def _check_figures(rows, op, eligible, given, picks):
    request = _with_numbers(op["request"], op.get("used"), rows, eligible)
    chosen = np.concatenate([given, picks])
    if not len(op["gains"]) == len(op["represents"]) == len(picks):
        yield "3", "its lists differ in length"
        return
    if not len(chosen):
        if op["value"] or op["given_value"]:
            yield "3", f"its value is {op['value']!r}, with no pick"
        return
    # Equal vectors tie exactly, and the first takes all. So each distinct vector is computed once.
    group = _groups(rows, request)
    distinct = np.column_stack([rows.vectors[chosen], group[chosen]])
    _, found, kind = np.unique(distinct, axis=0, return_index=True, return_inverse=True)
    first = np.sort(found)
    nearness = _nearness(rows.vectors[eligible], rows.vectors[chosen[first]], request)
    related = group[eligible, None] == group[chosen[first]]
    nearness[~related] = -np.inf
    weights = _weights(rows, request)[eligible]
    running = weights @ _scores(np.maximum.accumulate(nearness, axis=1), request)
    gains = np.zeros(len(chosen))
    gains[first] = np.diff(running, prepend=0.0)
    slack = TOLERANCE * running[-1]
    for name, true in (("value", running[-1]), ("given_value", gains[: len(given)].sum())):
        if not abs(op[name] - true) <= slack:
            yield "3", f"its {name} is {op[name]!r}, but recomputing gives {true!r}"
    if not (np.abs(gains[len(given) :] - op["gains"]) <= slack).all():
        yield "3", "its gains differ from the recomputed ones"

    best = nearness >= nearness.max(axis=1, keepdims=True) - TOLERANCE
    best &= related
    if "assigned" in op:
        allowed = best[:, np.searchsorted(first, found[kind])]
        allowed[:, np.setdiff1d(np.arange(len(given), len(chosen)), first)] = (
            False  # given points have no order
        )
        yield from _check_assignments(op["assigned"], rows.numbers[eligible], rows.numbers[chosen], allowed)
    least, most = np.zeros(len(chosen)), np.zeros(len(chosen))
    least[first], most[first] = best[best.sum(axis=1) == 1].sum(axis=0), best.sum(axis=0)
    within = (least[len(given) :] <= op["represents"]) & (op["represents"] <= most[len(given) :])
    if not within.all() or (not len(given) and sum(op["represents"]) != related.any(axis=1).sum()):
        yield (
            "4",
            f"its picks represent {sum(op['represents'])} of {eligible.sum()} points, or the wrong ones",
        )


def _check_assignments(assigned, points, picks, best):
    """`assigned` pairs each point that has a representative with it. `best` marks those that it may have."""
    served = best.any(axis=1)
    if [point for point, _ in assigned] != points[served].tolist():
        yield "4", f"its assignments name {len(assigned)} points, not the {served.sum()} that have a pick"
    elif not (best[served] & (picks == np.reshape(assigned, (-1, 2))[:, 1:])).any(axis=1).all():
        yield "3", "a point is assigned to a pick that is not its nearest"


def _nearness(points, picks, request):
    points, picks = points.astype(np.float64), picks.astype(np.float64)
    dots, own, theirs = points @ picks.T, (points * points).sum(axis=1), (picks * picks).sum(axis=1)
    if request["objective"] == "rbf":
        return np.minimum(2 * dots - own[:, None] - theirs, 0)
    return dots / np.sqrt(own[:, None] * theirs)


def _scores(nearness, request):
    if request["objective"] == "rbf":
        return np.exp(request["gamma"] * nearness)
    if request["objective"] == "coverage":
        return (nearness >= request["threshold"]).astype(np.float64)
    return np.maximum(nearness, 0)


def planted_optimum(rows):
    """The best value of k picks, which greedy reaches too; None if the clusters are not as planted."""
    cluster = model.planted_cluster(rows.numbers)
    covers = _nearness(rows.vectors, rows.vectors, {"objective": "coverage"}) >= model.PLANTED_THRESHOLD
    if not np.array_equal(covers, cluster[:, None] == cluster):
        return None
    return int(np.sort(np.bincount(cluster))[-model.PLANTED_CLUSTERS :].sum())


def in_process(shape, rows, partitions, release=medoid):
    """A function from a request to its result with no cluster, and so with no fault."""
    points = release.Points(
        rows.vectors, shape.ids(rows.numbers), rows.attributes(), partitions=partitions, threads=1
    )

    def run(request):
        options = as_options(
            shape, {name: request[name] for name in request if name not in model.ON_A_CLUSTER}
        )
        if "ids" in options:
            return points.score(options.pop("ids"), **options)
        return points.select(options.pop("k"), **options)

    return run
