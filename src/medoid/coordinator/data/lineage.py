"""Whose rows a job, a transfer or a download may hold, also after what it read has been dropped."""

import math
from collections import defaultdict
from collections.abc import Iterable
from itertools import starmap
from typing import NamedTuple, Self

from medoid.catalog import purges
from medoid.catalog.data import COLLECTIONS, DROPPED, Dropped, Relative
from medoid.catalog.etcd import Etcd
from medoid.catalog.links import each_link
from medoid.catalog.purges import Purge


class Life(NamedTuple):
    """One collection, from the revision at which it was made to that of its drop."""

    name: str
    uid: str
    """Empty if release 0.5.0 dropped it."""
    owner: str | None
    """None if an earlier one did."""
    relatives: dict[str, Relative]
    made: int
    dropped: float

    def kin(self) -> set[tuple[str, str, str | None]]:
        """The name, uid and owner of each collection whose purges reach it."""
        return {(each.name, each.uid, each.owner) for _, each in each_link(self.relatives)} | {self[:3]}


class Aim(purges.Aim, frozen=True):
    def reaches(self, life: Life) -> bool:
        return any(starmap(self.takes, life.kin()))


class Lineage:
    def __init__(self, lives: Iterable[Life]) -> None:
        self._by_name = defaultdict[str, list[Life]](list)
        self.by_uid: dict[str, Life] = {}
        for life in sorted(lives, key=lambda life: life.dropped):
            self._by_name[life.name].append(life)
            self.by_uid[life.uid] = life

    @classmethod
    async def read(cls, store: Etcd) -> Self:
        lives = []
        for stored in await COLLECTIONS.scan(store):  # first, so that one which is being dropped is in either
            if (live := stored.record).stage_of:
                continue
            lives.append(Life(live.name, live.uid, live.owner, live.relatives, stored.created, math.inf))
        for drop in await DROPPED.scan(store):
            name, gone = drop.key.partition("/")[0], drop.record
            if isinstance(gone, Dropped):
                lives.append(Life(name, gone.uid, gone.owner, gone.relatives, gone.made, drop.created))
            else:
                lives.append(Life(name, "", None, {}, 0, drop.created))
        return cls(lives)

    def aim_of(self, purge: Purge, asked_at: float) -> Aim:
        """Its own collection and the earlier ones. One that outlived that revision is a later one."""
        name = purge.info.collection
        later = {each.uid for each in self._by_name.get(name, ()) if each.dropped >= asked_at}
        earlier = "", purge.uid, *purge.formers  # a restore may have brought one back
        return Aim(name, purge.owner, frozenset({purge.successor, *later}.difference(earlier)))

    def relative(self, name: str, uid: str | None = None) -> Relative | None:
        """The last collection with that name, and that uid if one is given. An empty one stands for any."""
        lives = (each for each in reversed(self._by_name.get(name, ())) if not uid or each.uid in (uid, ""))
        return next(
            (Relative(name, it.uid if uid is None else uid, it.owner) for it in lives if it.owner), None
        )

    def at(self, name: str, revision: int, or_by: float = 0) -> Life | None:
        """The collection that had the name then, or else the next, if that was made by the other revision."""
        life = next((each for each in self._by_name.get(name, ()) if revision < each.dropped), None)
        return life if life and life.made <= max(revision, or_by) else None
