"""Promise 1's check, on histories small enough to judge by eye, and against trying every order."""

import itertools
import math

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.faults.check_rows import check_rows


def complaints(writes, snapshots):
    """Writes are (kind, rows, start, end or None), with versions from 1. Snapshots are (rows, start, end)."""
    ops = [
        {"op": version, "kind": kind, "numbers": rows, "start": start} | ({"end": end} if end else {})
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
