"""Random histories of a collection that follows a real table.

The model makes the same calls one at a time, in the order in which they started. Where `--skip-known` may or
may not read the whole table, it keeps both outcomes.

PYTHONHASHSEED=0 python -m tests.search.following FIRST_SEED HISTORIES
"""

import datetime
import itertools
import random
import shutil
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple
from unittest import mock

import medoid
from tests.simulator.world import World
from tests.support.cluster import Cluster
from tests.support.importing import column
from tests.support.lake import Delta, Iceberg, Lance, points

_CHANGES = {"append": 5, "delete_from_table": 3, "overwrite": 1, "restore": 2}
_STEPS = _CHANGES | {"tidy": 2, "write_anew": 1, "create_or_replace": 1, "insert": 2, "delete": 2, "purge": 2}
_STEPS |= {"run": 8, "run_slowly": 2, "stop": 3, "finish": 3, "abandon": 0.5}


class Row(NamedTuple):
    v: int | None = None
    table: int | None = None
    """The table that wrote it."""
    barred: frozenset = frozenset()
    """The tables that have had it ever since its purge."""


@dataclass
class Run:
    began: int
    table: int
    rows: dict
    files: frozenset
    """A token for each append since the last change of any other kind."""
    skip_known: bool
    replace: bool
    is_alone: bool = True
    is_done: bool = False


class Follower:
    def __init__(self, client, folder, draw, tell):
        self._client, self._draw, self._tell, self._path = client, draw, tell, folder / "table"
        self._kind, self._clock = draw.choice([Lance, Lance, Delta, Delta, Iceberg]), itertools.count(1)
        self._collection, self._runs, self._writes = client.create_collection("c", 8, partitions=2), {}, []
        self._depth = 0
        self.write_anew()

    def _ids(self, most=6):
        """Each table has IDs of its own."""
        return [
            100 * self._number + each for each in self._draw.sample(range(30), self._draw.randint(1, most))
        ]

    def _changed(self, files=frozenset()):
        self._files = files | {next(self._clock)}
        self._past[self._table.version] = self._files

    @property
    def _rows(self):
        return {row["id"]: row["v"] for row in self._table.read().select(["id", "v"]).to_pylist()}

    def write_anew(self):
        shutil.rmtree(self._path, ignore_errors=True)
        self._number, self._past = next(self._clock), {}
        self._table = self._kind(self._path, points(self._ids(20), next(self._clock)))
        self._changed()

    def append(self):
        if ids := sorted({*self._ids()} - self._rows.keys()):
            self._table.append(points(ids, next(self._clock)))
            self._changed(self._files)

    def delete_from_table(self):
        if ids := {*self._ids(12)} & self._rows.keys():
            self._table.delete(f"id in ({', '.join(map(str, ids))})")
            self._changed()

    def overwrite(self):
        self._table.overwrite(points(self._ids(20), next(self._clock)))
        self._changed()

    def create_or_replace(self):
        if self._kind is Delta:
            self._table.library.DeltaTable.create(self._table.path, points([0]).schema, mode="overwrite")
            self._past = {}
            self.overwrite()

    def restore(self):
        version, table = self._draw.choice(list(self._past)[-3:]), self._table.open()
        if self._kind is not Iceberg and version != self._table.version:
            table.restore(int(version)) if self._kind is Delta else table.checkout_version(
                int(version)
            ).restore()
            self._files = self._past[self._table.version] = self._past[version]

    def tidy(self):
        if self._kind is Delta:
            self._table.open().optimize.compact()
        elif self._kind is Lance:
            self._table.open().optimize.compact_files()
            self._table.open().cleanup_old_versions(datetime.timedelta(0))
            self._past = {}
        self._changed()

    def insert(self):
        self._collection.insert(points(ids := self._ids(), v := next(self._clock)))
        self._writes.append((v, ids, v, False))

    def delete(self):
        self._collection.delete(ids := self._ids())
        self._writes.append((next(self._clock), ids, None, False))

    def purge(self):
        self._collection.delete(ids := self._ids(), purge=True)
        self._writes.append((next(self._clock), ids, None, True))

    def run(self, meanwhile=None, stops=False, replace=False):
        draw, turns = self._draw, []
        replace, skip_known = replace or draw.random() < 0.1, draw.random() < 0.6
        by = "client" if meanwhile or stops else draw.choice(["client", "nodes"])
        own = Run(next(self._clock), self._number, self._rows, self._files, skip_known, replace)
        own.is_alone = not (meanwhile or stops or self._depth or self._collection.imports())
        self._tell(f"          by {by}: {own}")
        begin, finish = self._begin_import, self._finish_import

        def begin_late(*arguments):
            if meanwhile:
                meanwhile()
            turns.append((begun := begin(*arguments)).import_id)
            self._runs.setdefault(begun.import_id, own)
            return begun

        stopping = mock.Mock(side_effect=KeyboardInterrupt) if stops else finish
        with mock.patch.multiple(medoid.Collection, begin_import=begin_late, finish_import=stopping):
            try:
                done = self._client.import_files(
                    "c", self._table.path, replace=replace, skip_known=skip_known, read_by=by
                )
            except KeyboardInterrupt:
                return
            except medoid.Error as error:
                if self._may_refuse(own, error) and not meanwhile:
                    self.run(replace=True)
                return
        turns += [self._client.transfer(done.transfer).info.import_id] if done.transfer else []
        self._runs.setdefault((turns or [None])[0] or own.began, own).is_done = True

    _begin_import = staticmethod(medoid.Collection.begin_import)
    _finish_import = staticmethod(medoid.Collection.finish_import)

    def _may_refuse(self, run, error):
        """Whether the cure is `--replace`."""
        self._tell(f"          refused: {error}")
        if "may or may not be" not in str(error):
            assert "run the import again" in str(error) and not run.is_alone, error
            return False
        earlier = [each for each in self._runs.values() if each.is_done and each.began < run.began]
        last = max(earlier, key=lambda each: each.began)
        assert self._kind is Lance and (last.rows.keys() - run.rows.keys() or not run.is_alone), error
        return True

    def run_slowly(self):
        def meanwhile():
            self._depth += 1
            for name in *self._draw.choices(list(_CHANGES), list(_CHANGES.values()), k=2), "run":
                self._tell(f"          meanwhile: {name}")
                getattr(self, name)()
            self._depth -= 1

        self.run(meanwhile)

    def stop(self):
        self.run(stops=True)

    def finish(self):
        if unfinished := self._collection.imports():
            run = self._runs[name := self._draw.choice(unfinished).import_id]
            try:
                self._collection.finish_import(name)
                run.is_done = True
            except medoid.Error as error:
                self._may_refuse(run, error)

    def abandon(self):
        for each in self._collection.imports()[:1]:
            self._collection.abandon_import(each.import_id)

    def check(self):
        done = [(run.began, run) for run in self._runs.values() if run.is_done]
        model, last = {}, {}
        for _, event, *more in sorted([*done, *self._writes], key=lambda each: each[0]):
            if more:
                for each in event:
                    model[each] = {_written(row, *more, last) for row in model.get(each, {Row()})}
                continue
            for each in model.keys() | event.rows.keys():
                outcomes = (_imported(row, each, event, last, self._kind) for row in model.get(each, {Row()}))
                model[each] = set().union(*outcomes)
            last[event.table] = event
        found = column(self._collection)
        for each in model.keys() | found.keys():
            due = {row.v for row in model.get(each, {Row()})}
            assert found.get(each) in due, f"row {each} has {found.get(each)}, and not one of {due}"


