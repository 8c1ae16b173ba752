"""Histories of an annotation beside purges of its parent, under the same faults as the others.

The model has one rule: a purge turns each earlier write of an entry that names its rows into a delete.

    python -m tests.search.entries FIRST_SEED LAST_SEED
"""

import contextlib
import itertools
import random
import sys
import tempfile
from pathlib import Path

import pyarrow as pa
import pytest

from medoid import NotFound
from medoid.api.collections import BeginImport, Delete, Deleted
from medoid.client.collection import new_id
from tests.search.model import DIM, Change, Model, vectors
from tests.search.operators import Operator
from tests.search.users import patiently
from tests.simulator.world import World
from tests.support.cluster import Cluster, eventually
from tests.support.purging import holders

_USERS = {"insert": 6, "delete": 2, "begin_import": 3, "send_part": 2, "finish_import": 3, "purge": 4}
_USERS |= {"take_snapshot": 3, "read": 3}
_OPERATORS = {"strike": 1, "wait": 2, "back_up": 1, "restore": 0.7}
_ROWS = range(12)


class Entries(Model):
    """An entry is its representative, and a note that no other has."""

    def purge(self, ids):
        def names(key, entry):
            return entry and (key in ids or entry[0] in ids)

        for part in (part for change in self.changes for part in change.parts):
            part.update({key: None for key, entry in part.items() if names(key, entry)})
        going = {name for name, held in self.snapshots.items() if any(itertools.starmap(names, held.items()))}
        self.retired |= going
        self.snapshots = {name: held for name, held in self.snapshots.items() if name not in going}


class Annotator:
    def __init__(self, cluster, draw, keys):
        self._cluster, self._draw, self._numbers = cluster, draw, itertools.count()
        self._keys, self._written, self._files = keys, [], {}
        self.purged_notes = set()
        self.model, self.saved = Entries(), {}
        rows = cluster.client().create_collection("rows", DIM, partitions=draw.choice([1, 3]), split_at=100)
        rows.insert(_ROWS, vectors(_ROWS))
        self._notes = rows.annotate("notes")

    def insert(self):
        entries = self._new_entries()
        columns = _table(entries).to_pydict()
        ids = columns.pop("id")
        patiently(lambda: self._notes.insert(ids, **columns))
        self.model.changes.append(Change([entries]))

    def delete(self):
        ids = self._draw.sample(_ROWS, 3)
        patiently(lambda: self._notes.delete(ids))
        self.model.changes.append(Change([dict.fromkeys(ids)]))

    def begin_import(self):
        if len(self.model.unfinished()) < 3:
            change = Change([self._new_entries()], False, fingerprint=f"import {next(self._numbers)}")
            self._files[change.fingerprint] = _table(change.parts[0])
            self._begin(change)
            self.model.changes.append(change)

    def send_part(self):
        if not self.model.unfinished():
            self.begin_import()
        change = self._draw.choice(self.model.unfinished())
        query = {"import_id": self._begin(change), "part": 0}
        patiently(lambda: self._notes.send_rows(self._files[change.fingerprint], query))
        return change, query["import_id"]

    def finish_import(self):
        change, import_id = self.send_part()
        patiently(lambda: self._notes.finish_import(import_id))
        change.is_finished = True

    def purge(self):
        """It does not wait, and later entries may name the same IDs."""
        ids, call = self._draw.sample(_ROWS, self._draw.randint(1, 2)), self._cluster.transport().call
        ticket = patiently(lambda: self._cluster.client().collection("rows").refresh()).ticket
        query = {"request_id": new_id(), "ticket": ticket}
        path, message = "/v1/collections/rows/deletes", Delete(ids, purge=True)
        patiently(lambda: call("POST", path, Deleted, message, query=query))
        self.purged_notes |= {note for key, (head, note) in self._written if key in ids or head in ids}
        for model in self.model, *self.saved.values():
            model.purge(ids)

    def take_snapshot(self):
        name = f"s{next(self._numbers)}"

        def take():
            with contextlib.suppress(NotFound):
                return self._notes.snapshot_info(name)
            return self._notes.snapshot(name, partial=True)

        assert patiently(take).rows == len(self.model.rows())
        self.model.snapshots[name] = self.model.rows()

    def read(self):
        self._check(patiently(self._notes.snapshot).name, self.model.rows())

    def restored(self, backup):
        self.model, self.saved = self.saved[backup], {}
        self._notes = patiently(lambda: self._cluster.client().collection("notes"))

    def check_everything(self):
        eventually(lambda: "purge" not in str(self._cluster.status()["notes"]), 900, "the purges' end")
        while self.model.unfinished():
            self.finish_import()
        self.read()
        for name, held in self.model.snapshots.items():
            self._check(name, held)
        for name in self.model.retired:
            with pytest.raises(NotFound):
                list(self._notes.read_rows(name))

    def _check(self, snapshot, expected):
        rows = patiently(lambda: [row for it in self._notes.read_rows(snapshot) for row in it.to_pylist()])
        found = {row["$id"]: (row["representative"], row["note"]) for row in rows}
        wrong = {key: (found.get(key), expected.get(key)) for key, _ in found.items() ^ expected.items()}
        assert not wrong, f"notes@{snapshot} has other entries than it must: {wrong}"

    def _begin(self, change):
        asked = BeginImport(fingerprint=change.fingerprint)
        return patiently(lambda: self._notes.begin_import(asked)).import_id

    def _new_entries(self):
        keys = self._draw.sample(self._keys, self._draw.choice([2, len(self._keys) // 2]))
        entries = {key: (self._draw.choice(_ROWS), f"<note {next(self._numbers)}>") for key in keys}
        self._written += entries.items()
        return entries


def _table(entries):
    heads, notes = zip(*entries.values(), strict=True)
    return pa.table({"id": list(entries), "representative": heads, "note": notes})


def play(seed, folder, steps=30, tell=lambda _: None):
    """Raises if a promise is broken."""
    draw = random.Random(seed)
    with World(seed, 200 * steps) as world, Cluster(folder) as cluster:
        cluster.up(nodes=4, coordinators=2)
        user = Annotator(cluster, draw, _ROWS if seed % 3 else range(400))  # so many make it split
        operator = Operator(world, cluster, draw, [user])
        weights = _USERS | {name: usual * draw.choice([0, 1, 2]) for name, usual in _OPERATORS.items()}
        for name in draw.choices(list(weights), list(weights.values()), k=steps):
            tell(name)
            getattr(user if name in _USERS else operator, name)()
        operator.heal()
        cluster.wait_healthy(600)
        user.check_everything()
        purged = [note.encode() for note in user.purged_notes]
        eventually(lambda: not holders(cluster, purged), 70, "purged entries to leave the disks")
        for line in cluster.log("node", "coordinator"):
            assert "Traceback" not in str(line), line


if __name__ == "__main__":
    for each in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        print("\nseed", each, flush=True)
        with tempfile.TemporaryDirectory() as temporary:
            play(each, Path(temporary), tell=lambda step: print(step, end=" ", flush=True))
