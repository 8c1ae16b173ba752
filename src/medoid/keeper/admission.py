"""When a member that has been away may run on its own disk.

Raft assumes that a member remembers what it acknowledged. One that has forgotten can elect a member that
lags, and committed writes vanish. No member can tell by itself that its disk is an old copy, so it starts
only on evidence that whatever it may have forgotten is safe elsewhere:

- Both others commit a write without it. They then both hold everything, and they are a majority.
- Or another member is waiting too, with a log that is behind. Whatever those two committed together is then
  on this disk. The member furthest behind never gets this evidence, and waits for the first kind.
- Or spares vouch for this disk and one other: see `deputies`.

An old disk may also be wrong about who the other two are. So the second kind counts only when both have
answered, and neither knows a later roster. A newcomer gets no vote until both have its roster on their disks.

A disk may even be of another catalog: a lost one, or another cluster's. Each founding has an ID of its own,
and a disk counts for nothing if those in the other two seats agree against it. But a keeper that the operator
has given to another catalog is no evidence for this one: it may have been given up, and restored there.

This holds as long as only one disk at a time is lost or old.
"""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from typing import Literal

import msgspec
from msgspec.structs import replace

from medoid.catalog.member.roster import Roster
from medoid.keeper.disk import NOWHERE, Position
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
    listed: tuple[Address, ...] = ()
    """Its `--members`. Release 0.3.0 does not say."""
    is_copy: bool = False
    """Its database may be the leader's, damage and all, so it is no witness until it has been vetted."""
    is_uncompared: bool = False
    """Nor have that copy's present records been compared with both others'. Release 0.5.0 does not say."""
    account: tuple[int, int] | None = None
    """Of its witness."""


STANCE = Rpc("stance", type(None), Stance)

Step = Literal["wait", "agree to found", "found", "start"]


def _held(stance: Stance | None) -> Roster | None:
    """The roster of the catalog that it holds. A spare holds none, whatever it remembers."""
    if stance and stance.roster and stance.roster.cluster:
        return stance.roster if stance.phase == "voting" or stance.position != NOWHERE else None
    return None


def latest_roster(stances: Mapping[Address, Stance], listed: Collection[Address]) -> Roster:
    """The latest that any keeper knows, unless it is plainly another cluster's. `listed` is `--members`."""
    holding = {member: roster.cluster for member, each in stances.items() if (roster := _held(each))}
    disks = Counter(holding.values())

    def is_refuted(roster: Roster) -> bool:
        against = [
            member
            for member in roster.members
            if holding.get(member, roster.cluster if member in listed else "") != roster.cluster
        ]
        return len(against) >= 2 and disks[roster.cluster] < 2 <= max(disks.values(), default=0)

    rosters = [each.roster for each in stances.values() if each.roster]
    return max(rosters, key=lambda each: (not is_refuted(each), each.epoch))


def founding_token(founders: Mapping[Address, Stance]) -> str:
    """What etcd makes the IDs of the cluster and its members from. All three must give it the same."""
    return founders[min(founders)].nonce if all(each.nonce for each in founders.values()) else ""


def seated(heard: Mapping[Address, Stance]) -> dict[Address, Stance]:
    """Those that answered, each also under the member that it replaces."""
    return {each.replaces: each for each in heard.values() if each.replaces} | dict(heard)


def _has_moved_on(stance: Stance, roster: Roster, fellows: Collection[Address]) -> bool:
    """Whether it is set up for other machines than those, and knows nothing of their catalog."""
    knows = stance.roster and stance.roster.cluster and roster.is_kin(stance.roster)
    return bool(stance.listed) and set(stance.listed).isdisjoint(fellows) and not knows


def step_among(address: Address, mine: Stance, roster: Roster, heard: Mapping[Address, Stance]) -> Step:
    """`next_step`, given the latest roster and the other keepers that answered, spares included."""
    others = [seated(heard).get(member) for member in roster.others(address)]
    if address not in roster.members or None in others:
        return "wait"
    seats = [mine, *filter(None, others)]
    for member, each in zip(roster.others(address), seats[1:], strict=True):
        if _has_moved_on(each, roster, roster.others(member)):
            return "wait"
    is_kin = [roster.is_kin(held) if (held := _held(each)) else None for each in seats]
    if is_kin.count(True) == 2 and False in is_kin:
        seats[is_kin.index(False)] = replace(seats[is_kin.index(False)], position=NOWHERE)
    return next_step(seats[0], seats[1:])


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
