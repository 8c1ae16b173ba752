"""A row's origin: the import and the part that wrote it, or 0. Within a *series*, a higher origin wins.

The imports of files are one series, so they take effect in the order in which they began. Any other import
is a series by itself.
"""

from typing import TypeVar

import numpy as np

Origins = TypeVar("Origins", int, np.ndarray)

PART_BITS = 40
_OF_FILES = 1 << 20  # above every import's number


def origin_of(import_number: int, part: int, is_of_files: bool = False) -> int:
    return (import_number | _OF_FILES * is_of_files) << PART_BITS | part


def import_in(origins: Origins) -> Origins:
    return (origins >> PART_BITS) & (_OF_FILES - 1)


def part_in(origins: Origins) -> Origins:
    return origins % (1 << PART_BITS)


def series_of(origins: np.ndarray) -> np.ndarray:
    return np.minimum(origins >> PART_BITS, _OF_FILES)
