"""Promise 1's check, on histories small enough to judge by eye, and against trying every order."""

import itertools
import math

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.faults.check_rows import check_rows


def complaints(writes, snapshots, imported=(), **times):
    """Writes are (kind, rows, start, end or None), with versions from 1. Snapshots are (rows, start, end).

    The `imported` versions are the files of one import, which has the `times`.
    """
    ops = [
        {"op": version, "kind": kind, "numbers": rows, "start": start}
        | ({"end": end} if end else {})
        | ({"part_of": imported[0], **times} if version in imported else {})
        for version, (kind, rows, start, end) in enumerate(writes, 1)
    ]
    takings = [
        (
            {"op": 0, "snapshot": "s", "start": start, "end": end},
            {
                "numbers": np.array([*rows], int),
                "versions": np.array([*rows.values()], int),
                "rows": len(rows),
            },
        )
        for rows, start, end in snapshots
    ]
    return " ".join(complaint for _, complaint in check_rows(ops, takings))


def test_a_write_of_unknown_outcome_may_land_at_any_time_or_never_but_not_twice():
    writes = [("insert", [0], 1, None), ("insert", [0], 2, 3)]
    assert not complaints(writes, [({0: 2}, 4, 5), ({0: 2}, 6, 7)])
    assert not complaints(writes, [({0: 2}, 4, 5), ({0: 1}, 6, 7)])
    assert "stale" in complaints(writes, [({0: 1}, 1.2, 1.5), ({0: 2}, 4, 5), ({0: 1}, 6, 7)])


def test_a_write_that_was_seen_stays():
    assert "lost" in complaints([("insert", [0], 1, None)], [({0: 1}, 2, 3), ({}, 4, 5)])


def test_a_deleted_row_does_not_come_back():
    writes = [("insert", [0], 1, 2), ("delete", [0], 3, None)]
    assert "is back" in complaints(writes, [({}, 4, 5), ({0: 1}, 6, 7)])


def test_a_write_is_atomic():
    assert "lost" in complaints([("insert", [0, 1], 1, None)], [({0: 1}, 2, 3)])
    assert "cycle" in complaints([("insert", [0, 1], 1, 3), ("insert", [0, 1], 2, 4)], [({0: 1, 1: 2}, 5, 6)])


def test_a_snapshot_holds_nothing_later_or_unwritten():
    assert "later" in complaints([("insert", [0], 3, 4)], [({0: 1}, 1, 2)])
    assert "someone wrote" in complaints([("insert", [0], 1, 2)], [({0: 1, 5: 1}, 3, 4)])


def test_an_import_shows_whole_or_not_at_all():
    files = [("insert", [0], 1, 9), ("insert", [1], 1, 9)]
    assert not complaints(files, [({}, 2, 3), ({0: 1, 1: 2}, 4, 5)], (1, 2))
    assert "lost" in complaints(files, [({0: 1}, 2, 3)], (1, 2))
    assert "lost" in complaints(files, [({0: 1, 1: 2}, 2, 3), ({}, 4, 5)], (1, 2))


@pytest.mark.parametrize(
    ("stopped", "finished", "complaint"),
    [
        ({0: 1, 1: 4, 3: 1}, {0: 2, 1: 4}, ""),
        ({0: 2, 1: 4}, {0: 2, 1: 4}, "of the unfinished import 2"),
        ({0: 1, 1: 4}, {0: 2, 1: 4}, "lost"),  # its deletes show too early
        ({0: 1, 1: 4, 3: 1}, {0: 2, 1: 2}, "despite insert 4"),
        ({0: 1, 1: 4, 3: 1}, {0: 2, 1: 4, 2: 2}, "despite delete 5"),
        ({0: 1, 1: 4, 3: 1}, {0: 1, 1: 4}, "despite import 2"),
        ({0: 1, 1: 4, 3: 1}, {0: 2, 1: 4, 3: 1}, "despite import 2"),
    ],
)
def test_a_stopped_import_shows_nothing_and_keeps_its_place(stopped, finished, complaint):
    writes = [("insert", [0, 3], 1, 2), ("insert", [0, 1, 2], 3, 20), ("delete", [3], 3, 20)]
    writes += [("insert", [1], 5, 6), ("delete", [2], 7, 8)]
    found = complaints(writes, [(stopped, 9, 10), (finished, 21, 22)], (2, 3), begun=4, resumed=11)
    assert complaint in found if complaint else not found


@settings(derandomize=True, max_examples=300, deadline=None)
@given(st.permutations(range(1, 11)), st.lists(st.booleans(), min_size=2, max_size=2))
def test_it_accepts_just_what_some_turn_and_some_commit_of_an_import_explain(times, inserts):
    (start, begun, resumed, end), *spans, taken = map(sorted, [times[:4], times[4:6], times[6:8], times[8:]])
    others = [("insert" if coin else "delete", [0], *span) for coin, span in zip(inserts, spans, strict=True)]
    possible = []
    for order in itertools.permutations(range(5)):  # the other writes, the turn, the commit, the snapshot
        moments = [[*spans, (start, begun), (resumed, end), taken][each] for each in order]
        if all(a[0] < b[1] for a, b in itertools.combinations(moments, 2)):
            past = order[: order.index(4)]
            shown = [each for each in past if each < 2 or (each == 2 and 3 in past)]
            possible.append({0: shown[-1] + 1} if shown and [*inserts, True][shown[-1]] else {})
    writes = [*others, ("insert", [0], start, end)]
    for rows in [{}, *({0: version} for version in range(1, 4))]:
        found = complaints(writes, [(rows, *taken)], (3,), begun=begun, resumed=resumed)
        assert bool(found) == (rows not in possible)


def states(writes, start, end):
    """Every state that a snapshot could hold, found by trying every order of every subset of the writes."""
    ends = [write[3] or math.inf for write in writes]
    for count in range(len(writes) + 1):
        for order in itertools.permutations(range(len(writes)), count):
            spans = [(writes[i][2], ends[i]) for i in order] + [(start, end)]
            left_out = [ends[i] for i in range(len(writes)) if i not in order]
            in_time = all(a[0] < b[1] for a, b in itertools.combinations(spans, 2))
            if in_time and all(span[0] < out for span in spans for out in left_out):
                rows = {}
                for i in order:
                    rows |= dict.fromkeys(writes[i][1], i + 1 if writes[i][0] == "insert" else None)
                yield {number: version for number, version in rows.items() if version}


@settings(derandomize=True, max_examples=300, deadline=None)
@given(
    st.permutations(range(1, 11)), st.lists(st.tuples(st.booleans(), st.booleans()), min_size=4, max_size=4)
)
def test_it_accepts_what_some_order_explains_and_refuses_what_real_time_rules_out(times, coins):
    *spans, (start, end) = (sorted(times[i : i + 2]) for i in range(0, 10, 2))
    writes = [
        ("insert" if inserts else "delete", [0], span[0], span[1] if known else None)
        for span, (inserts, known) in zip(spans, coins, strict=True)
    ]
    possible = list(states(writes, start, end))
    for rows in [{}, *({0: version} for version in range(1, 5))]:
        assert bool(complaints(writes, [(rows, start, end)])) == (rows not in possible)
