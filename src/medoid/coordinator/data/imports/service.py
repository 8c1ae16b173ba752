"""Imports: writes in numbered parts, which can be resumed, and which hold off snapshots until they end."""

import asyncio
import math
import secrets
import time
from collections import defaultdict
from typing import NamedTuple
from weakref import WeakValueDictionary

import msgspec

from medoid.api.collections import BeginImport, ImportInfo, MadeIds, Original, Sent
from medoid.api.headers import MAX_ID_COLUMNS
from medoid.api.importing import NOT_WHOLE, OUT_OF_TURN, lacks_rows
from medoid.catalog.answers import Concluding
from medoid.catalog.backups import LEAP, RESTORE
from medoid.catalog.clock import TIME
from medoid.catalog.data import (
    COLLECTIONS,
    FINISHED_IMPORTS,
    ID_CLAIMS,
    IMPORT_DELETES,
    IMPORT_ENDS,
    IMPORTS,
    PARTS,
    REPEATS,
    SNAPSHOTS,
    Collection,
    Import,
    Receipt,
)
from medoid.catalog.etcd import Compare, Etcd, Op, Outdated, only_if
from medoid.catalog.tables import Stored
from medoid.catalog.transfers import ABANDONED, KNOWN_FILES, Abandoned
from medoid.coordinator.context import Context
from medoid.coordinator.data.imports import claims, repeats, reruns
from medoid.coordinator.data.imports.half_saved import refuse_half_saved
from medoid.coordinator.data.quota import RECORD_BYTES, Quota
from medoid.coordinator.data.search import Search
from medoid.coordinator.data.writes.sealer import Sealer
from medoid.errors import Conflict, NotFound, TooLarge

MAX_UNFINISHED = 100
MAX_IMPORTS = 999_999
NAMED = "request:"
"""How the receipt of a part starts, if a request ID names its rows."""


class LastStep(NamedTuple):
    """The transaction that finishes an import, and what the import then is."""

    when: list[Compare]
    ops: list[Op]
    done: ImportInfo


def import_id_of(collection: Collection, record: Import) -> str:
    return f"{collection.uid[:6]}{record.tag}-{record.number}"


def import_number(collection: Collection, import_id: str) -> int:
    prefix, _, number = import_id.partition("-")
    if not prefix.startswith(collection.uid[:6]) or not number.isdecimal() or len(number) > 6:
        raise no_such_import(collection, import_id)
    return int(number)


def no_such_import(collection: Collection, import_id: str) -> NotFound:
    return NotFound(f"{collection.name!r} has no unfinished import {import_id[:64]!r}")


async def why_gone(store: Etcd, collection: Collection, import_id: str) -> Conflict | NotFound:
    if await IMPORT_ENDS.get(store, _gave_way_key(collection, import_id)):
        return Conflict(OUT_OF_TURN)
    return no_such_import(collection, import_id)


def _gave_way_key(collection: Collection, import_id: str) -> str:
    return reruns.end_key(collection.uid, f"{import_id} gave way")


async def give_way(store: Etcd, collection: Collection, import_id: str) -> None:
    """Unless it has written something, end it so that this run and every other on it begin again."""
    stored = await still_writing(store, collection, import_id)
    is_empty, ops = _ending_traceless(collection, stored)
    await store.txn(is_empty, [*ops, IMPORT_ENDS.put(_gave_way_key(collection, import_id), stored.key)])
    await still_writing(store, collection, import_id)


def other_rows(import_id: str, part: int | None) -> Conflict:
    return Conflict(
        f"part {part} of import {import_id} was written with other rows, by another importer whose input has "
        "the same fingerprint; give this one its own, as `touch` on its files does"
    )


def _rows_lost(collection: Collection, stored: Stored[Import]) -> Conflict:
    """What was deleted or replaced among them is lost too, so they cannot simply be written again."""
    return reruns.cannot_resume(collection, stored, "rows that it had written may be lost")


