"""When a member that has been away may run on its own disk.

Raft assumes that a member remembers what it acknowledged. One that has forgotten can elect a member that
lags, and committed writes vanish. No member can tell by itself that its disk is an old copy, so it starts
only on evidence that whatever it may have forgotten is safe elsewhere:

- Both others commit a write without it. They then both hold everything, and they are a majority.
- Or another member is waiting too, with a log that is behind. Whatever those two committed together is then
  on this disk. The member furthest behind never gets this evidence, and waits for the first kind.

This holds as long as only one disk at a time is lost or old.
"""

from collections.abc import Sequence
from typing import Literal

import msgspec

from medoid.catalog.member.disk import NOWHERE, Position
from medoid.net.wire import Rpc


class Stance(msgspec.Struct, frozen=True):
    """What a keeper tells the other two."""

    name: str
    phase: Literal["blank", "founding", "waiting", "voting"]
    position: Position = NOWHERE


STANCE = Rpc("stance", type(None), Stance)

Step = Literal["wait", "agree to found", "found", "start"]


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
