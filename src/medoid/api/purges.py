"""The state of a purge."""

from typing import Literal

import msgspec

from medoid.api.operations import some_of

MOST_NAMED = 50
"""In each list of a PurgeInfo."""
LOST_CATALOG = "catalog "


class PurgeInfo(msgspec.Struct, frozen=True, kw_only=True):
    purge: str
    collection: str
    state: Literal["dry-run", "erasing", "collecting", "waiting", "done"]
    """Once past "erasing", no call returns the rows. Once "waiting", only what it waits for has them."""
    ids: int = 0
    """How many different IDs it was given."""
    matched: int | None = None
    """How many of them the collection, its kept results or its backups held. Null until it has looked."""
    unmatched_lists: list[int] = []
    """The places in `list_sizes` of the lists that have named no row so far, and repeat no purge."""
    snapshots: int = 0
    """How many it retires."""
    named: list[str] = []
    """Those of them that are not automatic."""
    results: int = 0
    """How many jobs lose theirs."""
    kept_erased: list[str] = []
    """Those of the jobs that were kept: each has picked one of the rows."""
    kept_unrepeatable: list[str] = []
    """Kept jobs that lose their snapshot, and whose results stay."""
    backups: list[str] = []
    """They held some of the rows, and restore the collection without them."""
    annotations: list[str] = []
    """They lose the entries that name the rows."""
    waits_for_annotations: list[str] = []
    """They cannot be searched or changed just now."""
    waits_for_jobs: list[str] = []
    """Their files cannot be searched just now."""
    waits_for_work: list[str] = []
    """Each "job ID" or "export ID" that may yet write the IDs. It searches again once they have ended."""
    waits_for_nodes: list[str] = []
    """They do not answer, cannot delete or were removed as dead. They erase their copies when they can."""
    waits_for_exports: list[str] = []
    """Each "TRANSFER in FOLDER": a stopped export whose files may hold the rows, and cannot be deleted."""
    waits_for_space: list[str] = []
    """These nodes hold a file with the rows that could not be rewritten, as a disk had no room."""
    waits_for_backups: list[str] = []
    """They keep files that may hold the rows, and cannot be searched. A lost catalog is "catalog NAME"."""
    waits_for_collections: list[str] = []
    """Their lists of files are out of reach, so no segment is known to be unneeded."""

    def explained(self) -> str:
        if self.state == "done" and self.matched == 0:
            return "no row had any of these IDs, so check how they are spelled"
        catalogs = [each for each in self.waits_for_backups if each.startswith(LOST_CATALOG)]
        waits = {
            "these nodes will erase their copies once they answer and can delete (wipe any that is gone for "
            "good, and run `medoid nodes remove NAME`)": self.waits_for_nodes,
            "the nodes cannot delete the files of these stopped exports (delete them, and have an admin run "
            "`medoid transfers cancel TRANSFER`)": self.waits_for_exports,
            "it waits for disk space, up to twice a file's size, to rewrite files of": self.waits_for_space,
            "these backups may hold the rows until `medoid catalog release`": [
                each for each in self.waits_for_backups if each not in catalogs
            ],
            "these may hold the rows until `medoid catalog abandon NAME`": catalogs,
            "no segment is deleted until these can be read or are dropped": self.waits_for_collections,
            "it waits for these annotations, their imports, their files in backups, or an upgrade's end": (
                self.waits_for_annotations
            ),
            "it waits until these jobs' files can be read, or the jobs are deleted": self.waits_for_jobs,
            "it waits until these have ended, since they may yet write the IDs": self.waits_for_work,
        }
        told = [] if self.state == "waiting" else [_PURGE_STATES[self.state]]
        return "; ".join(told + [f"{what}: {some_of(names)}" for what, names in waits.items() if names])


_PURGE_STATES = {
    "dry-run": "nothing was changed",
    "erasing": "rewriting the files that hold the rows",
    "collecting": "deleting the old files",
    "done": "the rows that matched are gone from every node",
}
