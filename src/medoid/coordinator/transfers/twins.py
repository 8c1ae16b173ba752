"""A command that is run again while its transfer goes on makes a second one. They stand for one import."""

import contextlib

import msgspec

from medoid.api.collections import ImportsSeen
from medoid.api.transfers import ImportFiles
from medoid.catalog.transfers import RUNNING, TRANSFERS, Transfer, transfer_blob
from medoid.coordinator.data.plane import Data
from medoid.errors import NotFound


class ImportRequest(msgspec.Struct, frozen=True, tag=True):
    asked: ImportFiles
    uid: str | None
    """Of the collection, if there was one."""
    by_admin: bool
    seen: ImportsSeen | None = None
    token: str = ""
    """Its digest."""


async def beside(data: Data, own: Transfer, only_earlier: bool = False) -> list[Transfer]:
    """The other running imports into its collection, oldest first."""
    store = data.context.etcd
    names = [each.key for each in sorted(await RUNNING.scan(store), key=lambda each: each.created)]
    if only_earlier:
        names = names[: names.index(own.transfer) if own.transfer in names else 0]
    found = await TRANSFERS.get_many(store, [name for name in names if name != own.transfer])
    return [
        each.record
        for each in found
        if (each.record.kind, each.record.collection) == ("import", own.collection)
    ]


async def with_same_request(data: Data, own: Transfer, others: list[Transfer]) -> list[Transfer]:
    others = [each for each in others if each.team == own.team]
    asked = await _asked(data, own) if others else None
    return [each for each in others if asked and await _asked(data, each) == asked]


async def _asked(data: Data, info: Transfer) -> ImportFiles | None:
    with contextlib.suppress(NotFound):  # it has ended
        request = await data.blobs.read(transfer_blob(info.transfer, "request"))
        return msgspec.json.decode(request, type=ImportRequest).asked
    return None
