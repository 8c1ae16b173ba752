"""A cluster in memory that keeps the promises, unless it is given one bug. It tests the checker.

A bug strikes once, and covers its tracks where it can: `points` is still right, say.
"""

import itertools
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import medoid


class Toy:
    """Stands in for `Access` and for the client."""

    def __init__(self, bug=None):
        self.bug, self.armed, self.struck = bug, False, False
        self._collections = {}

    def strikes(self, bug):
        now = self.armed and bug == self.bug and not self.struck
        self.struck |= now
        return now

    def admit(self, team, role):
        pass

    def client(self, team):
        return self

    def create_collection(self, name, dim, partitions, **_):
        earlier, new = self._collections.get(name), _Collection(self, partitions)
        if earlier and self.strikes("late delete in the next collection"):
            new.late_delete = list(earlier._rows)[:10]
        if earlier and self.strikes("late snapshot of the next collection"):
            new.taken["v9"] = {}
        self._collections[name] = new
        return new

    def import_files(self, name, folder):
        collection, columns = self._collections[name], pq.read_table(folder).to_pydict()
        ids, vectors = columns.pop("id"), np.array(columns.pop("vector"), np.float32)
        collection.insert(ids, vectors, **columns)
        if self.strikes("late begin of an import"):
            collection.unfinished.append(SimpleNamespace(import_id="late"))
        return SimpleNamespace(rows=len(ids))

    def collection(self, name):
        return self._collections[name]

    def rows(self, collection, snapshot):
        ids, vectors, attributes = _columns(self._collections[collection].taken[snapshot])
        lists = pa.FixedSizeListArray.from_arrays(vectors.ravel(), vectors.shape[1])
        return pa.table({"$id": ids, "$vector": lists, **attributes})

    def export(self, collection, folder, snapshot, progress=None):
        table = self.rows(collection, snapshot).rename_columns({"$id": "id", "$vector": "vector"})
        pq.write_table(table[self.strikes("row missing from an export") :], f"{folder}/{snapshot}.parquet")

    def digest(self, folder):
        return "another" if self.strikes("export with another digest") else next(Path(folder).iterdir()).stem


def _columns(rows):
    vectors, attributes = zip(*rows.values(), strict=True)
    return list(rows), np.array(vectors), pa.Table.from_pylist(list(attributes)).to_pydict()


class _Collection:
    def __init__(self, toy, partitions):
        self._toy, self._partitions = toy, partitions
        self._rows, self._late, self.taken = {}, {}, {}
        self._serials = itertools.count()
        self.late_delete, self.unfinished = [], []

    def insert(self, ids, vectors, **attributes):
        rows = dict(zip(ids, zip(vectors, pa.table(attributes).to_pylist(), strict=True), strict=True))
        if self._toy.strikes("early acknowledgement"):
            self._late = rows
        elif len(ids) > 1 and self._toy.strikes("changed vector"):
            self._rows |= rows | {ids[0]: (np.nextafter(vectors[0], 9), rows[ids[0]][1])}
        else:
            self._rows |= rows
        return len(ids)

    def delete(self, ids, find_snapshots):
        if any(each in self._rows for each in ids) and not self._toy.strikes("forgotten delete"):
            self._rows = {each: row for each, row in self._rows.items() if each not in set(ids)}

    def snapshot(self, name):
        rows = {each: row for each, row in self._rows.items() if each not in self.late_delete}
        if self._stale(rows) != rows.keys() and self._toy.strikes("stale replica in a seal"):
            rows = self._with_stale_partition(rows)
        self.taken[name] = rows
        self._rows |= self._late
        self._late = {}
        return SimpleNamespace(name=name, rows=len(rows), digest=name, partitions=self._partitions)

    def snapshots(self):
        return [SimpleNamespace(name=name, digest=name, partitions=self._partitions) for name in self.taken]

    def imports(self):
        return self.unfinished

    def drop(self):
        pass

    def delete_snapshot(self, name):
        del self.taken[name]

    def submit(self, k, **options):
        return self._job(lambda points, **more: points.select(k, **more), **options)

    def submit_score(self, ids, **options):
        return self._job(lambda points, **more: points.score(ids, **more), **options)

    def _job(self, run, snapshot, recompute, timeout, **options):
        snapshot = snapshot or self.snapshot(f"auto-{next(self._serials)}").name
        rows = self.taken[snapshot]
        try:
            result = run(self._points(rows), **options)
        except medoid.BadRequest as refusal:
            if "needs --candidates" in str(refusal):
                raise
            return SimpleNamespace(
                id="", info=SimpleNamespace(snapshot=snapshot), wait=Mock(side_effect=refusal)
            )
        narrowing = {"given", "exclude", "where", "candidates", "represent", "balance", "stratify"}
        narrowing |= {"candidates_ids", "represent_ids", "avoid"}
        if "routing" in options and not options.keys() & narrowing:
            self._spoil(result, rows, options)
        result.snapshot = result.snapshot_digest = snapshot
        return SimpleNamespace(id=result.job, wait=lambda **_: result)

    def _spoil(self, result, rows, options):
        def score(rows_scanned):
            picks = {each: rows[each] for each in result.ids}
            scoring = {name: options.get(name) for name in ("objective", "gamma", "threshold", "weight")}
            unscanned = [each for each in picks if each not in rows_scanned]
            return self._points(rows_scanned | picks).score(result.ids, exclude=unscanned, **scoring)

        first = self._first_partition(rows)
        if self._toy.strikes("dropped partition"):
            result.value -= score(first).value
        elif self._toy.strikes("partition counted twice"):
            result.value += score(first).value
        elif self._stale(rows) != rows.keys() and self._toy.strikes("stale replica in a job"):
            result.value = score(self._with_stale_partition(rows)).value
        elif len(result.ids) > 1 and self._toy.strikes("repeated pick"):
            result.ids[1] = result.ids[0]
        elif self._toy.strikes("fourth round"):
            result.rounds = 4
        elif options.get("threshold") == 0.95 and self._toy.strikes("poor subset"):
            result.ids = list(rows)[-len(result.ids) :]
            poor = score(rows)
            result.value, result.gains, result.represents = poor.value, poor.gains, poor.represents
        elif self._toy.bug == "unstable tie" and "columns" not in options:
            twins = {rows[each][0].tobytes(): each for each in rows if each not in result.ids}
            for place, pick in enumerate(result.ids):
                if rows[pick][0].tobytes() in twins and self._toy.strikes("unstable tie"):
                    result.ids[place] = twins[rows[pick][0].tobytes()]

    def _points(self, rows):
        ids, vectors, attributes = _columns(rows)
        return medoid.Points(vectors, ids, attributes, partitions=self._partitions, threads=1)

    def _first_partition(self, rows):
        return {each: row for each, row in rows.items() if sum(str(each).encode()) % self._partitions == 1}

    def _with_stale_partition(self, rows):
        current, oldest = self._first_partition(rows), next(iter(self.taken.values()), rows)
        others = {each: row for each, row in rows.items() if each not in current}
        return others | self._first_partition(oldest)

    def _stale(self, rows):
        return self._with_stale_partition(rows).keys()
