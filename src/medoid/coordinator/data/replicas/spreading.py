"""An order of the machines in which neighbours are unlikely to fail together."""

import re
from collections.abc import Mapping
from itertools import zip_longest

from xxhash import xxh3_64_intdigest

from medoid.protocol.copies import COPIES


def far_apart(racks: Mapping[str, str]) -> list[str]:
    """One from each third of the names in turn, since the machines of a rack tend to have adjacent names.

    Within a third the order is by hash, in case the racks take the names in turns instead.
    """
    names = sorted(racks, key=lambda machine: (racks[machine], as_people_count(machine)))
    thirds = (names[len(names) * at // COPIES : len(names) * (at + 1) // COPIES] for at in range(COPIES))
    shuffled = (sorted(third, key=lambda name: xxh3_64_intdigest(name.encode())) for third in thirds)
    return [name for turn in zip_longest(*shuffled) for name in turn if name is not None]


def as_people_count(name: str) -> tuple[str, str]:
    """So host9 comes before host10."""
    return re.sub(r"[0-9]+", lambda digits: digits[0].zfill(20), name), name
