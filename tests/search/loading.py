"""Histories of imports from real files, which stop, resume and replace each other, and of late requests.

    python -m tests.search.loading [--minutes 5] [--first SEED]

The model makes the same calls one at a time, in the order in which they started. A call that was refused,
or an import that is unfinished, counts for nothing.
"""

import argparse
import contextlib
import itertools
import os
import random
import secrets
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path
from unittest import mock

import numpy as np

import medoid
from medoid.api import headers
from tests.simulator.world import World
from tests.support.bare_http import answered
from tests.support.cluster import Cluster
from tests.support.importing import column
from tests.support.stores import write_points

_STEMS, _FOLDERS = "abc", ("march", "april")
_LEAST_ROWS = 3
_IDS = [f"p/{stem}/{row}" for stem in _STEMS for row in range(_LEAST_ROWS)]
"""Those that are also written by ID. Every file has them."""
_STEPS = {
    "write_file": 4,
    "load": 4,
    "stop": 5,
    "finish_slowly": 1,
    "abandon": 1,
    "insert": 2,
    "delete": 1,
    "hold_request": 3,
    "deliver": 3,
}


@dataclass(eq=False)
class _Change:
    rows: dict = field(default_factory=dict)
    """Versions by ID, or None for a delete."""
    files: dict = field(default_factory=dict)
    """Versions by name, if the files make the IDs."""
    folder: str = ""
    replace: bool = False
    counts: bool = False
    import_id: str = ""
    """While it is unfinished."""
    is_staged: bool = False


def _rows_in(version):
    return _LEAST_ROWS + version % 5


def _rows_after(changes):
    rows = {}
    for change in (each for each in changes if each.counts):
        rows = {key: version for key, version in rows.items() if key.split("/")[1] not in change.files}
        rows |= {f"p/{stem}/{row}": it for stem, it in change.files.items() for row in range(_rows_in(it))}
        rows |= change.rows
    return {key: version for key, version in rows.items() if version is not None}


def _would_replace(files, earlier):
    """Whether they take the IDs of another file, or of rows that no file has made."""
    made = {stem: version for each in earlier if each.counts for stem, version in each.files.items()}
    with_rows = {key.split("/")[1] for key in _rows_after(earlier)}
    return any(made[stem] != it if stem in made else stem in with_rows for stem, it in files.items())


def _differ(one, other):
    return any(one[stem] != other[stem] for stem in one.keys() & other.keys())


