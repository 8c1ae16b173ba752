"""What a user asks for."""

from typing import Literal

import msgspec


class Request(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Everything, besides the snapshot and lists of IDs, that decides a result."""

    k: int = 0
    objective: Literal["cosine", "rbf", "coverage"] = "cosine"
    gamma: float | None = None
    threshold: float | None = None
    seed: int = 0
    where: str | None = None
    weight: str | None = None
    columns: tuple[str, ...] = ()
    routing: Literal["hash", "region"] | None = None
    merge_capacity: int | None = None
