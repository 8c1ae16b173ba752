"""Imports: writes in numbered parts, which can be resumed, and which hold off snapshots until they end."""

import math
import secrets
import time
from collections import defaultdict

import msgspec
from xxhash import xxh3_64_hexdigest

from medoid.api.collections import EVERY_FILE, BeginImport, ImportInfo, MadeIds
from medoid.catalog.data import (
    COLLECTIONS,
    FINISHED_IMPORTS,
    ID_CLAIMS,
    IMPORT_ENDS,
    IMPORTS,
    PARTS,
    Collection,
    Import,
    Receipt,
)
from medoid.catalog.etcd import Op
from medoid.catalog.tables import Stored
from medoid.coordinator.context import Context
from medoid.coordinator.data.quota import RECORD_BYTES, Quota
from medoid.coordinator.data.sealer import Sealer
from medoid.coordinator.upgrade import RELEASE_0_4, not_upgraded
from medoid.errors import Conflict, NotFound, TooLarge

MAX_UNFINISHED = 100
MAX_IMPORTS = 999_999
NAMED = "request:"
"""How the receipt of a part starts, if a request ID names its rows."""


def import_id_of(collection: Collection, record: Import) -> str:
    return f"{collection.uid[:6]}{record.tag}-{record.number}"


def import_number(collection: Collection, import_id: str) -> int:
    prefix, _, number = import_id.partition("-")
    if not prefix.startswith(collection.uid[:6]) or not number.isdecimal() or len(number) > 6:
        raise no_such_import(collection, import_id)
    return int(number)


def no_such_import(collection: Collection, import_id: str) -> NotFound:
    return NotFound(f"{collection.name!r} has no unfinished import {import_id[:64]!r}")


def other_rows(import_id: str, part: int | None) -> Conflict:
    return Conflict(
        f"part {part} of import {import_id} was written with other rows, by another importer whose input has "
        "the same fingerprint; give this one its own, as `touch` on its files does"
    )


