"""A row's origin: the import and the part that wrote it, or 0. Within an import, a higher part wins.

Imports of files also take effect in the order in which they began. The exception is an *excerpt*: the copy of
a file that an earlier, unfinished import has too, and may yet correct in its other files. An excerpt's row
keeps no earlier import out, until it has been replaced or deleted by a write that is no import of files.
The earlier import *repeats* its parts when it is resumed, and those count only in place of such rows.
"""

from typing import TypeVar

import numpy as np

Origins = TypeVar("Origins", int, np.ndarray)

PART_BITS = 40
_OF_FILES = 1 << 20  # above every import's number
_EXCERPT = 1 << 21
_DELETES = 1 << 22
_REPEAT = _DELETES  # beside one of the other two


def origin_of(import_number: int, part: int, is_of_files: bool = False, is_excerpt: bool = False) -> int:
    return (import_number | (_EXCERPT if is_excerpt else _OF_FILES * is_of_files)) << PART_BITS | part


def origin_of_deletes(import_number: int) -> int:
    """Of the rows that an import of files has outdated."""
    return (import_number | _DELETES) << PART_BITS


def origin_of_repeat(origin: int) -> int:
    return origin | _REPEAT << PART_BITS


def of_deletes(origin: int) -> bool:
    return origin == origin_of_deletes(import_in(origin))


def of_repeat(origins: np.ndarray) -> np.ndarray:
    return origins >> PART_BITS >= _REPEAT | _OF_FILES


def of_files(origins: np.ndarray) -> np.ndarray:
    return origins >> PART_BITS >= _OF_FILES


def of_excerpt(origins: np.ndarray) -> np.ndarray:
    return (origins >> PART_BITS) & _EXCERPT > 0


def import_in(origins: Origins) -> Origins:
    return (origins >> PART_BITS) & (_OF_FILES - 1)


def part_in(origins: Origins) -> Origins:
    return origins % (1 << PART_BITS)


def series_of(origins: np.ndarray) -> np.ndarray:
    """The same for those that rank by their parts."""
    bits = origins >> PART_BITS
    return np.where(bits & (_OF_FILES | _EXCERPT), import_in(origins), bits)
