"""A version's origin: the turn in which it was written, and the part if an import wrote it.

Imports are numbered as they start. An insert or a delete bears the number of the last one that had started,
and so wins over all of those. Within an import, a higher part wins. The origin 0 is before every turn.

Up to release 0.6.0 parts went straight into the collection, where three flags ranked them among other
imports'. They are only read now, for the batches of that release that wait to be sealed.
"""

from typing import TypeVar

import numpy as np

Origins = TypeVar("Origins", int, np.ndarray)

PART_BITS = 40
OF_FILES = 1 << 20  # above every import's number
EXCERPT = 1 << 21
REPEAT = 1 << 22  # beside one of the other two. Alone, it marked an import's deletes
_WRITE = OF_FILES | EXCERPT  # which no part had both of


def origin_of(turn: int, part: int) -> int:
    return turn << PART_BITS | part


def origin_of_write(turn: int) -> int:
    """Of an insert or a delete."""
    return origin_of(turn | _WRITE, 0) if turn else 0


def as_part(origins: Origins) -> Origins:
    """0 for those of inserts and deletes."""
    return origins * ((origins >> PART_BITS) & _WRITE != _WRITE)


def import_in(origins: Origins) -> Origins:
    return (origins >> PART_BITS) & (OF_FILES - 1)


def part_in(origins: Origins) -> Origins:
    return origins % (1 << PART_BITS)


def of_repeat(origins: np.ndarray) -> np.ndarray:
    return origins >> PART_BITS >= REPEAT | OF_FILES


def of_files(origins: np.ndarray) -> np.ndarray:
    return origins >> PART_BITS >= OF_FILES


def of_excerpt(origins: np.ndarray) -> np.ndarray:
    return (origins >> PART_BITS) & EXCERPT > 0


def series_of(origins: np.ndarray) -> np.ndarray:
    """The same for those that rank by their parts."""
    bits = origins >> PART_BITS
    return np.where(bits & (OF_FILES | EXCERPT), import_in(origins), bits)
