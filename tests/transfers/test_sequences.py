"""Seeded sequences of ordinary operations, after which every way to import must have left the same rows."""

import itertools
import os
import random

import numpy as np
import pytest

import medoid
from tests.support.importing import READERS, column, left_unfinished
from tests.support.stores import write_points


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
    send, options = medoid.Collection.send_rows, folder.options | {"skip_known": seed > 1}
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
