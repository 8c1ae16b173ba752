"""Histories of a saved match, a saved dedup and a refreshed selection, under the same faults as the others.

An updated match equals a whole one but for edits. A read gives what it would after an update, or is refused.
A refresh keeps to the request that was typed.

    python -m tests.search.verdicts FIRST_SEED LAST_SEED
"""

import contextlib
import itertools
import random
import sys
import tempfile
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from medoid import BadRequest, Conflict
from tests.search.operators import Operator
from tests.search.users import patiently
from tests.simulator.world import World
from tests.support.annotating import entries
from tests.support.cluster import Cluster

_USERS = {"insert": 3, "delete": 2, "purge": 1, "score": 3, "unscore": 3, "touch_tests": 1, "edit": 3}
_USERS |= {"update_match": 3, "update_dedup": 3, "read": 4, "refresh": 1}
_OPERATORS = {"strike": 1, "wait": 2, "back_up": 0.7, "restore": 0.7}
_IDS, _GROUPS, _LEAKING = range(24), 6, 4
_VECTORS = np.eye(_GROUPS + 1, 8, dtype="f4")
_PASSING = "stars is null or stars > 1"


@dataclass
class Model:
    rows: dict = field(default_factory=dict)
    """Each one's group of copies, and a number that no other version has."""
    stars: dict = field(default_factory=dict)
    matched: dict = field(default_factory=dict)
    """The passing rows at the last update."""
    leaks: dict = field(default_factory=dict)
    """Each entry's note."""
    is_match_current: bool = True
    is_dedup_current: bool = True

    @property
    def passing(self):
        return {key: row for key, row in self.rows.items() if self.stars.get(key, 2) > 1}

    @property
    def updated_leaks(self):
        stand = {key for key, row in self.passing.items() if self.matched.get(key) == row}
        found = {key: None for key, (group, _) in self.passing.items() if group < _LEAKING}
        return dict.fromkeys(found.keys() - stand) | {key: self.leaks[key] for key in stand & {*self.leaks}}