def _written(row, v, is_purge, followed):
    return Row(v, None, frozenset(followed) if is_purge else row.barred)


def _imported(row, row_id, run, last, kind):
    before, is_barred = last.get(run.table), run.table in row.barred
    # A table that takes another's place may take its bars.
    if row.barred and not (before or is_barred) and (run.replace or kind is Lance):
        heirs = row._replace(barred=frozenset()), row._replace(barred=row.barred | {run.table})
        return set().union(*(_imported(each, row_id, run, last, kind) for each in heirs))
    written = row if is_barred else Row(run.rows.get(row_id), run.table, row.barred)
    if row_id in run.rows:
        whole = written
    else:
        ends = row.table is not None and (run.replace or row.table == run.table)
        whole = Row(*((None, None) if ends else row[:2]), row.barred - {run.table})
    # An import that has been overtaken lifts no bar.
    whole = {whole} if run.is_alone else {whole, whole._replace(barred=row.barred)}
    if not (run.skip_known and before and before.rows.items() <= run.rows.items()):
        return whole
    added = written if row_id in run.rows.keys() - before.rows.keys() else row
    is_sure = run.is_alone and before.is_alone and before.files <= run.files and not run.replace
    return {added} if is_sure else {added, *whole}


def play(seed, folder, steps=30, tell=lambda _: None):
    """Raises if the collection has other rows than the model."""
    draw = random.Random(seed)
    with World(seed, 500 * steps), Cluster(folder / "cluster") as cluster:
        cluster.up(nodes=3, coordinators=1)
        (lake := folder / "lake").mkdir()
        cluster.client().allow_location(f"file://{lake}", team="admin")
        follower = Follower(cluster.client(), lake, draw, tell)
        weights = {name: usual * draw.choice([0, 1, 1, 1, 3]) for name, usual in _STEPS.items()}
        weights["run"] += 3
        for name in draw.choices(list(weights), list(weights.values()), k=steps):
            tell(name)
            getattr(follower, name)()
            if name in ("run", "run_slowly", "finish"):
                follower.check()
        follower.check()


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    for seed in range(first, first + count):
        with tempfile.TemporaryDirectory() as temporary:
            print("seed", seed, flush=True)
            play(seed, Path(temporary), tell=print if count == 1 else lambda _: None)
