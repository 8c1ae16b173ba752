"""The line in which a collection's writes wait for those that share their IDs."""

import asyncio
from collections.abc import Callable, Hashable, Iterator

import numpy as np

_FEW = 256  # IDs, up to which Python's sets are faster than numpy


class Place:
    """Of one write. It stays in the line while anything holds it."""

    def __init__(self, hashes: bytes, stage: str = "") -> None:
        """As in `Mark`. Without any hashes, the write may have every ID."""
        self._stage = stage
        self._sorted = np.frombuffer(hashes, np.uint64)
        self._few = frozenset(self._sorted.tolist()) if len(self._sorted) <= _FEW else None
        self.holders: set[Hashable] = set()
        self.ahead: set[Place] = set()
        """Those that it still waits for."""
        self.turn = 0
        """Once its turn has come, a revision later than its arrival and than all that it waited for."""
        self.is_called = asyncio.Event()
        self.is_slow = False
        """Its turn will be long, since its sender must upload it again."""
        self.has_left = asyncio.Event()

    def is_rival_of(self, other: "Place") -> bool:
        if self._stage and self._stage == other._stage:
            return False
        if self._few and other._few:
            return not self._few.isdisjoint(other._few)
        fewer, more = sorted((self._sorted, other._sorted), key=len)
        return not len(fewer) or bool((more.take(more.searchsorted(fewer), mode="clip") == fewer).any())


class WriteLine:
    def __init__(self, call: Callable[[set[Place]], object]) -> None:
        """`call` is given the places whose turn has come. Those that have waited together get it together."""
        self._call = call
        self.places: set[Place] = set()
        self._waiting: list[Place] = []

    def rivals(self, place: Place) -> Iterator[Place]:
        return (other for other in self.places if other is not place and place.is_rival_of(other))

    def hold(self, place: Place, holder: Hashable) -> None:
        """Those that join from now on wait for it."""
        place.holders.add(holder)
        self.places.add(place)

    def join(self, place: Place, holder: Hashable) -> None:
        place.ahead = set(self.rivals(place))
        self.hold(place, holder)
        if place.ahead:
            self._waiting.append(place)
        else:
            self._call({place})

    def release(self, place: Place, holder: Hashable) -> None:
        place.holders.discard(holder)
        if place.holders or place not in self.places:
            return
        self.places.remove(place)
        place.has_left.set()
        due = set[Place]()
        for each in self._waiting:
            each.ahead.discard(place)
            if each.ahead <= due:
                each.ahead.clear()
                due.add(each)
        if due:
            self._waiting = [each for each in self._waiting if each.ahead]
            self._call(due)
