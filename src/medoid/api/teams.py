"""What an admin has set for a team."""

from typing import Annotated

import msgspec
from msgspec import UNSET, UnsetType

from medoid.api.operations import Team

LEAST_SHARE, MOST_SHARE = 0.01, 100


class SetTeam(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    """What is left out stays as it is."""

    team: Team
    share: Annotated[float, msgspec.Meta(ge=LEAST_SHARE, le=MOST_SHARE)] | UnsetType = UNSET
    disk: Annotated[int, msgspec.Meta(ge=1 << 20, le=1 << 62)] | UnsetType | None = UNSET


class TeamInfo(msgspec.Struct, frozen=True, kw_only=True):
    team: str
    share: float = 1.0
    """Teams whose jobs are about as large get a box's cores in proportion to this."""
    disk: int | None = None
    """The most bytes that it may keep on the nodes, with every copy."""
