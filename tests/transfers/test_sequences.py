"""Seeded sequences of ordinary operations. Every way to import or export must leave the same rows."""

import itertools
import os
import random
import shutil
from unittest import mock

import numpy as np
import pyarrow.parquet as pq
import pytest

import medoid
from tests.support.importing import READERS, column, left_unfinished
from tests.support.stores import write_points

pytestmark = pytest.mark.simulated


class Folder:
    """Files that come, change and are copied again. Most correct a few rows of others."""

    def __init__(self, path, rng, made_ids):
        self.path, self.rng, self.made_ids = path, rng, made_ids
        self.options = {"id_from_path": "p", "replace": True} if made_ids else {}
        self.files, self._versions, self._starts = {}, itertools.count(1), itertools.count(0, 100)
        for _ in range(2):
            self.add()

    def add(self):
        start, used = next(self._starts), sorted({one for ids, _ in self.files.values() for one in ids})
        stem = self.rng.choice([each for each in "abcdefghijklmnopqrstuvwxyz" if each not in self.files])
        self._write(stem, [*range(start, start + 80), *self.rng.sample(used, min(3, len(used)))])

    def rewrite(self):
        ids, _ = self.files[stem := self.rng.choice(sorted(self.files))]
        is_alone = not any(others for each, (others, _) in self.files.items() if each != stem)
        if self.made_ids:
            ids = list(range(start := next(self._starts), start + self.rng.choice([5 * is_alone, 5, 90])))
        self._write(stem, ids)

    def touch(self):
        self._date(self.rng.choice(sorted(self.files)))

    def change(self):
        for _ in range(self.rng.choice([1, 2])):
            self.rng.choice([self.add, self.rewrite, self.touch])()

    def due(self):
        return {
            f"p/{stem}/{row}" if self.made_ids else one: version
            for stem, (ids, version) in sorted(self.files.items())
            for row, one in enumerate(ids)
        }

    def _write(self, stem, ids):
        self.files[stem] = ids, (version := next(self._versions))
        write_points(self.path / f"{stem}.parquet", ids, seed=version, v=np.full(len(ids), version))
        self._date(stem)

    def _date(self, stem):
        os.utime(self.path / f"{stem}.parquet", (0, 10**9 + next(self._versions)))


@pytest.mark.parametrize("seed", range(4))
def test_passing_over_known_files_gives_what_a_full_import_does(client, name, shared, seed):
    folder = Folder(shared, rng := random.Random(seed), made_ids=seed == 3)

    def outcome(skip_known, read_by):
        try:
            client.import_files(
                f"{name}{skip_known}", shared, skip_known=skip_known, read_by=read_by, **folder.options
            )
        except medoid.BadRequest as refusal:
            return str(refusal)
        return column(client.collection(f"{name}{skip_known}"))

    for day in range(5):
        if is_spoiled := day == 1 + seed:
            stem, (ids, _) = max(folder.files.items(), key=lambda file: len(file[1][0]))
            write_points(stray := shared / f"zz/{stem}.parquet", ids, seed=999, v=[0] * len(ids))
        full, passing = map(outcome, (False, True), rng.sample(READERS, 2))
        assert passing == full
        assert isinstance(full, str) if is_spoiled else full == folder.due()
        if is_spoiled:
            stray.unlink()
        folder.change()


@pytest.mark.parametrize("seed", range(4))
def test_a_resumed_import_gives_what_an_unbroken_one_does(client, name, shared, seed, monkeypatch):
    folder = Folder(shared, rng := random.Random(seed), made_ids=seed % 2)
    send, options, due = medoid.Collection.send_rows, folder.options | {"skip_known": seed > 1}, {}
    collection = client.create_collection(name, 8, id_type="string" if folder.made_ids else "int64")

    def all_but_the_first_part(collection, rows, query, patience):
        if not query["part"]:
            raise medoid.Unavailable("stopped")
        return send(collection, rows, query, patience)

    for _ in range(3):
        folder.add()
        folder.change()
        with monkeypatch.context() as patch, pytest.raises((medoid.Unavailable, ZeroDivisionError)):
            patch.setattr(medoid.Collection, "send_rows", all_but_the_first_part)
            patch.setattr(medoid.Collection, "finish_import", lambda *_: 1 / 0)
            client.import_files(name, shared, read_by="client", **options)
        assert column(collection) == due
        due, later = folder.due(), []
        if rng.random() < 0.7:
            with left_unfinished():
                client.import_files(name, shared, read_by="client", **options)
            later = rng.sample(sorted(due), 4)
            collection.insert(later[:2], np.ones((2, 8), "f4"), v=[-1, -1], **{f"new{len(due)}": ["x", "y"]})
            collection.delete(later[2:])
        client.import_files(name, shared, read_by=rng.choice(READERS), **options)
        assert not collection.imports()
        changed = {
            one: -1 if one in later else version for one, version in due.items() if one not in later[2:]
        }
        assert column(collection) == changed
        if later:
            collection.insert(later, np.ones((4, 8), "f4"), v=[due[one] for one in later])