async def _require_receipts(store: Etcd, collection: Collection, stored: Stored[Import]) -> None:
    """Backups by 0.3.0 or earlier have an import's rows but not its receipts, and later ones pass that on.

    A part that came again could undo a purge. Only imports that those releases began have no tag.
    """
    restore = None if stored.record.tag else await RESTORE.get(store, "")
    if restore and stored.created <= restore.revision:
        why = (
            "release 0.3.0 or earlier began it, and after a restore it is not known which of its parts were "
            "written"
        )
        raise reruns.cannot_resume(collection, stored, why)


async def still_writing(store: Etcd, collection: Collection, import_id: str) -> Stored[Import]:
    """Each of the import's writes is made only if this record is unchanged."""
    if (stored := await IMPORTS.get(store, _key(collection, import_id))) is None:
        raise await why_gone(store, collection, import_id)
    if stored.record.lost_rows:
        raise _rows_lost(collection, stored)
    if stored.record.overtaken:
        raise Conflict(
            f"another import has taken IDs of import {import_id} for other files of the same names, so "
            "this one may write no more"
        )
    await _require_receipts(store, collection, stored)
    return stored


class Imports:
    def __init__(self, context: Context, sealer: Sealer, quota: Quota, search: Search) -> None:
        self._search = search
        self._context = context
        self._quota = quota
        self._etcd = context.etcd
        self._window = context.config.request_ttl
        self._sealer = sealer
        self._turns = WeakValueDictionary[str, asyncio.Lock]()

    async def begin(
        self,
        collection: Collection,
        request: BeginImport,
        id_columns: list[str] | None = None,
        concluding: Concluding = lambda _: [],
    ) -> ImportInfo:
        """Or resume one. If another run has finished it since the request's `seen`, that is the answer."""
        await refuse_half_saved(self._etcd, collection)
        with_rows = await self._with_stray_rows(collection, request.made_ids) if request.made_ids else set()
        # Each beginning makes all those under way start again, so many at once would swamp the catalog.
        async with self._turns.setdefault(collection.uid, asyncio.Lock()):
            return await self._begin(collection, request, with_rows, id_columns, concluding)

    async def _with_stray_rows(self, collection: Collection, made: MadeIds) -> set[str]:
        """The files that were never claimed and whose IDs rows have, as those of an imported export do."""
        held = await ID_CLAIMS.scan(self._etcd, claims.keys_for(collection.uid, made))
        if collection.schema.id_type != "string" or not (names := claims.unclaimed(held, made)):
            return set()
        head = (await self._sealer.seal(collection)).record
        return await self._search.made_from(collection, head, made.prefix, names)

    async def _begin(
        self,
        collection: Collection,
        request: BeginImport,
        with_rows: set[str],
        id_columns: list[str] | None,
        concluding: Concluding,
    ) -> ImportInfo:
        while True:
            stored = await COLLECTIONS.get(self._etcd, collection.name)
            if stored is None or stored.record.uid != collection.uid:
                raise NotFound(f"collection {collection.name!r} has been dropped")
            unfinished = await IMPORTS.scan(self._etcd, collection.uid + "/")
            # After that scan, so that an import which ends just now is found by one or the other.
            if finished := await reruns.ended_meanwhile(self._etcd, collection, request):
                return _info(collection, finished)
            known = await reruns.to_resume(self._etcd, collection, request, unfinished)
            if known and known.record.lost_rows and await self._parts_of(known):
                raise _rows_lost(collection, known)
            number, taking, made = stored.record.imports + 1, claims.Taking(), request.made_ids
            strays, source_in_0_2 = None, request.source.rpartition(" ")[0]
            if made:  # beginnings rewrite the collection, so no claim is missed
                under, others = claims.keys_for(collection.uid, made), [each.record for each in unfinished]
                held = await ID_CLAIMS.scan(self._etcd, under)
                # An import of release 0.2.0 has no claim, and its rerun meets its own rows.
                is_rerun = any(
                    claims.is_same_input(o.source, source_in_0_2) for o in others if o.source and not o.claim
                )
                names = [name for name in claims.unclaimed(held, made) if name in with_rows]
                if names and not is_rerun:
                    if not made.replace:
                        ids = f"{made.prefix[:200]}/{names[0][:200] or '*'}/*"
                        raise Conflict(
                            f"rows from an unknown file have the IDs {ids}. "
                            "Give --id-from-path another prefix, or add --replace if they are to be replaced"
                        )
                    held.append(strays := claims.of_unknown_files(under, number, names))
                taking = claims.take(under, held, made, request.source, others)
            replaces = taking.are_taken or bool((made and made.replace) or (known and known.record.replaces))
            # An earlier run on these paths may have claimed the IDs, and stopped before its deletes.
            runs = (it.record for it in unfinished if claims.is_same_input(it.record.source, request.source))
            replaces |= any(each.replaces for each in runs)
            outdated = taking.outdated if replaces else {}
            # If another file has taken its IDs since, its parts are overwritten, and it must start over.
            if known and not (taking.are_taken or known.record.overtaken):
                await _require_receipts(self._etcd, collection, known)
                if (parts := await self._parts_of(known)) is None:
                    continue
                info = _progress(collection, known.record, parts, with_names=True)
                settled = sorted(set(info.parts) - await repeats.due(self._etcd, known.key, parts))
                return msgspec.structs.replace(info, outdated=outdated, parts=settled)
            if len(unfinished) >= MAX_UNFINISHED and not known:
                raise TooLarge(f"{collection.name!r} has {MAX_UNFINISHED} unfinished imports: abandon some")
            if number > MAX_IMPORTS:
                raise TooLarge(f"{collection.name!r} has had {MAX_IMPORTS:,} imports: copy it to a new one")
            plan = request.plan or None
            size = RECORD_BYTES + len(msgspec.json.encode([taking.new | taking.reused, plan]))
            await self._quota.reserve(collection.owner, catalog=size)
            if request.copy_of:
                try:
                    await self._copy_claims(request.copy_of, stored)
                except Outdated:
                    continue
            new = Import(
                number=number,
                fingerprint=request.fingerprint,
                source=request.source,
                started=time.time(),
                claim=f"{taking.under}{number:06}" if taking.new else None,
                replaces=replaces,
                tag=secrets.token_hex(3),
                plan=plan or msgspec.UNSET,
            )
            key = _key(collection, import_id_of(collection, new))
            ops = [
                *(await self._abandoning(collection, known.key) if known else []),
                *await self._overtaking(taking, [each for each in unfinished if each is not known]),
                *([ID_CLAIMS.put(strays.key, strays.record)] if strays else []),
                *([ID_CLAIMS.put(new.claim, taking.new)] if new.claim else []),
                *([ID_CLAIMS.put(taking.reuse_key(key), taking.reused)] if taking.reused else []),
                COLLECTIONS.put(collection.name, _with_import(stored.record, id_columns)),
                IMPORTS.put(key, new),
            ]
            ended = import_id_of(collection, known.record) if known and not known.record.lost_rows else None
            info = msgspec.structs.replace(_info(collection, new), outdated=outdated, in_place_of=ended)
            if (await self._etcd.txn([COLLECTIONS.unchanged(stored)], ops + concluding(info))).succeeded:
                return info

    async def _parts_of(self, stored: Stored[Import]) -> list[Stored[Receipt]] | None:
        """None if the import has ended since it was read, as its end also deletes them."""
        parts = await PARTS.scan(self._etcd, stored.key + "/")
        return parts if await IMPORTS.get(self._etcd, stored.key) else None

    async def _overtaking(self, taking: claims.Taking, unfinished: list[Stored[Import]]) -> list[Op]:
        """Stop the imports of the files that are replaced. They still hold off snapshots."""
        ops = []
        for each in unfinished if taking.are_taken else ():
            keys = [taking.reuse_key(each.key)]
            keys += [claim] if (claim := each.record.claim) and claim.startswith(taking.under) else []
            if any(taking.clashes(files.record) for files in await ID_CLAIMS.get_many(self._etcd, keys)):
                stopped = IMPORTS.put(each.key, msgspec.structs.replace(each.record, overtaken=True))
                ops.append(only_if([IMPORTS.exists(each.key)], [stopped]))
        return ops

    async def _copy_claims(self, original: Original, copy: Stored[Collection]) -> None:
        found = await COLLECTIONS.get(self._etcd, original.collection)
        snapshot = found and await SNAPSHOTS.get(self._etcd, f"{found.record.uid}/{original.snapshot}")
        if not (found and snapshot):
            raise NotFound(f"there is no snapshot {original.collection}@{original.snapshot}")
        held = await ID_CLAIMS.scan(self._etcd, found.record.uid + "/")
        await self._quota.reserve(copy.record.owner, catalog=sum(each.size for each in held))
        ops = claims.copied(held, copy.record.uid, snapshot)
        await self._etcd.in_batches(ops, [COLLECTIONS.unchanged(copy)])

    async def unfinished(self, collection: Collection) -> list[ImportInfo]:
        """Oldest first."""
        found = sorted(
            await IMPORTS.scan(self._etcd, collection.uid + "/"), key=lambda each: each.record.number
        )
        parts = defaultdict(list)
        for part in await PARTS.scan(self._etcd, collection.uid + "/") if found else ():
            parts[part.key.rpartition("/")[0]].append(part)
        return [_progress(collection, stored.record, parts[stored.key]) for stored in found]

    async def finish(
        self,
        collection: Collection,
        import_id: str,
        sent: Sent | None = None,
        concluding: Concluding = lambda _: [],
    ) -> ImportInfo:
        """Seal the import's rows, count those that replaced others, and let snapshots be taken again."""
        while step := await self.last_step(collection, import_id, sent):
            if (await self._etcd.txn(step.when, [*step.ops, *concluding(step.done)])).succeeded:
                return step.done
        return await self.finished(collection, import_id)

    async def finished(self, collection: Collection, import_id: str) -> ImportInfo:
        if finished := await FINISHED_IMPORTS.get(self._etcd, _key(collection, import_id)):
            return _info(collection, finished.record)
        raise await why_gone(self._etcd, collection, import_id)

    async def prepare_finish(
        self, collection: Collection, import_id: str
    ) -> tuple[list[Compare], list[Op]] | None:
        step = await self.last_step(collection, import_id)
        return (step.when, step.ops) if step else None

    async def last_step(
        self, collection: Collection, import_id: str, sent: Sent | None = None
    ) -> LastStep | None:
        """All of `finish` but its transaction. None if the import has ended."""
        stored = await IMPORTS.get(self._etcd, key := _key(collection, import_id))
        if stored is None or (parts := await self._parts_of(stored)) is None:
            return None
        if stored.record.lost_rows:
            raise _rows_lost(collection, stored)
        if {f"{key}/{part}" for part in stored.record.lost_parts} - {part.key for part in parts}:
            raise Conflict(f"rows that import {import_id} had written are lost: run the import again")
        if sent:
            await self._check_whole(sum(part.record.rows for part in parts), sent)
        await reruns.forget_old_ends(self._etcd, collection.uid)
        head = (await self._sealer.seal(collection)).record
        done = msgspec.structs.replace(
            stored.record,
            rows=sum(part.record.rows for part in parts),
            replaced=head.replaced.get(stored.record.number, 0) + sum(part.record.repeated for part in parts),
            plan=msgspec.UNSET,
        )
        lease = int((await self._etcd.call("lease/grant", {"TTL": math.ceil(self._window)}))["ID"])
        self._quota.tally(collection.owner, RECORD_BYTES + stored.size)
        last = max((part.revision for part in parts), default=0)
        ops = [FINISHED_IMPORTS.put(key, done, lease), reruns.noting_end(collection.uid, stored)]
        return LastStep(
            [IMPORTS.unchanged(stored), PARTS.none_under(key + "/", written_after=last)],
            [*_ending(collection, key), *ops],
            _info(collection, done),
        )

    async def _check_whole(self, rows: int, sent: Sent) -> None:
        if rows < sent.rows:
            raise lacks_rows(rows, sent.rows)
        if sent.deleting_since is not None:
            now = await TIME.get(self._etcd, "")
            if now and now.record.now - sent.deleting_since > LEAP // 10:  # as only a restore moves the clock
                cause = "the catalog was restored meanwhile, so rows of the replaced files may be back"
                raise Conflict(f"{cause}: {NOT_WHOLE}")

    async def abandon(self, collection: Collection, import_id: str, only_if_empty: bool = False) -> None:
        """Accept no more parts. Those that are committed stay."""
        number = import_number(collection, import_id)
        if not 0 < number <= collection.imports:
            raise no_such_import(collection, import_id)
        key = _key(collection, import_id)
        unfinished = await IMPORTS.scan(self._etcd, collection.uid + "/")
        # A repeat finds the import gone, and succeeds. A wrong ID must not, while the one it is like goes on.
        if any(each.record.number == number and each.key != key for each in unfinished):
            raise no_such_import(collection, import_id)
        if (stored := await IMPORTS.get(self._etcd, key)) is None:
            return
        was_empty = (await self._etcd.txn(*_ending_traceless(collection, stored))).succeeded
        if not (was_empty or only_if_empty):
            ops = [*await self._abandoning(collection, key), reruns.noting_end(collection.uid, stored)]
            await self._etcd.txn([IMPORTS.exists(key)], ops)

    async def _abandoning(self, collection: Collection, key: str) -> list[Op]:
        """Its files' marks stay, to say whose rows it may have overwritten."""
        return [*_ending(collection, key), KNOWN_FILES.put(f"{key}/{ABANDONED}", Abandoned(b""))]


