"""Promise 1: could one order of a collection's writes, true to real time, give every snapshot its rows?

Each write is atomic. An acknowledged one took effect between its start and its end. Any other may take
effect at any time after its start, or never; once a snapshot has shown it, it has.

The files of an import are one write, and each names it in `part_of`. It has its place in the order from when
it began, which was before `begun`. No snapshot shows it until it is finished, which was after `resumed`.
"""

import graphlib
import itertools
import math

import numpy as np

from tests.faults.history import succeeded


class Writes:
    """One collection's writes, and one entry for each row that each of them names."""

    def __init__(self, ops):
        wholes = {op.get("part_of", op["op"]): op for op in ops}
        places, lengths = dict(zip(wholes, itertools.count())), [len(op["numbers"]) for op in ops]
        self.ops = list(wholes.values())
        self.start = np.array([op["start"] for op in self.ops])
        self.hidden = np.array([op.get("resumed", op["start"]) for op in self.ops])
        """The time until which no snapshot may show each write."""
        self.done = np.array([op["end"] if succeeded(op) else math.inf for op in self.ops])
        """The time by which it is known to have taken effect."""
        self._begun = np.array([op.get("begun", math.inf) for op in self.ops])
        self.number = np.concatenate([op["numbers"] for op in ops]).astype(int)
        self.write = np.repeat([places[op.get("part_of", op["op"])] for op in ops], lengths)
        self.inserts = np.repeat([op["kind"] == "insert" for op in ops], lengths)
        self.version = np.repeat([op.get("version", op["op"]) for op in ops], lengths)
        self.space = self.number.max() + 1

    @property
    def placed(self):
        """The time by which each write is known to have its place in the order."""
        return np.minimum(self.done, self._begun)

    def shown(self, export):
        """The entries that are the export's rows."""
        version_of = np.zeros(self.space, np.int64)
        known = (export["numbers"] >= 0) & (export["numbers"] < self.space)
        version_of[export["numbers"][known]] = export["versions"][known]
        return np.flatnonzero(self.inserts & (version_of[self.number] == self.version))

    def describe(self, entry):
        op = self.ops[self.write[entry]]
        outcome = f"acknowledged at {op['end']:.3f}" if succeeded(op) else "outcome unknown"
        name = f"import {op['part_of']}" if "part_of" in op else f"{op['kind']} {op['op']}"
        return f"{name} (sent at {op['start']:.3f}, {outcome})"


def check_rows(write_ops, takings):
    """Yields (operation, complaint). `takings` pairs each operation that took a snapshot with its export."""
    writes = Writes(write_ops)
    takings = sorted(takings, key=lambda taking: taking[0]["start"])
    for op, export in takings:
        seen = writes.write[writes.shown(export)]
        writes.done[seen] = np.minimum(writes.done[seen], op["end"])
    gone_by = np.full(len(writes.number), math.inf)  # when each entry was known to be replaced or deleted
    before = set()
    for op, export in takings:
        for complaint in _check_snapshot(writes, op, export, gone_by, before):
            yield op, f"snapshot {op['snapshot']} (taken {op['start']:.3f} to {op['end']:.3f}): {complaint}"
    if cycle := _cycle(writes, before):
        yield (
            cycle[0],
            f"no one order of writes fits the snapshots: {[op['op'] for op in cycle]} form a cycle",
        )


def _check_snapshot(writes, op, export, gone_by, before):
    shown = writes.shown(export)
    if len(shown) != export["rows"] or len(np.unique(export["numbers"])) != export["rows"]:
        yield f"of its {export['rows']} rows, only {len(shown)} are distinct rows that someone wrote"
        return
    for entry in shown[writes.hidden[writes.write[shown]] > op["end"]][:1]:
        state = "later" if writes.start[writes.write[entry]] > op["end"] else "unfinished"
        yield f"holds row {writes.number[entry]} of the {state} {writes.describe(entry)}"
    for entry in shown[gone_by[shown] < op["start"]][:1]:
        yield f"row {writes.number[entry]} of {writes.describe(entry)} is back, after a snapshot without it"

    resumed = writes.hidden[writes.write[shown]][(writes.hidden > writes.start)[writes.write[shown]]]
    applied = writes.done < resumed.max(initial=op["start"])
    applied[writes.write[shown]] = True
    winner = np.full(writes.space, -1)
    winner[writes.number[shown]] = shown
    losers = np.flatnonzero(applied[writes.write])
    losers = losers[winner[writes.number[losers]] != losers]
    gone_by[losers] = np.minimum(gone_by[losers], op["end"])
    winners = winner[writes.number[losers]]

    # A row that is missing needs a delete that can have come after its inserts, and before the snapshot.
    deletes = np.flatnonzero(~writes.inserts & (writes.hidden < op["end"])[writes.write])
    last_delete = np.full(writes.space, -math.inf)
    np.maximum.at(last_delete, writes.number[deletes], writes.placed[writes.write[deletes]])
    missing = losers[(winners < 0) & writes.inserts[losers]]
    lost = missing[last_delete[writes.number[missing]] < writes.start[writes.write[missing]]]
    if len(lost):
        rows = len(np.unique(writes.number[lost]))
        yield f"{rows} rows are lost, such as row {writes.number[lost[-1]]} of {writes.describe(lost[-1])}"

    losers, winners = losers[winners >= 0], winners[winners >= 0]
    early, late = writes.write[losers], writes.write[winners]
    stale = writes.placed[late] < writes.start[early]
    for at in np.flatnonzero(stale)[:1]:
        yield (
            f"{len(np.unique(winners[stale]))} rows are stale: row {writes.number[losers[at]]} is from "
            f"{writes.describe(winners[at])}, despite {writes.describe(losers[at])}"
        )
    raced = ~stale & (writes.placed[early] >= writes.start[late])
    before.update(zip(early[raced].tolist(), late[raced].tolist(), strict=True))


def _cycle(writes, before):
    """Among the orders that snapshots showed and that of real time, which is a chain of moments."""
    graph = graphlib.TopologicalSorter()
    for early, late in before:
        graph.add(late, early)
    moments = sorted({*writes.start.tolist(), *writes.placed.tolist()})
    for early, late in itertools.pairwise(moments):
        graph.add(("at", late), ("at", early))
    for write, (start, placed) in enumerate(zip(writes.start.tolist(), writes.placed.tolist(), strict=True)):
        graph.add(write, ("at", start))
        if placed > start:
            graph.add(("at", placed), write)
    try:
        graph.prepare()
    except graphlib.CycleError as error:
        return [writes.ops[node] for node in error.args[1] if isinstance(node, int)]
    return None