@pytest.mark.parametrize(("seed", "packing"), list(enumerate([None, None, "zip", "tar", "gztar"])))
def test_other_writes_stand_until_their_file_changes(client, name, shared, seed, packing):
    """Files are added, changed, removed and put back in any earlier version."""
    rng, folder = random.Random(seed), shared / "in"
    collection = client.create_collection(name, 8)
    there, imported, due = {}, {}, {}

    def save(file, version):
        path, there[file] = folder / f"{file}.parquet", version
        write_points(path, range(9 * file, 9 * file + 9), seed=9 * file + version, v=[version] * 9)
        os.utime(path, (0, 10**9 + version * (not packing)))  # an archive may have made-up times

    save(0, 1)
    for _ in range(5):
        for file in rng.sample(range(4), 2):
            if file in there and len(there) > 1 and rng.random() < 0.4:
                (folder / f"{file}.parquet").unlink()
                del there[file]
            else:
                save(file, rng.choice([1, 2]))
        path, read_by = folder, rng.choice(READERS)
        if packing:
            archive = shutil.make_archive(shared / "all", packing, folder)
            path, read_by = f"{packing[-3:]}://**/*.parquet::{archive}", "client"
        changed = {file: version for file, version in there.items() if imported.get(file) != version}
        imported |= changed
        due |= {9 * file + row: version for file, version in changed.items() for row in range(9)}
        done = client.import_files(name, path, skip_known=True, read_by=read_by)
        assert (column(collection), done.known_files) == (due, len(there) - len(changed))
        replaced, deleted = rng.sample(sorted(due), 2)
        collection.insert([replaced], np.ones((1, 8), "f4"), v=[-1])
        collection.delete([deleted])
        due[replaced] = -1
        del due[deleted]


@pytest.mark.parametrize("seed", range(3))
def test_stopped_imports_end_as_unbroken_ones_in_whatever_order_they_are_resumed(client, name, shared, seed):
    rng, due, send = random.Random(seed), {}, medoid.Collection.send_rows
    collection = client.create_collection(name, 8)

    def only_one_file(collection, rows, query, patience):
        if rows["$id"][0].as_py() // 10 == lucky:
            send(collection, rows, query, patience)

    for turn in range(3):
        for file in range(3):
            ids = rng.sample(range(10 * file, 10 * file + 10), 6)
            write_points(shared / f"{turn}/{file}.parquet", ids, seed=3 * turn + file, v=[turn] * 6)
            due |= dict.fromkeys(ids, turn)
        lucky = rng.randrange(3)
        with left_unfinished(), mock.patch.object(medoid.Collection, "send_rows", only_one_file):
            client.import_files(name, shared / str(turn), read_by="client")
    assert column(collection) == {}
    collection.delete(gone := rng.sample(sorted(due), 3))
    for turn in rng.sample(range(3), 3):
        client.import_files(name, shared / str(turn), read_by=rng.choice(READERS))
    assert not collection.imports()
    assert column(collection) == {one: turn for one, turn in due.items() if one not in gone}


@pytest.mark.parametrize("seed", range(3))
def test_a_resumed_export_gives_what_an_unbroken_one_does(client, name, shared, seed):
    rng, collection = random.Random(seed), client.create_collection(name, 8, partitions=7)

    def write(value):
        collection.insert(rng.sample(range(90), 40), np.full((40, 8), value, "f4"), v=[value] * 40)
        collection.delete(rng.sample(range(90), 9))

    def stop(state):
        if state.rows >= enough:
            raise KeyboardInterrupt

    def files(folder, write_by):
        client.export(name, folder, write_by=write_by, **options)
        return {path.name: pq.read_table(path).to_pylist() for path in folder.iterdir()}

    for day in range(1, 4):
        write(day)
        options, enough = rng.choice([{}, {"where": f"v >= {day}"}, {"columns": "v"}]), rng.randrange(1, 30)
        with pytest.raises(KeyboardInterrupt):
            client.export(name, shared / f"a{day}", write_by="client", progress=stop, **options)
        if rng.random() < 0.4:
            write(day + 10)
        resumed, unbroken = map(files, (shared / f"a{day}", shared / f"b{day}"), rng.sample(READERS, 2))
        assert resumed == unbroken
        rows = {one: v for one, v in column(collection).items() if "where" not in options or v >= day}
        assert {row["id"]: row["v"] for file in resumed.values() for row in file} == rows