def _with_import(collection: Collection, id_columns: list[str] | None) -> Collection:
    earlier = collection.id_columns
    noted = None if earlier is None or id_columns is None else sorted({*earlier, *id_columns})
    noted = noted if len(msgspec.json.encode(noted)) <= MAX_ID_COLUMNS else None
    return msgspec.structs.replace(collection, imports=collection.imports + 1, noted_id_columns=noted)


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


def _key(collection: Collection, import_id: str) -> str:
    import_number(collection, import_id)  # refuses what is no ID
    return f"{collection.uid}/{import_id}"


def _ending(collection: Collection, key: str) -> list[Op]:
    under = [table.delete_under(key + "/") for table in (PARTS, REPEATS, IMPORT_DELETES, ID_CLAIMS)]
    return [IMPORTS.delete(key), *under, IMPORT_ENDS.put(collection.uid + "/", key)]


def _ending_traceless(collection: Collection, stored: Stored[Import]) -> tuple[list[Compare], list[Op]]:
    """The transaction that ends an import if it has written nothing."""
    key = stored.key
    is_empty = [IMPORTS.exists(key), *(table.none_under(key + "/") for table in (PARTS, IMPORT_DELETES))]
    ops = [*_ending(collection, key), KNOWN_FILES.delete_under(key + "/")]
    return is_empty, ops + ([ID_CLAIMS.delete(claim)] if (claim := stored.record.claim) else [])


def _info(collection: Collection, record: Import) -> ImportInfo:
    return ImportInfo(
        import_id=import_id_of(collection, record),
        collection=collection.name,
        fingerprint=record.fingerprint,
        source=record.source,
        started=record.started,
        rows=record.rows,
        replaced=record.replaced,
        plan=record.plan or None,
    )
