"""The state of a purge."""

from typing import Literal

import msgspec

from medoid.api.operations import some_of

MOST_NAMED = 50
"""In each list of a PurgeInfo."""


class PurgeInfo(msgspec.Struct, frozen=True, kw_only=True):
    purge: str
    collection: str
    state: Literal["erasing", "collecting", "waiting", "done"]
    """Once past "erasing", nothing returns the rows. Once "waiting", only what it waits for has them."""
    snapshots: int = 0
    """How many it has retired."""
    named: list[str] = []
    """Those of them that were not automatic."""
    results: int = 0
    """How many jobs have lost theirs."""
    broken_backups: list[str] = []
    """They can no longer restore this collection."""
    waits_for_nodes: list[str] = []
    """They do not answer, and will erase their copies when they do."""
    waits_for_backups: list[str] = []
    """They keep files that may hold the rows, and it is not known whose the files are."""

    def explained(self) -> str:
        if self.state != "waiting":
            return _PURGE_STATES[self.state]
        waits = {
            "these nodes will erase their copies once they answer": self.waits_for_nodes,
            "these backups may hold the rows until `medoid catalog release`": self.waits_for_backups,
        }
        return "; ".join(f"{what}: {some_of(names)}" for what, names in waits.items() if names)


_PURGE_STATES = {
    "erasing": "rewriting the files that hold the rows",
    "collecting": "deleting the old files",
    "done": "the rows are gone from every node",
}
