"""The workload with a collection into which imports overlap, stop and resume, while others write and read."""

import itertools
import random
import shutil
import time

import pyarrow.parquet as pq

from tests.faults import model
from tests.faults.draws import draw_numbers
from tests.faults.user import JOB_LIMIT, User
from tests.faults.workload import Workload

_TEAM = "importers"
_IMPORTERS = 4
_READERS = "client", "nodes"
_WAYS = "resumed", "attended", "abandoned", "resumed"  # in turn, so that even a slow run meets each


class Rivals(Workload):
    """The nodes must have `folder` too."""

    def __init__(self, recorder, access, folder, **options):
        super().__init__(recorder, access, **options)
        self._folder, self._imports = folder, itertools.count()
        self._shape = model.Shape(f"{self._prefix}-contested", _TEAM, 3_000, 64, 1, traffic=40, split_at=800)
        self.shapes.append(self._shape)
        self._seen[self._shape.name], self._jobs[self._shape.name] = {}, []

    def user(self, shape, team=None, patience=None, kind=None):
        return super().user(shape, team, patience, kind or (Importer if shape is self._shape else None))

    def prepare(self):
        super().prepare()
        self._folder.mkdir(exist_ok=True)
        self._access.allow(self._folder.as_uri(), _TEAM)

    def start(self, writers=2, readers=1):
        super().start(writers, readers)
        for number in range(_IMPORTERS):
            self._spawn(self._import, random.Random(f"{self.seed}/importer {number}"))

    def _import(self, rng):
        # An import that was given up and run again could rightly take effect twice, so none is.
        user = self.user(self._shape, patience=JOB_LIMIT)
        while not self._stop.wait(rng.expovariate(self.pace)):
            user.import_once(rng, self._folder, next(self._imports))
            self.observe(user, user.snapshot())


class _Stop(Exception):
    pass


class Importer(User):
    def snapshot(self, name=None, partial=True, **labels):
        return super().snapshot(name, partial, **labels)

    def import_once(self, rng, under, number):
        """It runs through, or it stops for a while and is then resumed or abandoned."""
        way, files = _WAYS[number % len(_WAYS)], self._draw_files(rng)
        (folder := under / str(number)).mkdir()
        with self.importing(files) as writes:
            for place, (numbers, write) in enumerate(zip(files, writes, strict=True)):
                pq.write_table(self.table(self.shape.make(numbers, write["op"])), folder / f"{place}.parquet")
            facts = {}
            with self._operation("import", way=way) as reply:
                self._run(rng, way, folder, facts)
            for write in writes:
                write |= facts | {key: reply[key] for key in ("error", "message") if key in reply}
        shutil.rmtree(folder)

    def _draw_files(self, rng):
        """They share no row."""
        many = rng.sample(range(2 * self.shape.rows), rng.choice([10, 300, 4500]))
        left = {*many, *draw_numbers(rng, self.shape), *draw_numbers(rng, self.shape)}
        return [sorted(left)[start::3] for start in range(3)]

    def _run(self, rng, way, folder, facts):
        def note(state):
            if state.rows:
                facts.setdefault("begun", self.recorder.now())

        if way != "attended":
            if not (import_id := self._begin(rng.choice(_READERS), folder)):
                return
            facts["begun"] = self.recorder.now()
            time.sleep(rng.expovariate(1 / 5))
            if way == "abandoned":
                facts["kind"] = "cancelled"  # so nobody has written its rows
                self.collection.abandon_import(import_id)
                return
            facts["resumed"] = self.recorder.now()
        self.client.import_files(self.shape.collection, folder, read_by=rng.choice(_READERS), progress=note)

    def _begin(self, read_by, folder):
        """The ID of the import, which has stopped. None if it ended before it could be stopped."""

        def stop(_):
            raise _Stop

        if read_by == "nodes":
            transfer = self.client.submit_import(self.shape.collection, folder)
            while transfer.info.state == "running" and not transfer.info.rows:
                transfer.poll(0.05)
            if transfer.cancel().state == "cancelled":
                return transfer.info.import_id
            transfer.wait()
            return None
        try:
            self.client.import_files(self.shape.collection, folder, read_by="client", progress=stop)
        except _Stop:
            (own,) = (each for each in self.collection.imports() if each.source.startswith(f"{folder} "))
            return own.import_id
        raise AssertionError("the import was not stopped")
