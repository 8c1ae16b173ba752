"""Whose rows a job, a transfer or a download may hold, also after what it read has been dropped."""

import math
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple, Self

from medoid.catalog.data import COLLECTIONS, DROPPED, Dropped, Relative
from medoid.catalog.etcd import Etcd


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

    def families(self) -> set[tuple[str, str | None]]:
        """The name and the owner of each collection whose purges reach it."""
        return {(self.name, self.owner), *((each.name, each.owner) for each in self.relatives.values())}

    def may_be_reached_by(self, name: str, owner: str) -> bool:
        return not self.families().isdisjoint([(name, owner), (name, None)])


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
            live = stored.record
            lives.append(Life(live.name, live.uid, live.owner, live.relatives, stored.created, math.inf))
        for drop in await DROPPED.scan(store):
            name, gone = drop.key.partition("/")[0], drop.record
            if isinstance(gone, Dropped):
                lives.append(Life(name, gone.uid, gone.owner, gone.relatives, gone.made, drop.created))
            else:
                lives.append(Life(name, "", None, {}, 0, drop.created))
        return cls(lives)

    def relative(self, name: str, uid: str | None = None) -> Relative | None:
        """The last collection with that name, and that uid if one is given."""
        lives = (each for each in reversed(self._by_name.get(name, ())) if not uid or each.uid in (uid, ""))
        return next((Relative(name, uid or each.uid, each.owner) for each in lives if each.owner), None)

    def at(self, name: str, revision: int) -> Life | None:
        """The collection that had the name then."""
        life = next((each for each in self._by_name.get(name, ()) if revision < each.dropped), None)
        return life if life and life.made <= revision else None
