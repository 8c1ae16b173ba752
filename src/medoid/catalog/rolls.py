"""The roll: what a restore must know of the time since its backup.

It names the kept backups' holds and mends, the unfinished purges and the nodes. It lies in the recovery
location. Up to release 0.6.0 a cluster could have none, and then kept it on the nodes.
"""

from collections.abc import Sequence
from typing import ClassVar

import msgspec

from medoid.api.operations import HeldBackup
from medoid.catalog.data import File, Relative
from medoid.catalog.purges import Moment, Purge
from medoid.catalog.reruns import RerunBar
from medoid.catalog.revocations import Rights
from medoid.catalog.tables import InBackup, Table
from medoid.catalog.unfinished_exports import UnfinishedExport
from medoid.protocol.nodes import NodeInfo

ROLL_KIND = "roll"
"""Of its file on the nodes."""
RIGHTS_KIND = "rights"
"""Of one with only the rights, which the nodes take while the location is out of reach."""


class Gap(msgspec.Struct, frozen=True):
    """The time from the roll that a restore followed to that restore, if there may have been a later roll."""

    after: Moment
    before: int
    """The clock as the restore set it."""


class Roll(msgspec.Struct, frozen=True, kw_only=True):
    """Of one moment, so it is true whether or not it was committed."""

    least_format: ClassVar[int] = 3

    catalog: str
    at: Moment
    blobs: dict[str, File] = {}
    """The holds, and the purges' lists of IDs."""
    mends: dict[str, str] | None = None
    """The name of the file of each, by its blob's. Release 0.3.0 did not say."""
    ledger: list[HeldBackup] = []
    """Up to release 0.4.0 it was left out."""
    watching: list[Purge] = []
    """The purges that need no list any more, and wait for old files to go."""
    erased_by: dict[str, int] = {}
    """A released backup from before its collection's mark has not been mended."""
    nodes: list[NodeInfo] = []
    departed: list[NodeInfo] | None = None
    """Release 0.7.0 did not say."""
    links: dict[str, list[Relative]] = {}
    """Those that were declared, by the annotation's uid."""
    rerun_bars: list[RerunBar] = []
    exports: list[UnfinishedExport] = []
    stand_ins: list[str] = []
    """The catalogs that this one has abandoned. Their files are its own, and some may be in use."""
    gaps: list[Gap] = []
    ask_again: list[str] = []
    purged_lists: list[str] = []
    """The keys of `PURGED_LISTS`, oldest first."""
    rights: Rights | None = None
    """Release 0.5.0 did not say."""
    may_be_away: int = 0
    """Release 0.6.0 with no location: so many of its machines cannot hide the next roll on the nodes."""
    moved_to: str = ""
    """In a roll on the nodes, the recovery location that has it and the later ones."""

    def under(self, prefix: str) -> dict[str, File]:
        return {key.removeprefix(prefix): file for key, file in self.blobs.items() if key.startswith(prefix)}


class Published(msgspec.Struct, frozen=True):
    """The latest roll in the recovery location."""

    least_format: ClassVar[int] = 5

    name: str
    digest: str
    """Of what it says, but for its moment."""
    revision: int


class Electorate(msgspec.Struct, frozen=True):
    """Those that the last roll names. A restore knows of no others, so no others can outvote it."""

    least_format: ClassVar[int] = 6

    machines: frozenset[str]
    disks: frozenset[str]
    has_location: bool
    """Only release 0.6.0 reads this."""

    @classmethod
    def of(cls, nodes: Sequence[NodeInfo]) -> "Electorate":
        return cls(frozenset(node.machine for node in nodes), frozenset(map(_disk, nodes)), True)

    def __contains__(self, node: NodeInfo) -> bool:
        return _disk(node) in self.disks


def _disk(node: NodeInfo) -> str:
    return node.disk[:12] or node.name  # thousands must fit one record


ELECTORATE = Table("electorate", Electorate, InBackup.REBUILT)
PUBLISHED = Table("published-roll", Published, InBackup.REBUILT)
GAPS = Table("restore-gaps", list[Gap], InBackup.REBUILT)
# By uid: it may have rows that were purged, until its next purge. Only release 0.4.0 wrote the second.
ASK_AGAIN = Table("purge-again/", bool, InBackup.REBUILT)
MISSED = Table("missed-purges/", bool, InBackup.DROPPED)


def is_roll(name: str) -> bool:
    return f"-{ROLL_KIND}-" in name
