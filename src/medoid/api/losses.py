"""The messages about files that are out of reach or gone, and about giving them up."""

from typing import Literal

import msgspec


class Loss(msgspec.Struct, kw_only=True):
    """Those of one collection's files that no node has just shown, and that are in one state."""

    collection: str
    uid: str
    state: Literal["out-of-reach", "lost"]
    """Out of reach: a node that held them is silent. Lost: each such node is removed, or answers without."""
    files: int
    rows: int
    """At most this many of the sealed rows depend on them."""
    of_rows: int
    writes: int
    """Acknowledged writes among them that were not sealed yet."""
    written_rows: int
    """The IDs in those writes, as far as that is known."""
    jobs: list[str]
    """The jobs whose files are among them."""
    silent: list[str]
    """The nodes that may yet have a copy."""


class AcceptLoss(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    keep_outdated: bool = False
    """Also give up a write whose IDs are not known. The rows that it deleted or replaced are then back."""


class LostWrite(msgspec.Struct, frozen=True, kw_only=True):
    """An acknowledged write that was lost before it was sealed."""

    kind: Literal["insert", "delete", "part", "unknown"]
    """A part belongs to an unfinished import, which sends it again."""
    rows: int | None
    dropped: int | None
    """The older rows that it deleted or replaced, which are gone. None if its IDs are not known: then those
    rows are still there, as they were before it."""


class AcceptedLoss(msgspec.Struct, frozen=True, kw_only=True):
    """What went when a collection's lost files were given up."""

    collection: str
    uid: str
    files: int = 0
    rows: int = 0
    """By how many its rows fell because sealed files were lost."""
    doubtful: int = 0
    """Older rows that were dropped, since a lost file may have deleted or replaced them. Any that it had not
    deleted are among `rows`."""
    partitions: list[int] = []
    writes: list[LostWrite] = []
    snapshots: list[str] = []
    """The named ones that lacked rows, and are retired."""
    automatic_snapshots: int = 0
    imports: list[str] = []
    """Unfinished ones, which must be run again."""
    jobs: list[str] = []
    """They have lost their results, or files that repeating them needs."""
    purges: list[str] = []
    """They have lost their lists of IDs, and must be asked for again."""
    earlier: bool = False
    """Nothing was lost now, and this is what an earlier request gave up."""
