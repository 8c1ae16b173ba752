"""A row's origin: the import and the part that wrote it, or 0. Within a *series*, a higher origin wins.

The imports of files are one series, so they take effect in the order in which they began. Any other import
is a series by itself. So is an *excerpt*, which has just some of the files of an earlier, unfinished import,
and must not outrank the corrections in the others. It still loses to the imports of files that began later.
"""

from typing import TypeVar

import numpy as np

Origins = TypeVar("Origins", int, np.ndarray)

PART_BITS = 40
_OF_FILES = 1 << 20  # above every import's number
_EXCERPT = 1 << 21
_DELETES = 1 << 22


def origin_of(import_number: int, part: int, is_of_files: bool = False, is_excerpt: bool = False) -> int:
    return (import_number | (_EXCERPT if is_excerpt else _OF_FILES * is_of_files)) << PART_BITS | part


def origin_of_deletes(import_number: int) -> int:
    """Of the rows that an import of files has outdated. They rank as an excerpt does."""
    return (import_number | _DELETES) << PART_BITS


def of_deletes(origin: int) -> bool:
    return origin >> PART_BITS >= _DELETES


def import_in(origins: Origins) -> Origins:
    return (origins >> PART_BITS) & (_OF_FILES - 1)


def part_in(origins: Origins) -> Origins:
    return origins % (1 << PART_BITS)


def series_of(origins: np.ndarray) -> np.ndarray:
    return np.where(turn_in(origins), _OF_FILES, import_in(origins))


def turn_in(origins: np.ndarray) -> np.ndarray:
    """The import's number if it outranks the earlier imports of files, or else 0."""
    return np.where((origins >> PART_BITS) & _OF_FILES, import_in(origins), 0)


def yields(origins: np.ndarray) -> np.ndarray:
    """Whether it loses to the later imports of files, though it is not of their series."""
    return (origins >> PART_BITS) >= _EXCERPT
