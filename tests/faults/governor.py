"""The workload with a team whose rights are taken away, and whose purges meet imports and namesakes."""

import contextlib
import itertools
import shutil
import time

import pyarrow as pa
import pyarrow.parquet as pq

import medoid
from tests.faults import model
from tests.faults.user import JOB_LIMIT, ending_of
from tests.faults.workload import Workload

_TEAM = "governors"
_FILES, _ROWS = 8, 1500  # of each file


class Governed(Workload):
    """The nodes must have `folder` too."""

    def __init__(self, recorder, access, folder, **options):
        super().__init__(recorder, access, **options)
        self._folder = folder

    def start(self, writers=2, readers=1):
        super().start(writers, readers)
        self._access.admit(_TEAM, "write")
        for claim, story in STORIES.items():
            name = f"{self._prefix}-{story.__name__}"
            user = self.user(self.shapes[0], _TEAM, JOB_LIMIT)
            self._spawn(self._repeat, Governor(user, self._access, self._folder / name, claim), claim)


class Governor:
    """Lives one story again and again, each time on a new collection. A story yields its complaints."""

    def __init__(self, user, access, folder, claim):
        self._user, self._root, self._claim, self._lives = user, folder, claim, itertools.count()
        self.access, self.client, self.ids = access, user.client, user.shape.ids

    def live(self, rng):
        self.folder = self._root / str(life := next(self._lives))
        self.name = f"{self._root.name}-{life}"
        self._user.expect(self._claim, [], lambda: list(STORIES[self._claim](self, rng)))
        shutil.rmtree(self.folder, ignore_errors=True)

    def create(self):
        shape = self._user.shape
        return self.client.create_collection(
            self.name, shape.dim, vector_type=shape.vector_type, attributes=model.ATTRIBUTES
        )

    def table(self, numbers, version):
        return self._user.table(self._user.shape.make(list(numbers), version))

    def versions(self, collection, **options):
        """Of each row of a new snapshot, by its number."""
        tables = list(collection.read_rows(collection.snapshot(**options).name))
        rows = pa.concat_tables(tables).to_pydict() if tables else {"$id": [], "version": []}
        return dict(zip(self._user.shape.numbers(rows["$id"]).tolist(), rows["version"], strict=True))

    def begin_import(self, rng, client):
        """By the nodes, of rows of version 1. It returns when the transfer has come some way."""
        self.folder.mkdir(parents=True)
        for at in range(_FILES):
            pq.write_table(self.table(range(at * _ROWS, (at + 1) * _ROWS), 1), self.folder / f"{at}.parquet")
        self.access.allow(self.folder.as_uri(), _TEAM)
        transfer, wanted = (
            client.submit_import(self.name, self.folder, skip_known=True),
            rng.choice([0, 1, 1]),
        )
        while transfer.info.state == "running" and not (
            transfer.info.import_id and transfer.info.rows >= wanted
        ):
            transfer.poll(0.05)
        return self.client.transfer(transfer.id)

    def import_again(self):
        self.client.import_files(self.name, self.folder, skip_known=True)


def _differences(found, due):
    if wrong := sorted(
        number for number in found.keys() | due.keys() if found.get(number) != due.get(number)
    ):
        yield f"{len(wrong)} rows differ: {wrong[0]} has {found.get(wrong[0])}, and not {due.get(wrong[0])}"


def _all_or_nothing(found, transfer):
    """The rows were read before the transfer's state is."""
    is_whole = found and transfer.poll().state == "done"
    return _differences(found, dict.fromkeys(range(_FILES * _ROWS if is_whole else 0), 1))


def purging(own, rng):
    collection, due = own.create(), dict.fromkeys(range(_FILES * _ROWS), 1)
    transfer = own.begin_import(rng, own.client)
    if rng.random() < 0.6:
        transfer.cancel()
    yield from _all_or_nothing(own.versions(collection, partial=True), transfer)
    replaced, purged = rng.sample(list(due), 10), rng.sample(list(due), 10)
    collection.insert(own.table(replaced, 2))
    collection.delete(own.ids(purged), purge=True)
    due = {number: 1 + (number in replaced) for number in due if number not in purged}
    for _ in range(2):  # the first ends the import, and the second knows every file
        own.import_again()
        yield from _differences(own.versions(collection), due)


def revoking(own, rng):
    collection, lent = own.create(), own.access.issue(_TEAM, "write", patience=JOB_LIMIT)
    transfer = own.begin_import(rng, own.access.client_with(lent["token"], patience=JOB_LIMIT))
    own.access.revoke(lent["id"]) if rng.random() < 0.5 else own.access.disallow(own.folder.as_uri(), _TEAM)
    before = own.versions(collection, partial=True)
    with contextlib.suppress(medoid.Error):
        transfer.wait()
    if transfer.poll().state == "running":
        yield "the transfer goes on"
    yield from _all_or_nothing(before, transfer)
    yield from _differences(own.versions(collection, partial=True), before)
    own.access.allow(own.folder.as_uri(), _TEAM)
    own.import_again()
    yield from _differences(own.versions(collection), dict.fromkeys(range(_FILES * _ROWS), 1))


def renaming(own, rng):
    def with_a_job(version):
        (collection := own.create()).insert(own.table(range(_ROWS), version))
        job = collection.submit(5, columns=["version"], candidates_ids=own.ids(range(5)))
        return collection, job.id, job.wait().ids

    old, old_job, picks = with_a_job(1)
    old.drop()
    live, live_job, live_picks = with_a_job(2)
    time.sleep(rng.random())
    if ending_of(old.insert, own.table([0], 3)) != "NotFound":
        yield "the dropped collection takes a write"
    own.client.dropped_collection(own.name).delete(picks, purge=True)
    if ending_of(lambda: own.client.job(old_job).wait()) != "NotFound":
        yield "the dropped collection's result is still served"
    if own.client.job(live_job).wait().ids != live_picks:
        yield "the live collection's result has changed"
    yield from _differences(own.versions(live), dict.fromkeys(range(_ROWS), 2))


STORIES = {
    "an import undoes no later write or purge": purging,
    "a revoked token or location writes no more": revoking,
    "the purge of a dropped collection spares its namesake": renaming,
}