class _Loader:
    def __init__(self, cluster, name, folder, draw):
        self._cluster, self._folder, self._draw = cluster, folder, draw
        self._client = cluster.client()
        self._points = self._client.create_collection(name, 8, id_type="string", attributes={"v": "int64"})
        self._versions, self._changes, self._held = itertools.count(1), [], []
        self._had = {folder: {} for folder in _FOLDERS}
        """For each folder and name, the versions that it has had. It has the last."""
        for each in _FOLDERS:
            self.write_file(each)

    def write_file(self, folder=None):
        """Now and then an earlier version is put back."""
        folder, stem = folder or self._draw.choice(_FOLDERS), self._draw.choice(_STEMS)
        had = self._had[folder].setdefault(stem, [])
        had.append(
            version := self._draw.choice(had) if had and self._draw.random() < 0.3 else next(self._versions)
        )
        path, count = self._folder / folder / f"{stem}.parquet", _rows_in(version)
        write_points(path, range(count), seed=version, v=[version] * count)
        os.utime(path, (version, version))

    def load(self, stop_at=None):
        folder, replace = self._draw.choice(_FOLDERS), self._draw.random() < 0.3
        files = {stem: had[-1] for stem, had in self._had[folder].items()}
        same = [each for each in self._unfinished() if (each.folder, each.files) == (folder, files)]
        begun, begin_import = [], medoid.Collection.begin_import

        def noted(*arguments):
            if self._held and self._draw.random() < 0.5:
                self.deliver()
            begun.append(begin_import(*arguments))
            return begun[0]

        self._changes.append(run := _Change(files=files, folder=folder, replace=replace))
        with contextlib.ExitStack() as patches:
            patches.enter_context(mock.patch.object(medoid.Collection, "begin_import", noted))
            if stop_at:
                patches.enter_context(contextlib.suppress(KeyboardInterrupt))
                patches.enter_context(
                    mock.patch.object(medoid.Collection, stop_at, side_effect=KeyboardInterrupt)
                )
            try:
                options = {"id_from_path": "p", "replace": replace, "read_by": "client"}
                self._client.import_files(self._points.name, self._folder / folder, **options)
            except medoid.Conflict as refusal:
                assert not replace and self._may_refuse(run, same), f"refused for no reason: {refusal}"
                return
        if resumed := [each for each in same if each.import_id == begun[0].import_id]:
            (run,) = resumed
        elif same:
            assert self._is_overtaken(same[-1]), "a stopped import has lost its turn"
        self._refuse_replacing(run, replace)
        run.replace |= replace
        run.is_staged |= stop_at == "finish_import"
        run.counts, run.import_id = not stop_at, begun[0].import_id if stop_at else ""

    def stop(self):
        self.load(self._draw.choice(["note_files", "finish_import"]))

    def finish_slowly(self):
        """One that seemed to have stopped."""
        for run in self._one_of([each for each in self._unfinished() if each.is_staged]):
            try:
                self._points.finish_import(run.import_id)
            except medoid.Conflict as refusal:
                assert not run.replace and self._replaces(run), f"refused for no reason: {refusal}"
                return
            self._refuse_replacing(run, run.replace)
            run.counts, run.import_id = True, ""

    def abandon(self):
        for run in self._one_of(self._unfinished()):
            self._points.abandon_import(run.import_id)
            run.import_id = ""

    def insert(self):
        ids, version = self._some_ids(), next(self._versions)
        self._points.insert(ids, np.ones((len(ids), 8), "f4"), v=[version] * len(ids))
        self._changes.append(_Change(dict.fromkeys(ids, version), counts=True))

    def delete(self):
        self._points.delete(ids := self._some_ids(), find_snapshots=False)
        self._changes.append(_Change(dict.fromkeys(ids), counts=True))

    def hold_request(self):
        """Its sender gives it up."""
        ids, version = self._some_ids(), next(self._versions)
        path = self._draw.choice(["rows", "deletes", "transfers/import"])
        if path == "rows":
            message = {"rows": [{"id": one, "vector": [1] * 8, "v": version} for one in ids]}
        elif path == "deletes":
            message, version = {"ids": ids}, None
        else:
            write_points(file := self._folder / f"{version}.parquet", ids, v=[version] * len(ids))
            message = {"paths": [f"file://{file}"]}
        now = answered(self._cluster, "GET", "collections").headers[headers.NOW]
        self._changes.append(change := _Change(dict.fromkeys(ids, version)))
        self._held.append((change, path, message, {headers.REQUEST: f"{now}.{secrets.token_hex(8)}"}))

    def deliver(self):
        for held in self._one_of(self._held):
            self._held.remove(held)
            change, path, message, sent = held
            status = answered(
                self._cluster, "POST", f"collections/{self._points.name}/{path}", message, **sent
            ).status
            assert status in (200, 412)
            change.counts = status == 200
            while any(each.state == "running" for each in self._client.transfers()):
                time.sleep(0.2)

    def check(self):
        found, expected = column(self._points), _rows_after(self._changes)
        wrong = {key: (found.get(key), expected.get(key)) for key, _ in found.items() ^ expected.items()}
        assert not wrong, f"the collection has other versions than it must: {wrong}"
        assert [each.import_id for each in self._points.imports()] == [
            it.import_id for it in self._unfinished()
        ]

    def _replaces(self, run):
        return _would_replace(run.files, self._changes[: self._changes.index(run)])

    def _refuse_replacing(self, run, may_replace):
        """A file that a later import has brought again, or replaced, has no effect."""
        at = self._changes.index(run)
        later = {stem for each in self._changes[at + 1 :] if each.counts for stem in each.files}
        files = {stem: version for stem, version in run.files.items() if stem not in later}
        assert may_replace or not _would_replace(files, self._changes[:at]), "it replaces without --replace"

    def _is_overtaken(self, run):
        later = self._changes[self._changes.index(run) :]
        return any(_differ(run.files, each.files) for each in later if each.counts or each.import_id)

    def _may_refuse(self, run, same):
        """An unfinished import from elsewhere may yet be finished, so it is in the way too."""
        if any(each.folder != run.folder and _differ(run.files, each.files) for each in self._unfinished()):
            return True
        if same and not self._is_overtaken(same[-1]):
            return same[-1].replace or self._replaces(same[-1])
        return self._replaces(run) or any(each.replace for each in same)

    def _unfinished(self):
        return [each for each in self._changes if each.import_id]

    def _some_ids(self):
        return self._draw.sample(_IDS, self._draw.choice([1, 3]))

    def _one_of(self, choices):
        return self._draw.sample(choices, min(1, len(choices)))


def play(seed, folder, collections=4, steps=30, tell=lambda _: None):
    """Raises if a promise is broken."""
    draw = random.Random(seed)
    with World(seed, 100 * steps * collections), Cluster(folder / "cluster") as cluster:
        cluster.up(nodes=3, coordinators=2)
        (shared := folder / "shared").mkdir()
        cluster.client().allow_location(f"file://{shared}", team="admin")
        for name in (f"c{number}" for number in range(collections)):
            loader = _Loader(cluster, name, shared / name, draw)
            weights = [usual * draw.choice([0.1, 1, 1, 3]) for usual in _STEPS.values()]
            for step in draw.choices(list(_STEPS), weights, k=steps):
                tell(f"{name}: {step}")
                getattr(loader, step)()
                if step in ("load", "finish_slowly", "deliver"):
                    loader.check()
            loader.check()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--minutes", type=float, default=5)
    parser.add_argument("--first", type=int, default=int(time.time()), help="by default a new seed")
    options = parser.parse_args()
    deadline = time.monotonic() + 60 * options.minutes
    for seed in itertools.count(options.first):
        print(f"seed {seed}", flush=True)
        with tempfile.TemporaryDirectory() as folder:
            play(seed, Path(folder))
        if time.monotonic() > deadline:
            return


if __name__ == "__main__":
    main()