class Imports:
    def __init__(self, context: Context, sealer: Sealer, quota: Quota) -> None:
        self._context = context
        self._quota = quota
        self._etcd = context.etcd
        self._window = context.config.request_ttl
        self._sealer = sealer

    async def begin(self, collection: Collection, request: BeginImport) -> ImportInfo:
        while True:
            stored = await COLLECTIONS.get(self._etcd, collection.name)
            if stored is None or stored.record.uid != collection.uid:
                raise NotFound(f"collection {collection.name!r} has been dropped")
            unfinished = await IMPORTS.scan(self._etcd, collection.uid + "/")
            known = next(
                (each for each in unfinished if each.record.fingerprint == request.fingerprint), None
            )
            number, claim, files, are_taken = stored.record.imports + 1, None, dict[str, str](), False
            if made := request.made_ids:
                under = f"{collection.uid}/{_digest(made.prefix)}/"
                others = [each.record for each in unfinished]
                files, are_taken = await self._unclaimed(under, made, request.source, others)
                claim = f"{under}{number:06}" if files else None
            # If another file has taken its IDs since, its parts are overwritten, and it must start over.
            if known and not are_taken:
                parts = await PARTS.scan(self._etcd, known.key + "/")
                return _progress(collection, known.record, parts, with_names=True)
            if len(unfinished) >= MAX_UNFINISHED and not known:
                raise TooLarge(f"{collection.name!r} has {MAX_UNFINISHED} unfinished imports: abandon some")
            if number > MAX_IMPORTS:
                raise TooLarge(f"{collection.name!r} has had {MAX_IMPORTS:,} imports: copy it to a new one")
            await self._quota.reserve(
                collection.owner, catalog=RECORD_BYTES + len(msgspec.json.encode(files))
            )
            new = Import(
                number=number,
                fingerprint=request.fingerprint,
                source=request.source,
                started=time.time(),
                claim=claim,
                tag="" if await not_upgraded(self._context, RELEASE_0_4) else secrets.token_hex(3),
            )
            ops = [
                *(_ending(collection, known.key) if known else []),
                *([ID_CLAIMS.put(claim, files)] if claim else []),
                COLLECTIONS.put(collection.name, msgspec.structs.replace(stored.record, imports=number)),
                IMPORTS.put(_key(collection, import_id_of(collection, new)), new),
            ]
            if (await self._etcd.txn([COLLECTIONS.unchanged(stored)], ops)).succeeded:
                return _info(collection, new)

    async def _unclaimed(
        self, under: str, made: MadeIds, source: str, unfinished: list[Import]
    ) -> tuple[dict[str, str], bool]:
        """The files to record for a new import, and whether other files hold any of their IDs.

        Beginnings rewrite the collection, so none is missed.
        """
        sources = {each.claim: each.source for each in unfinished}
        held: dict[str, tuple[str, str]] = {}
        for stored in await ID_CLAIMS.scan(self._etcd, under):
            held = {} if _digest(EVERY_FILE) in stored.record else held
            held |= {name: (content, stored.key) for name, content in stored.record.items()}
        files, are_taken = {}, False
        for name, content in made.files.items():
            own = held.get(_digest(name))
            rival = own or held.get(_digest(EVERY_FILE))
            rivals = list(held.values()) if name == EVERY_FILE else [rival] if rival else []
            are_taken |= any(old != content for old, _ in rivals)
            # An unfinished import of the same path on the same machine is of the files before their mending.
            if not made.replace and any(old != content and sources.get(by) != source for old, by in rivals):
                raise Conflict(
                    f"an earlier import made the IDs {made.prefix[:200]}/{name[:200] or '*'}/* from a file "
                    "with other content, and these rows would replace its rows. Give --id-from-path another "
                    "prefix, or add --replace if that is meant"
                )
            if (
                not own or own[0] != content or own[1] in sources
            ):  # an unfinished import may give its claim up
                files[_digest(name)] = content
        return files, are_taken

    async def unfinished(self, collection: Collection) -> list[ImportInfo]:
        """Oldest first."""
        found = sorted(
            await IMPORTS.scan(self._etcd, collection.uid + "/"), key=lambda each: each.record.number
        )
        parts = defaultdict(list)
        for part in await PARTS.scan(self._etcd, collection.uid + "/") if found else ():
            parts[part.key.rpartition("/")[0]].append(part)
        return [_progress(collection, stored.record, parts[stored.key]) for stored in found]

    async def finish(self, collection: Collection, import_id: str) -> ImportInfo:
        """Seal the import's rows, count those that replaced others, and let snapshots be taken again."""
        key = _key(collection, import_id)
        while stored := await IMPORTS.get(self._etcd, key):
            parts = await PARTS.scan(self._etcd, key + "/")
            head = (await self._sealer.seal(collection)).record
            done = msgspec.structs.replace(
                stored.record,
                rows=sum(part.record.rows for part in parts),
                replaced=head.replaced.get(stored.record.number, 0)
                + sum(part.record.repeated for part in parts),
            )
            lease = int((await self._etcd.call("lease/grant", {"TTL": math.ceil(self._window)}))["ID"])
            self._quota.tally(collection.owner, RECORD_BYTES + stored.size)
            last = max((part.revision for part in parts), default=0)
            await self._etcd.txn(
                [IMPORTS.unchanged(stored), PARTS.none_under(key + "/", written_after=last)],
                [*_ending(collection, key), FINISHED_IMPORTS.put(key, done, lease)],
            )
        if finished := await FINISHED_IMPORTS.get(self._etcd, key):
            return _info(collection, finished.record)
        raise no_such_import(collection, import_id)

    async def abandon(self, collection: Collection, import_id: str) -> None:
        """Accept no more parts. Those that are committed stay."""
        number = import_number(collection, import_id)
        if not 0 < number <= collection.imports:
            raise no_such_import(collection, import_id)
        key = _key(collection, import_id)
        if (stored := await IMPORTS.get(self._etcd, key)) and (claim := stored.record.claim):
            unwritten = [IMPORTS.exists(key), PARTS.none_under(key + "/")]
            await self._etcd.txn(unwritten, [*_ending(collection, key), ID_CLAIMS.delete(claim)])
        await self._etcd.txn([IMPORTS.exists(key)], _ending(collection, key))


def _progress(
    collection: Collection, record: Import, stored: list[Stored[Receipt]], with_names: bool = False
) -> ImportInfo:
    parts = {int(part.key.rpartition("/")[2]): part.record for part in stored}
    named = [number for number, part in parts.items() if with_names and part.body.startswith(NAMED)]
    return msgspec.structs.replace(
        _info(collection, record),
        rows=sum(part.rows for part in parts.values()),
        parts=sorted(parts),
        request_ids={number: parts[number].body.removeprefix(NAMED) for number in named},
    )


def _digest(name: str) -> str:
    """A file's name is part of its rows' IDs, which a purge must be able to erase."""
    return xxh3_64_hexdigest(name.encode())


def _key(collection: Collection, import_id: str) -> str:
    import_number(collection, import_id)  # refuses what is no ID
    return f"{collection.uid}/{import_id}"


def _ending(collection: Collection, key: str) -> list[Op]:
    return [IMPORTS.delete(key), PARTS.delete_under(key + "/"), IMPORT_ENDS.put(collection.uid + "/", key)]


def _info(collection: Collection, record: Import) -> ImportInfo:
    return ImportInfo(
        import_id=import_id_of(collection, record),
        collection=collection.name,
        fingerprint=record.fingerprint,
        source=record.source,
        started=record.started,
        rows=record.rows,
        replaced=record.replaced,
    )
