"""What each team has used."""

from typing import Annotated

import msgspec

MOST_DAYS = 92
DAYS = 30


class UsageQuery(msgspec.Struct, forbid_unknown_fields=True):
    since: Annotated[float, msgspec.Meta(ge=0, le=36_500)] = DAYS
    """Days ago. The whole of that day counts, in UTC."""


class TeamUsage(msgspec.Struct, kw_only=True):
    team: str
    jobs: int = 0
    """That have ended, in whatever way."""
    failed_jobs: int = 0
    cpu_seconds: float = 0.0
    """Of its tasks on the nodes."""
    wait_seconds: float = 0.0
    """For room at a coordinator, and in each stage the median task's for a core."""
    bytes_moved: int = 0
    """Between its tasks."""
    bytes_received: int = 0
    """In the bodies of its requests that succeeded."""
    bytes_stored: int = 0
    """Now, as its quotas count them: with every copy."""
