"""A user who writes the same few IDs again and again, keeps a job on them, and purges them each time."""

import contextlib
import dataclasses
import time

import numpy as np

import medoid
from medoid.api.collections import Delete, Deleted
from medoid.api.purges import PurgeInfo
from tests.faults.model import PERMANENT
from tests.faults.user import JOB_LIMIT, until_done

PURGED = list(range(PERMANENT, PERMANENT + 12))
_SEARCH_LIMIT = 300  # seconds in which a whole cluster must finish its purges


class Eraser:
    """In the history a purge is a delete. What it must have removed besides is under `remains`."""

    def __init__(self, workload, shape):
        self._recorder, self._shape, self._user = workload.recorder, shape, workload.user(shape)
        # A write that was given up could rightly land after a purge, so none is.
        self._user.client._transport.patience = JOB_LIMIT
        self._workload, self._clean = workload, None
        self._purges, self._vectors = [], set()

    def prepare(self):
        self._recorder.note("collection", shape=dataclasses.asdict(self._shape))
        until_done(self._user.create)
        until_done(lambda: self._user.insert(list(range(PERMANENT)), loading=True))

    def live(self, rng):
        user = self._user
        for _ in range(rng.choice([1, 2])):
            written = self._shape.make(PURGED, until_done(lambda: user.insert(PURGED))["op"])
            self._vectors.update(map(bytes, _unique(self._shape, written)))
            holding = self._snapshot()
        _, result = user.answered(rng, holding)
        job, picked = result["job"], set(result["ids"]) & set(self._shape.ids(PURGED))
        with self._operation("keep", job=job):
            user.client.job(job).keep()
        self._purge(rng)
        with self._operation("purged", snapshot=holding, job=job) as reply:
            calls = {
                "snapshot": lambda: user.collection.describe(holding),
                "assignments": lambda: list(user.client.job(job).assignments()),
            }
            calls |= {"result": lambda: user.client.job(job).wait()} if picked else {}
            reply["remains"] = [name for name, call in calls.items() if _answers(call)]
        if not picked:
            expected = [result["ids"], result["gains"], False]
            user.expect(
                "a kept result with no purged pick stays, and is marked", expected, lambda: self._kept(job)
            )
        if self._clean:  # it never held them, so it must be as it was
            until_done(lambda: user.export(self._clean))
            user.delete_snapshot(self._clean)
        self._clean = self._snapshot()
        request, _ = user.answered(rng, self._clean)
        until_done(lambda: user.job(request, self._clean, recompute=True))

    def search(self, folders):
        """Wait for every purge to be done, then for any old disk to be cleaned, and record what is left."""
        deadline = time.monotonic() + _SEARCH_LIMIT
        with self._operation("purged", purges=len(self._purges)) as reply:
            while (remains := self._unfinished() or self._holders(folders)) and time.monotonic() < deadline:
                time.sleep(1)
            reply["remains"] = remains

    def check_restored(self):
        """Each life has ended in a purge, so whenever the backup was made, it has just the other rows."""
        user = self._workload.user(self._shape)

        def numbers():
            pieces = user.collection.read_rows(user.collection.snapshot().name)
            return sorted(
                self._shape.numbers([one for rows in pieces for one in rows["$id"].to_pylist()]).tolist()
            )

        user.expect("a restore lacks the purged rows, and no others", list(range(PERMANENT)), numbers)

    def purge_after_restore(self, away):
        """The restore has undone writes, so these are left out of the history. `search` is the check."""
        user, rows = self._user, self._shape.make(PURGED, 0)

        def matched():
            user.collection.insert(self._shape.ids(PURGED), rows.vectors, **rows.attributes())
            self._purges = [self._begin_purge()]
            return self._erased().matched

        self._vectors.update(map(bytes, _unique(self._shape, rows)))
        user.expect("a purge after a restore counts its rows", len(PURGED), matched)
        if away:
            user.expect("a purge waits for the nodes that have not joined", sorted(away), self._awaited)

    def _awaited(self):
        deadline = time.monotonic() + _SEARCH_LIMIT
        while (info := self._info(self._purges[-1])).state == "collecting" and time.monotonic() < deadline:
            time.sleep(1)
        return sorted(info.waits_for_nodes)

    def _kept(self, job):
        result = self._user.client.job(job).wait()
        return [result.ids, result.gains, result.repeatable]

    def _operation(self, kind, **fields):
        return self._recorder.operation(kind, collection=self._shape.name, **fields)

    def _snapshot(self):
        name = until_done(self._user.snapshot)["snapshot"]
        until_done(lambda: self._user.export(name))
        return name

    def _purge(self, rng):
        """The next life begins while the old files are still there."""
        with self._operation("delete", numbers=PURGED, purge=True):
            self._purges.append(self._begin_purge())
        info = self._erased(lambda: self._user.insert(rng.sample(range(PERMANENT), 5)))
        self._user.expect("a purge counts its rows", len(PURGED), lambda: info.matched)

    def _begin_purge(self):
        collection, message = self._user.collection, Delete(self._shape.ids(PURGED), purge=True)
        reply = collection._call("POST", "deletes", reply=Deleted, message=message, query=collection._once())
        return reply.purges[0].purge

    def _erased(self, meanwhile=lambda: None):
        deadline = time.monotonic() + JOB_LIMIT
        while (info := self._info(self._purges[-1])).state == "erasing" and time.monotonic() < deadline:
            meanwhile()
            time.sleep(0.5)
        return info

    def _info(self, purge):
        return self._user.collection._call("GET", "purges", purge, reply=PurgeInfo)

    def _unfinished(self):
        self._purges = [purge for purge in self._purges if self._info(purge).state != "done"]
        return [f"the unfinished purge {purge}" for purge in self._purges]

    def _holders(self, folders):
        found = []
        for path in (path for folder in folders for path in folder.glob("**/files/*")):
            with contextlib.suppress(FileNotFoundError):
                found += [str(path)] * holds_any(path.read_bytes(), self._vectors)
        return found


def holds_any(content, vectors):
    """A long run has hundreds of vectors and gigabytes of files, so their first words narrow the search."""
    words = {vector: int.from_bytes(vector[:4], "little") for vector in vectors}
    is_start = np.zeros(1 << 24, bool)
    is_start[[word >> 8 for word in words.values()]] = True
    everywhere = np.ndarray(max(len(content) - 3, 0), "<u4", content, strides=1)
    seen = set(everywhere[is_start[everywhere >> 8]].tolist())
    return any(vector in content for vector, word in words.items() if word in seen)


def _unique(shape, rows):
    """The vectors that no other row has. The rest are exact copies of a cluster's centre."""
    centres = set(map(bytes, shape.centres()))
    return [vector for vector in rows.vectors if bytes(vector) not in centres]


def _answers(call):
    try:
        call()
    except medoid.NotFound:
        return False
    return True
