"""A small cache of values that never change."""

from collections import OrderedDict
from collections.abc import Awaitable, Callable, Hashable
from typing import Generic, TypeVar

from medoid.net.loops import SingleFlight

T = TypeVar("T")


class Cache(Generic[T]):
    """Keeps the most recently used values, up to a total weight."""

    def __init__(self, capacity: int, weigh: Callable[[T], int]) -> None:
        self._room = capacity
        self._weigh = weigh
        self._values: OrderedDict[Hashable, T] = OrderedDict()
        self._flights: SingleFlight[T] = SingleFlight()

    async def get(self, key: Hashable, load: Callable[[], Awaitable[T]]) -> T:
        value = self._values[key] if key in self._values else await self._flights.run(key, load)
        self.put(key, value)
        return value

    def put(self, key: Hashable, value: T) -> None:
        if key not in self._values:
            self._values[key] = value
            self._room -= self._weigh(value)
        self._values.move_to_end(key)
        while self._room < 0 and len(self._values) > 1:
            self._room += self._weigh(self._values.popitem(last=False)[1])
