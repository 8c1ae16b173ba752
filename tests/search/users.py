"""What a team does to its collection, with each answer checked against the model."""

import contextlib
import itertools
import math
import time

import pyarrow as pa
import pytest

from medoid import Conflict, NotFound, Points, Unavailable
from medoid.api.collections import BeginImport, Delete, Deleted
from medoid.api.purges import PurgeInfo
from medoid.client.collection import new_id
from medoid.rows.batches import from_arrays
from medoid.rows.checks import check_rows
from tests.search.model import DIM, Change, Model, cosine_value, vectors
from tests.support.cluster import eventually

_PATIENCE = 300  # seconds. Only one machine fails at a time, so service must go on
_REFRESHED = 20  # picks


def patiently(call):
    """A call that is unavailable may or may not have happened, so it is made again until it has."""
    deadline = time.monotonic() + _PATIENCE
    while time.monotonic() < deadline:
        with contextlib.suppress(Unavailable):
            return call()
        time.sleep(1)
    return call()


class User:
    def __init__(self, cluster, name, draw, first_version):
        self._cluster, self.name, self._draw = cluster, name, draw
        self._numbers = itertools.count(first_version)
        self._ids = range(draw.choice([40, 600]))
        self._sent = {}
        """Every version of each ID, whatever became of it."""
        self._purges = []
        self._earlier = None
        self._meant = {}
        """The rows for which each snapshot's name has stood, also in a lost catalog."""
        self.purged_versions = set()
        self.model, self.saved = Model(), {}
        """The second has the model of each backup."""
        cluster.client().create_collection(name, DIM, partitions=draw.choice([1, 3]), split_at=100)
        self.reconnect()

    def reconnect(self):
        self._points = patiently(lambda: self._cluster.client().collection(self.name))

    def insert(self):
        rows = self._new_rows()
        patiently(
            lambda: self._points.insert(list(rows), vectors(rows.values()), version=list(rows.values()))
        )
        self.model.changes.append(Change([rows]))

    def delete(self):
        ids = self._some_ids()
        patiently(lambda: self._points.delete(ids))
        self.model.changes.append(Change([dict.fromkeys(ids)]))

    def begin_import(self):
        if len(self.model.unfinished()) < 3:
            parts = [self._new_rows() for _ in range(self._draw.randint(1, 3))]
            change = Change(parts, is_finished=False, fingerprint=f"import {next(self._numbers)}")
            self._begin(change)
            self.model.changes.append(change)

    def send_part(self):
        change = self._an_import()
        self._send(change, self._begin(change).import_id, self._draw.randrange(len(change.parts)))

    def finish_import(self):
        if not self.model.unfinished():  # so that other steps come between its beginning and its end
            return self.begin_import()
        change = self._an_import()
        begun = self._begin(change)
        assert set(begun.parts) == change.sent
        left = [part for part in range(len(change.parts)) if part not in change.sent]
        for part in self._draw.sample(left, len(left)):
            self._send(change, begun.import_id, part)
        patiently(lambda: self._points.finish_import(begun.import_id))
        change.is_finished = True

    def abandon_import(self):
        change = self._an_import()
        with contextlib.suppress(NotFound):  # if an attempt that got no answer has done it
            import_id = self._begin(change).import_id
            patiently(lambda: self._points.abandon_import(import_id))
        self.model.changes.remove(change)

    def purge(self):
        """It does not wait, so the purge meets whatever comes next."""
        ids = self._draw.sample(self._ids, self._draw.randint(1, 3))
        for change in self.model.unfinished():
            ids += self._one_of(sorted(change.parts[-1].keys() - ids))
        path, message = f"/v1/collections/{self.name}/deletes", Delete(ids, purge=True)
        query = {"request_id": new_id(), "ticket": patiently(self._points.refresh).ticket}
        done = patiently(lambda: self._cluster.transport().call("POST", path, Deleted, message, query=query))
        self._purges += [each.purge for each in done.purges]
        self.purged_versions.update(*(self._sent.get(each, ()) for each in ids))
        for model in self.model, *self.saved.values():
            model.purge(ids)

    def take_snapshot(self):
        name = f"s{next(self._numbers)}"

        def take():
            with contextlib.suppress(NotFound):
                return self._points.snapshot_info(name)
            return self._points.snapshot(name, partial=True)

        assert patiently(take).rows == len(self.model.rows())
        self.model.snapshots[name] = self.model.rows()

    def delete_snapshot(self):
        for name in self._one_of(self.model.snapshots):
            patiently(lambda name=name: self._points.delete_snapshot(name))
            del self.model.snapshots[name]

    def read(self):
        self._check(patiently(self._points.snapshot).name, self.model.rows())

    def read_snapshot(self):
        for name in self._one_of(self.model.snapshots):
            self._check(name, self.model.snapshots[name])

    def select(self):
        for name in self._one_of([name for name, rows in self.model.snapshots.items() if len(rows) > 3]):
            rows = self.model.snapshots[name]
            result = patiently(lambda name=name: self._points.select(3, snapshot=name, recompute=True))
            assert (len(set(result.ids) & rows.keys()), result.points) == (3, len(rows))
            expected = cosine_value(rows.values(), map(rows.get, result.ids))
            assert math.isclose(result.value, expected, rel_tol=1e-9)

    def refresh(self):
        """It deletes a pick first. A purge or a restore may have taken the earlier job."""
        if len(self.model.rows()) <= _REFRESHED + 1:
            return self.insert()
        earlier = self._earlier or patiently(lambda: self._points.select(_REFRESHED))
        gone = self._one_of(earlier.ids)
        patiently(lambda: self._points.delete(gone))
        self.model.changes.append(Change([dict.fromkeys(gone)]))
        try:
            result = patiently(lambda: self._points.select(refresh=earlier.job))
        except (NotFound, Conflict):
            result = patiently(lambda: self._points.select(refresh=earlier))
        rows, self._earlier = self.model.rows(), result
        assert (len(set(result.ids) & rows.keys()), result.points) == (_REFRESHED, len(rows))
        assert math.isclose(
            result.value, cosine_value(rows.values(), map(rows.get, result.ids)), rel_tol=1e-9
        )
        assert result.unchanged == len(set(result.ids) & set(earlier.ids))
        here = Points(vectors(rows.values()), list(rows), partitions=result.partitions)
        assert here.select(refresh=earlier).ids == result.ids

    def restored(self, backup):
        """A backup has no staged rows, nor the purges that have ended since."""
        self.model, self.saved, self._purges = self.saved[backup], {}, []
        for change in self.model.unfinished():
            change.sent = set()
        self.reconnect()

    def check_everything(self):
        def has_ended(purge):
            path = f"/v1/collections/{self.name}/purges/{purge}"
            return self._cluster.transport().call("GET", path, PurgeInfo).state == "done"

        eventually(lambda: all(map(has_ended, self._purges)), 600, "the purges' end")
        self.read()
        for name, rows in self.model.snapshots.items():
            self._check(name, rows)
        for name in self.model.retired:
            with pytest.raises(NotFound):
                list(self._points.read_rows(name))
        listed = {each.fingerprint for each in self._points.imports()}
        assert listed == {each.fingerprint for each in self.model.unfinished()}

    def _check(self, snapshot, expected):
        table = patiently(lambda: pa.concat_tables(self._points.read_rows(snapshot)))
        versions = table["version"].to_pylist() if len(table) else []
        found = dict(zip(table["$id"].to_pylist(), versions, strict=True))
        wrong = {key: (found.get(key), expected.get(key)) for key, _ in found.items() ^ expected.items()}
        assert not wrong, f"{self.name}@{snapshot} has other versions than it must: {wrong}"
        assert self._meant.setdefault(snapshot, found) == found, f"{snapshot} has stood for other rows"
        assert table["$vector"].to_pylist() == vectors(versions).tolist()

    def _begin(self, change):
        return patiently(lambda: self._points.begin_import(BeginImport(fingerprint=change.fingerprint)))

    def _send(self, change, import_id, part):
        rows = change.parts[part]
        batch = from_arrays(list(rows), vectors(rows.values()), {"version": list(rows.values())})
        table = check_rows(batch, self._points.schema)
        patiently(lambda: self._points.send_rows(table, {"import_id": import_id, "part": part}))
        change.sent.add(part)

    def _some_ids(self):
        return self._draw.sample(self._ids, self._draw.choice([1, 5, len(self._ids) // 4]))

    def _new_rows(self):
        rows = {key: next(self._numbers) for key in self._some_ids()}
        for key, version in rows.items():
            self._sent.setdefault(key, []).append(version)
        return rows

    def _an_import(self):
        if not self.model.unfinished():
            self.begin_import()
        return self._draw.choice(self.model.unfinished())

    def _one_of(self, choices):
        """None if there are none."""
        return self._draw.sample(list(choices), min(1, len(choices)))
