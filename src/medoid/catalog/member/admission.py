"""When a member that has been away may run on its own disk.

Raft assumes that a member remembers what it acknowledged. One that has forgotten can elect a member that
lags, and committed writes vanish. No member can tell by itself that its disk is an old copy, so it starts
only on evidence that whatever it may have forgotten is safe elsewhere:

- Both others commit a write without it. They then both hold everything, and they are a majority.
- Or another member is waiting too, with a log that is behind. Whatever those two committed together is then
  on this disk. The member furthest behind never gets this evidence, and waits for the first kind.

An old disk may also be wrong about who the other two are. So the second kind counts only when both have
answered, and neither knows a later roster. A newcomer gets no vote until both have its roster on their disks.

This holds as long as only one disk at a time is lost or old.
"""

from collections.abc import Mapping, Sequence
from typing import Literal

import msgspec

from medoid.catalog.member.disk import NOWHERE, Position
from medoid.catalog.member.roster import Roster
from medoid.net.addresses import Address
from medoid.net.wire import Rpc


class Stance(msgspec.Struct, frozen=True):
    """What a keeper tells the others."""

    name: str
    phase: Literal["blank", "founding", "waiting", "voting"]
    position: Position = NOWHERE
    roster: Roster | None = None
    """The one on its disk."""
    replaces: Address | None = None
    """An operator's word that it stands for a member whose disk is gone."""


STANCE = Rpc("stance", type(None), Stance)

Step = Literal["wait", "agree to found", "found", "start"]


def latest_roster(mine: Roster, heard: Mapping[Address, Stance]) -> Roster:
    return max([mine, *(each.roster for each in heard.values() if each.roster)], key=lambda each: each.epoch)


def step_among(address: Address, mine: Stance, roster: Roster, heard: Mapping[Address, Stance]) -> Step:
    """`next_step`, given the latest roster and the other keepers that answered, spares included."""
    seated = {each.replaces: each for each in heard.values()} | dict(heard)
    others = [seated.get(member) for member in roster.others(address)]
    if address not in roster.members or None in others:
        return "wait"
    return next_step(mine, others)


def may_found(roster: Roster, rest: Sequence[Stance | None]) -> bool:
    """Three empty disks are no new cluster if their seats have passed to others, so all must be heard."""
    return all(
        each
        and each.phase != "voting"
        and each.position == NOWHERE
        and (roster.epoch or (each.roster and set(each.roster.members) == set(roster.members)))
        for each in rest
    )


def next_step(mine: Stance, others: Sequence[Stance | None]) -> Step:
    """What to do while the others have no quorum. None stands for a keeper that did not answer."""
    phases = {other.phase if other else None for other in others}
    if mine.phase == "blank":
        return "agree to found" if phases <= {"blank", "founding"} else "wait"
    if mine.phase == "founding":
        # No one starts until all have agreed, or the slowest would take the others for a running cluster.
        return "found" if phases <= {"founding", "voting"} else "wait"
    ahead = any(
        other and other.phase in ("blank", "waiting") and _rank(other) < _rank(mine) for other in others
    )
    return "start" if ahead and mine.position != NOWHERE else "wait"


def _rank(stance: Stance) -> tuple[Position, str]:
    return stance.position, stance.name
