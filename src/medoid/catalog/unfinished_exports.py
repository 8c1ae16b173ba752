"""The folders in which the nodes have begun an export, and have neither finished it nor deleted its files."""

import msgspec

from medoid.api.export import Contents
from medoid.api.landmarks import Landmarks
from medoid.catalog.data import Relative
from medoid.catalog.layout import digest_of
from medoid.catalog.tables import InBackup, Table
from medoid.catalog.transfers import Transfer


class Exported(msgspec.Struct, frozen=True):
    """A snapshot that it read."""

    uid: str
    digest: str
    kin: list[Relative]
    """The collections whose IDs it has."""


class UnfinishedExport(msgspec.Struct, frozen=True, kw_only=True):
    info: Transfer
    contents: Contents
    """Without its attributes."""
    read: list[Exported]
    landmarks: Landmarks | None = None
    """Of a folder, unless the export began during the upgrade from release 0.7.0."""
    purged_in: list[str] = []
    """The collections whose purges need its files deleted."""
    is_stuck: bool = False
    """The nodes have failed to do that, so the purges name the folder, and do not wait."""

    @property
    def key(self) -> str:
        return under(self.info.folder) + self.contents.tag

    @property
    def name(self) -> str:
        return f"{self.info.transfer} in {self.info.folder}"


UNFINISHED_EXPORTS = Table("unfinished-exports/", UnfinishedExport, InBackup.REBUILT)  # from the roll


def under(folder: str) -> str:
    return digest_of(folder) + "/"
