"""What purges have taken out of one collection of a backup.

A backup is a file off the cluster, and cannot be changed. So a purge writes the files that it names again,
and leaves a *mend* on the nodes. A restore, which has no catalog, finds that by its file's name.
"""

import msgspec

from medoid.catalog.data import File
from medoid.catalog.layout import digest_of
from medoid.catalog.purges import Aim

MENDS = "mends/"  # blobs, followed by backup/uid


class Mend(msgspec.Struct, frozen=True, kw_only=True):
    backup: str
    uid: str
    number: int = 0
    """Each takes in the one before, and is right by itself."""
    replaced: dict[str, File | None] = {}
    """By the backup's name for it, what stands for a layout, a segment or a kept job's file."""
    manifest: File | None = None
    """Of the new layout."""
    changes: dict[int, int] = {}
    """By how much each epoch changed the number of live rows that have been taken out."""
    checksum: int = 0
    """The total of their checksums, for those that were live in the backup."""
    bars: dict[str, File] = {}
    """By purge, the digests of the IDs that the backup's unfinished imports may not write."""
    barred_columns: dict[str, tuple[str, ...]] = {}
    """For those of the bars that keep the IDs out of an annotation's columns, these."""
    barred_if: dict[str, Aim] = {}
    """For those of the bars that hold only once `nearest` is linked, to what."""

    @property
    def least_format(self) -> int:
        return 8 if self.barred_if else 3

    def held(self, names: frozenset[str]) -> frozenset[str]:
        """The files that the backup needs now, from those that it names."""
        new = filter(None, [*self.replaced.values(), self.manifest, *self.bars.values()])
        return names.difference(self.replaced).union(file.name for file in new)

    def named(self, needed: frozenset[str]) -> frozenset[str]:
        """The other way round."""
        return (needed - self.held(frozenset())).union(self.replaced)

    def replacing(self, files: dict[str, File | None]) -> dict[str, File | None]:
        """`replaced`, once some of the files that the backup needs now are replaced too."""
        origins = {file.name: name for name, file in self.replaced.items() if file}
        return self.replaced | {origins.get(name, name): file for name, file in files.items()}

    def removed_at(self, epoch: float) -> int:
        return sum(change for when, change in self.changes.items() if when <= epoch)


def mend_name(backup: str, uid: str) -> str:
    return f"{MENDS}{backup}/{uid}"


def mend_kind(backup: str, uid: str) -> str:
    """The middle of its file's name."""
    return "mend" + digest_of(backup, uid)[:16]
