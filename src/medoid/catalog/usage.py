"""What each team makes the cluster keep."""

from typing import Literal

import msgspec

from medoid.api.teams import TeamInfo
from medoid.catalog.tables import InBackup, Table

Kind = Literal["catalog", "rows", "jobs"]
"""Records in etcd; on the nodes, a team's collections; and there, the files of its jobs and snapshots."""
Held = dict[Kind, dict[str, int]]
"""Each team's bytes."""


class Ledger(msgspec.Struct, frozen=True, kw_only=True):
    """The steward's last count, in bytes. Those on the nodes include every copy."""

    revision: int = 0
    """It covers what was committed by then."""
    held: Held = {}
    free_disk: int | None = None
    """None while no node has said."""


TEAMS = Table("team-settings/", TeamInfo, InBackup.SAVED)
LEDGER = Table("ledger", Ledger, InBackup.REBUILT)
# process, under its lease: what it has let in since that count
ADMITTED = Table("admitted/", Held, InBackup.DROPPED)
# the same, but it outlives the process until the next count
LAST_ADMITTED = Table("last-admitted/", Held, InBackup.DROPPED)
# ticket/process: each team's bytes of receipts up to that ticket
TALLIES = Table("tallies/", dict[str, int], InBackup.DROPPED)
