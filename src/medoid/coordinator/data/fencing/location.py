"""A catalog's folder in the recovery location.

It is named after the catalog, so clusters that share a location never meet, and nor do a lost catalog and the
empty one that is started in its place. Its mark tells it from an unmounted disk or a mistyped URL, in which
there would seem to be no purges.
"""

import hashlib
import secrets
import time
from typing import NamedTuple

import msgspec

from medoid.catalog.tables import InBackup, Table
from medoid.coordinator.context import Context
from medoid.errors import Unavailable
from medoid.storage.conditional import unconditional
from medoid.storage.location import Location

GENERATIONS = "generations"
_MARK = "mark"
_CLUSTERS = "clusters"
_SCRUB_EVERY = 30.0  # seconds at least: a bucket charges for each call
_SCRUBBED_A_SECOND = 100_000  # bytes of each file


class Chosen(msgspec.Struct, frozen=True):
    mark: str
    url: str
    """For messages, without credentials. Coordinators may reach one folder by different paths."""


CHOSEN = Table("recovery/", Chosen, InBackup.REBUILT)  # by the catalog's name, which a restore changes


class Misplaced(Unavailable):
    """This coordinator's location is not the cluster's."""

    def __init__(self, message: str, mark: str) -> None:
        super().__init__(message)
        self.mark = mark


class Folder(NamedTuple):
    files: Location
    mark: str
    """Random, and the same in a copy of the folder."""


async def own_folder(context: Context, catalog: str) -> Folder:
    """That of the running catalog, made on first use.

    It is checked on each call, so ask anew for each piece of work.
    """
    location, name = context.config.recovery, context.config.name
    if (chosen := await CHOSEN.get(context.etcd, catalog)) is None:
        await sign(context, location.under(catalog))
        await location.under(catalog).create(_MARK, secrets.token_hex(8).encode())
        if await location.under(catalog).create(_MARK, secrets.token_hex(8).encode()):
            raise Unavailable(f"the recovery location {location} will not do: {unconditional()}")
        if (made := await folder_of(context, catalog)) is None:
            raise Unavailable(f"the recovery location {location} does not keep what is written to it")
        choice = CHOSEN.put(catalog, Chosen(made.mark, str(location)))
        await context.etcd.txn([CHOSEN.absent(catalog)], [choice])
        return await own_folder(context, catalog)
    if (folder := await folder_of(context, catalog)) and folder.mark == chosen.record.mark:
        return folder
    raise Misplaced(
        f"The cluster's recovery location is {chosen.record.url}, or a copy of it, and {name} does not find "
        f"it in {location}",
        chosen.record.mark,
    )


async def folder_of(context: Context, catalog: str) -> Folder | None:
    """That of any catalog, such as a lost one. None if this coordinator's location has none for it."""
    files = context.config.recovery.under(catalog)
    mark = await files.read(_MARK)
    return None if mark is None else Folder(files.marked_by(_MARK), mark.decode(errors="replace"))


def is_due_for_scrub(read_at: float, size: int) -> bool:
    return time.monotonic() - read_at >= max(_SCRUB_EVERY, size / _SCRUBBED_A_SECOND)


async def sign(context: Context, files: Location) -> None:
    await files.write(_signature(context), b"")


async def is_of_this_cluster(context: Context, folder: Folder) -> bool:
    """Whether its catalog has run here. A disk may bring stray files from a cluster that is alive."""
    return await folder.files.read(_signature(context)) is not None


def _signature(context: Context) -> str:
    return f"{_CLUSTERS}/{hashlib.sha256(context.config.security.header.encode()).hexdigest()[:16]}"


async def parts_of(folder: Folder) -> set[str]:
    """Its own folders. They have no further ones."""
    return set(await folder.files.names()) - {_MARK}


async def empty(folder: Folder) -> None:
    """Once its catalog is abandoned. The generations stay, since they keep that catalog out."""
    for part in await parts_of(folder) - {_CLUSTERS, GENERATIONS}:
        await folder.files.delete_drafts(part)
        for name in await folder.files.names(part):
            await folder.files.delete(f"{part}/{name}")
