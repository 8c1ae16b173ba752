"""What the steward decides about machines: which hold copies together, and which are away."""

from typing import ClassVar

import msgspec

from medoid.catalog.tables import InBackup, Table

Triple = tuple[str, ...]
"""Three machines, or all of them if there are fewer."""


class Triples(msgspec.Struct, frozen=True):
    least_format: ClassVar[int] = 5

    triples: tuple[Triple, ...] = ()


class Absences(msgspec.Struct, frozen=True):
    since: dict[str, int] = {}
    """For each silent node, the cluster's clock when a survey first missed it."""
    gone: frozenset[str] = frozenset()
    """Those that are no longer waited for."""


# Written once a collection has homes. It is saved, or a restore would move every file.
TRIPLES = Table("triples", Triples, InBackup.SAVED)
ABSENCES = Table("absences", Absences, InBackup.REBUILT)
