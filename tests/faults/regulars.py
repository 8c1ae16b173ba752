"""The workload with users who keep coming back to one collection while it changes.

They refresh their picks, ask for picks early, bring rows from outside, and update their verdicts.
"""

import dataclasses
import itertools
import random

import numpy as np
import pyarrow as pa

import medoid
from tests.faults import model
from tests.faults.rivals import Rivals
from tests.faults.user import outcome
from tests.support.copies import assert_covers

PLAIN = {"objective": "cosine", "routing": "region"}
_THRESHOLD = 0.95


class Regulars(Rivals):
    def __init__(self, recorder, access, folder, **options):
        super().__init__(recorder, access, folder, **options)
        self._daily = model.Shape(f"{self._prefix}-daily", "speech", 6_000, 40, 8, 40, vector_type="float16")
        self._seen[self._daily.name], self._jobs[self._daily.name] = {}, []
        self.shapes = [self._daily, dataclasses.replace(self._shape, traffic=5)]
        self._shape = self.shapes[1]

    def start(self):
        """Most of the usual users stay away, which keeps a run cheap."""
        for number, patience in enumerate([None, 0.3]):
            self._spawn(self._act, number, self.write, None, patience)
        for number in range(2):
            self._spawn(self._import, random.Random(f"{self.seed}/importer {number}"))
        for life in self._refresh, self._select, self._update:
            self._spawn(life, random.Random(f"{self.seed}/{life.__name__}"), self.user(self._daily))

    def _turns(self, rng, is_due):
        """Also after the end while one `is_due`, so that a slow machine meets every case."""
        for turn in itertools.count():
            if self._stop.wait(rng.expovariate(self.pace)) and not is_due(turn):
                return
            yield turn

    def _job(self, user, request):
        self.observe(user, reply := user.job(request, recompute=True, asks_early=True))
        return reply

    def _refresh(self, rng, user):
        """From the last result, by its job's ID and by its picks in turn. Now and then it begins anew."""
        request, earlier, warm = {}, {}, 0
        for turn in self._turns(rng, lambda turn: warm < 2 and turn < 30):  # noqa: B023
            if turn % 6 == 0:
                objective = {"objective": "rbf", "gamma": 0.1} if turn % 12 else {}
                request, earlier = PLAIN | objective | {"k": 150, "seed": rng.randrange(1000)}, {}
            if "ids" in (reply := self._job(user, request | earlier)):
                warm += "refresh" in reply["routes"]
                earlier = {"refresh": user.last_result.to_json()}
                earlier |= {"refresh_by": reply["job"]} if turn % 2 else {}
                # Without one of the first picks, which stand for piles, the refresh mostly runs cold.
                picks = user.shape.numbers(reply["ids"][0 if turn % 6 == 4 else 60 :]).tolist()
                doomed = [each for each in picks if each >= model.PERMANENT]
                user.delete(doomed[::30])
                user.insert(doomed[1::30])

    def _select(self, rng, user):
        for turn in self._turns(rng, lambda turn: turn < 7):
            outside = rng.choice([1, 30, 400]), rng.randrange(1, 1000)  # so many rows, of that version
            extras = [
                {"k": 8},
                {"k": 30},
                {"k": 8, "weight": "clicks"},
                {"k": 20, "given_from": outside},
                {"k": 20, "represent_from": (400, outside[1])},
                {"k": 20, "avoid_from": outside, "avoid_threshold": 0.9, "where": "source = 'web'"},
                {"k": 8, "given_from": outside, "objective": "rbf", "gamma": 0.1},
            ]
            self._job(user, PLAIN | {"seed": rng.randrange(1000)} | extras[turn % len(extras)])

    def _update(self, rng, user):
        verdicts = Verdicts(user, self._access, self._daily.name)
        for turn in self._turns(rng, lambda turn: turn < 2):
            verdicts.judge(saved=verdicts.names if turn else ())


class Verdicts:
    """The annotations of a dedup and of a match, which a user keeps up to date."""

    def __init__(self, user, access, prefix):
        self._user, self._access, self._against = user, access, user.shape.outside(200, 1)
        self.names = self.unique, self.near = f"{prefix}-unique", f"{prefix}-near"

    def judge(self, saved):
        """Update those that are `saved`, and save the others."""
        unique, near = self.names
        dedup = {"update": unique} if unique in saved else {"threshold": _THRESHOLD, "save_as": unique}
        match = {"update": near} if near in saved else {"above": 0.8, "save_as": near}
        user, rows = self._user, self._user.collection
        user.expect(
            "every row has a kept representative", True, lambda: self.is_covered(rows.submit_dedup(**dedup))
        )
        user.expect(
            "an updated match equals a whole one",
            True,
            lambda: self._is_whole(rows.submit_match(self._against, **match)),
        )

    def entries(self, name):
        saved = self._user.client.collection(name)
        return pa.concat_tables(saved.read_rows(saved.snapshot().name)).sort_by("$id")

    def is_covered(self, job):
        ids, vectors, entries = self._state(job, self.unique)
        others = ids.searchsorted(entries["representative"])
        assert ids.tolist() == entries["$id"].to_pylist()
        assert ids[others].tolist() == entries["representative"].to_pylist()
        columns = np.arange(len(ids)), entries["kept"], others, entries["similarity"]
        assert_covers(pa.table(list(columns), list("abcd")), vectors, _THRESHOLD)
        return True

    def _is_whole(self, job):
        ids, vectors, entries = self._state(job, self.near)
        whole = medoid.Points(vectors, ids, threads=1).match(self._against, above=0.8).to_arrow()
        return entries.select(["$id", "nearest", "similarity"]).columns == whole.sort_by("id").columns

    def _state(self, job, name):
        """The rows that it judged, and all the entries after it."""
        rows = self._access.rows(self._user.shape.name, outcome(job, None).snapshot).sort_by("$id")
        vectors = rows["$vector"].combine_chunks().flatten().to_numpy().reshape(len(rows), -1)
        return rows["$id"].to_numpy(), vectors, self.entries(name)
