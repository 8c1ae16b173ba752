"""When a member that has been away may run on its own disk.

Raft assumes that a member remembers what it acknowledged. One that has forgotten can elect a member that
lags, and committed writes vanish. No member can tell by itself that its disk is an old copy, so it starts
only on evidence that whatever it may have forgotten is safe elsewhere:

- Both others commit a write without it. They then both hold everything, and they are a majority.
- Or another member is waiting too, with a log that is behind. Whatever those two committed together is then
  on this disk. The member furthest behind never gets this evidence, and waits for the first kind.

An old disk may also be wrong about who the other two are. So the second kind counts only when both have
answered, and neither knows a later roster. A newcomer gets no vote until both have its roster on their disks.

A disk may even be of another catalog: a lost one, or another cluster's. Each founding has an ID of its own,
and a disk on which two others contradict it is of no use.

This holds as long as only one disk at a time is lost or old.
"""

import itertools
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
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
    nonce: str = ""
    """New for each founding that it may take part in. Release 0.3.0 gives none."""


STANCE = Rpc("stance", type(None), Stance)

Step = Literal["wait", "agree to found", "found", "start"]


def _backed(stances: Iterable[Stance]) -> list[Roster]:
    """The rosters of those that hold a catalog. A spare may remember any."""
    return [
        each.roster
        for each in stances
        if each.roster and each.roster.cluster and (each.phase == "voting" or each.position != NOWHERE)
    ]


def latest_roster(mine: Stance, heard: Mapping[Address, Stance]) -> Roster:
    """Of the cluster that most disks are from, if two are."""
    stances = [mine, *heard.values()]
    rosters = [each.roster for each in stances if each.roster]
    disks = Counter(each.cluster for each in _backed(stances))
    if (most := max(disks.values(), default=0)) >= 2:
        rosters = [each for each in rosters if disks[each.cluster] == most]
    return max(rosters, key=lambda each: each.epoch)


def is_outvoted(mine: Roster, heard: Mapping[Address, Stance]) -> bool:
    """Two disks agree on another catalog than this one's, and none agrees with it."""
    theirs = _backed(heard.values())
    return not any(map(mine.is_kin, theirs)) and any(
        one.is_kin(other) for one, other in itertools.combinations(theirs, 2)
    )


def founding_token(founders: Mapping[Address, Stance]) -> str:
    """What etcd makes the IDs of the cluster and its members from. All three must give it the same."""
    return founders[min(founders)].nonce if all(each.nonce for each in founders.values()) else ""


def seated(heard: Mapping[Address, Stance]) -> dict[Address, Stance]:
    """Those that answered, each also under the member that it replaces."""
    return {each.replaces: each for each in heard.values() if each.replaces} | dict(heard)


def step_among(address: Address, mine: Stance, roster: Roster, heard: Mapping[Address, Stance]) -> Step:
    """`next_step`, given the latest roster and the other keepers that answered, spares included."""
    others = [seated(heard).get(member) for member in roster.others(address)]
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