class Curator:
    def __init__(self, cluster, draw):
        self._cluster, self._draw, self._numbers = cluster, draw, itertools.count()
        self._client, self.model, self.saved, self._has_purged = cluster.client(), Model(), {}, False
        self._rows = self._client.create_collection("rows", 8, partitions=draw.choice([1, 3]))
        self._rows.insert([100], _VECTORS[-1:])  # so that every job has a row
        self.model.rows[100] = _GROUPS, -1
        self._tests = self._client.create_collection("test-set", 8)
        self._tests.insert(range(_LEAKING), _VECTORS[:_LEAKING])
        self._quality = self._rows.annotate("quality")
        for _ in range(4):
            self.insert(), self.score()
        self._quality.snapshot("first")
        self._first_stars, filtered = dict(self.model.stars), {"with_": "quality", "where": _PASSING}
        self._rows.match("test-set", above=0.9, save_as="leaks", **filtered)
        self._rows.dedup(0.9, prefer="stars", save_as="unique", **filtered)
        self._picks = self._rows.select(3, with_="quality@first", where=_PASSING)
        self._matched()
        self.model.is_dedup_current = True

    def insert(self):
        new = {key: (self._draw.randrange(_GROUPS), next(self._numbers)) for key in self._some()}
        patiently(lambda: self._rows.insert(list(new), _VECTORS[[group for group, _ in new.values()]]))
        self._changed().rows.update(new)

    def delete(self):
        ids = self._some()
        patiently(lambda: self._rows.delete(ids))
        self._forget(ids, self._changed().rows)

    def purge(self):
        """A restore would purge its rows again, which the model does not follow."""
        if not self.saved:
            ids = self._some()
            patiently(lambda: self._rows.delete(ids, purge=True))
            self._forget(ids, self._changed().rows, self.model.stars, self.model.leaks)
            self._has_purged = True

    def score(self):
        new = {key: self._draw.choice([1, 2, 2, 3]) for key in self._some()}
        patiently(lambda: self._quality.insert(list(new), stars=list(new.values())))
        self._changed().stars.update(new)

    def unscore(self):
        ids = self._some()
        patiently(lambda: self._quality.delete(ids))
        self._forget(ids, self._changed().stars)

    def touch_tests(self):
        patiently(lambda: self._tests.insert([0], _VECTORS[:1]))

    def edit(self):
        if leaks := self.model.leaks:
            key, saved = self._draw.choice(sorted(leaks)), self._client.collection("leaks")
            if self._draw.random() < 0.5:
                patiently(lambda: saved.delete([key]))
                del leaks[key]
            else:
                leaks[key] = f"note {next(self._numbers)}"
                patiently(lambda: saved.insert([key], nearest=[0], note=[leaks[key]]))

    def update_match(self):
        self._update(self._rows.match, "leaks")
        self._matched()
        found = patiently(lambda: entries(self._cluster, "leaks"))
        assert {key: each.get("note") for key, each in found.items()} == self.model.leaks

    def update_dedup(self):
        self._update(self._rows.dedup, "unique")
        self.model.is_dedup_current = True
        self._check_dedup()

    def read(self):
        model = self.model
        clean = self._count("leaks", f"({_PASSING}) and nearest is null", model.is_match_current)
        assert clean in (None, len(model.passing) - len(model.updated_leaks))
        if (kept := self._count("unique", "kept", model.is_dedup_current)) is not None:
            assert kept == self._check_dedup()

    def refresh(self):
        if not self._has_purged:  # which retires the snapshot
            self._picks = patiently(lambda: self._rows.select(refresh=self._picks))
            allowed = {key for key in self.model.rows if self._first_stars.get(key, 2) > 1}
            assert self._picks.points == len(allowed) and allowed.issuperset(self._picks.ids)

    def restored(self, backup):
        self.model, self.saved = self.saved[backup], {}

    def _check_dedup(self):
        """Returns how many are kept."""
        found, passing = patiently(lambda: entries(self._cluster, "unique")), self.model.passing
        found = {key: each for key, each in found.items() if key in self.model.rows}
        assert found.keys() == passing.keys()
        for key, head in ((key, each["representative"]) for key, each in found.items()):
            assert head in found and found[head]["kept"] and passing[head][0] == passing[key][0], (key, head)
            assert self.model.stars.get(head, 0) >= self.model.stars.get(key, 0), (key, head)
        return sum(each["kept"] for each in found.values())

    def _count(self, name, where, is_current):
        try:
            return patiently(lambda: self._rows.select(1, with_=["quality", name], where=where)).points
        except Conflict as refusal:
            assert "has no verdict" in str(refusal) and not is_current, refusal
        except BadRequest as refusal:
            assert "matches no row" in str(refusal), refusal
            return 0

    def _update(self, run, name):
        with contextlib.suppress(Conflict):  # a copy whose answer was lost may have run beside it
            return patiently(lambda: run(update=name))
        patiently(lambda: run(update=name))

    def _matched(self):
        model = self.model
        model.leaks, model.matched, model.is_match_current = model.updated_leaks, model.passing, True

    def _changed(self):
        self.model.is_match_current = self.model.is_dedup_current = False
        return self.model

    def _some(self):
        return self._draw.sample(_IDS, self._draw.choice([1, 2, 6]))

    @staticmethod
    def _forget(ids, *mappings):
        for key, mapping in itertools.product(ids, mappings):
            mapping.pop(key, None)


def play(seed, folder, steps=30, tell=lambda _: None):
    """Raises if a promise is broken."""
    draw = random.Random(seed)
    with World(seed, 200 * steps) as world, Cluster(folder) as cluster:
        cluster.up(nodes=4, coordinators=2, job_ttl=30, snapshot_ttl=30)
        user = Curator(cluster, draw)
        operator = Operator(world, cluster, draw, [user])
        weights = _USERS | {name: usual * draw.choice([0, 1, 2]) for name, usual in _OPERATORS.items()}
        for name in draw.choices(list(weights), list(weights.values()), k=steps):
            tell(name)
            getattr(user if name in _USERS else operator, name)()
        operator.heal()
        cluster.wait_healthy(600)
        user.update_match(), user.update_dedup(), user.read()
        for line in cluster.log("node", "coordinator"):
            assert "Traceback" not in str(line), line


if __name__ == "__main__":
    for each in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        print("\nseed", each, flush=True)
        with tempfile.TemporaryDirectory() as temporary:
            play(each, Path(temporary), tell=lambda step: print(step, end=" ", flush=True))
