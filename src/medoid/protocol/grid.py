"""Many machines as rows and columns, so that each needs to call only the few in its own."""

import math
from collections.abc import Sequence
from typing import NamedTuple, TypeVar

T = TypeVar("T")
WIDE = 48
"""With fewer machines, all are in one row."""


class Grid(NamedTuple):
    """Its places fill one column after another."""

    size: int

    @property
    def height(self) -> int:
        return math.isqrt(self.size) if self.size >= WIDE else 1

    @property
    def width(self) -> int:
        """The columns that are full."""
        return self.size // self.height

    def row_of(self, place: int) -> range:
        return range(place % self.height, self.size, self.height)

    def column_of(self, place: int) -> range:
        return self.column(place // self.height)

    def column(self, number: int) -> range:
        return range(number * self.height, min((number + 1) * self.height, self.size))


def with_stand_ins(places: Sequence[T]) -> list[T]:
    """Each place that is empty goes to the next machine in its row, if there is one."""
    grid = Grid(len(places))

    def stand_in(place: int) -> T:
        row, own = grid.row_of(place), place // grid.height
        return next((places[other] for other in (*row[own:], *row[:own]) if places[other]), places[place])

    return [each or stand_in(place) for place, each in enumerate(places)]


def neighbours(places: Sequence[T]) -> dict[T, set[T]]:
    """The others in each machine's row and column, and in the columns for which it stands in."""
    grid, filled, found = Grid(len(places)), with_stand_ins(places), dict[T, set[T]]()
    for place, each in enumerate(filled):
        others = (filled[other] for other in (*grid.row_of(place), *grid.column_of(place)))
        if each:
            found.setdefault(each, set()).update(other for other in others if other and other != each)
    return found
