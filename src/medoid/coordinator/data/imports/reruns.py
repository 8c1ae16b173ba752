"""Which import a beginning means, if the same files have been begun before or meanwhile."""

import re

from xxhash import xxh3_64_hexdigest

from medoid.api.collections import BeginImport, ImportPlan
from medoid.api.importing import files_in
from medoid.catalog.data import FINISHED_IMPORTS, IMPORT_ENDS, PARTS, Collection, Import
from medoid.catalog.etcd import Etcd, Op, only_if
from medoid.catalog.tables import Stored
from medoid.catalog.transfers import RUNNING
from medoid.errors import HIDDEN, Conflict

_ENDS_KEPT = 256  # of each collection, beside those that a running transfer may need
_FORGOTTEN_AT_ONCE = 32
_READER = re.compile(r"(?s)(.*) \((by the nodes|on .*)\)( \w+)?")


def cannot_resume(collection: Collection, stored: Stored[Import], why: str) -> Conflict:
    name = _id_in(stored.key)
    return Conflict(
        f"import {name} cannot be resumed: {why}. To write all its rows anew, also those that have been "
        f"changed, deleted or purged since, run `medoid imports abandon {collection.name} {name}` and "
        "import again"
    )


async def to_resume(
    store: Etcd, collection: Collection, request: BeginImport, unfinished: list[Stored[Import]]
) -> Stored[Import] | None:
    """It refuses where a new import might write again what an unfinished one has written."""
    plan = request.plan
    for each in unfinished:
        if each.record.fingerprint == request.fingerprint:
            return each
    if not plan:  # so its sender would not follow another's way of cutting parts
        return None
    for each in unfinished:
        if each.record.plan == plan or files_in(each.record.fingerprint) == files_in(request.fingerprint):
            return each
    for each in unfinished:
        if begun := each.record.plan:
            if begun.input == plan.input and (plan.passed or not begun.passed):
                raise Conflict(f"import {_id_in(each.key)} has just begun on these files: run this again")
        elif _same_paths(each.record.source, request.source) and await has_parts(store, each):
            why = "it began before the upgrade to 0.6.0 was finished, and its files now read differently"
            raise cannot_resume(collection, each, why)
    return None


async def ended_meanwhile(store: Etcd, collection: Collection, request: BeginImport) -> Import | None:
    """The import of the same files that was finished while this one was being prepared."""
    if not (request.plan and request.seen):
        return None
    plan = request.plan
    names = {_name(plan), plan.input, files_in(request.fingerprint)}
    for end in await IMPORT_ENDS.get_many(store, [end_key(collection.uid, name) for name in names]):
        if not request.seen.had_ended(_id_in(end.record)):
            if finished := await FINISHED_IMPORTS.get(store, end.record):
                return finished.record
            raise overtaken_by(end)
    return None


def overtaken_by(end: Stored[str]) -> Conflict:
    return Conflict(
        f"import {_id_in(end.record)}, another run on these files, has ended since this one was started, so "
        "this one has written nothing"
    )


def end_key(uid: str, name: str) -> str:
    return f"{uid}/{xxh3_64_hexdigest(name.encode())}"


def noting_end(uid: str, stored: Stored[Import]) -> Op:
    record = stored.record
    name = _name(record.plan) if record.plan else files_in(record.fingerprint)
    return IMPORT_ENDS.put(end_key(uid, name), stored.key)


async def forget_old_ends(store: Etcd, uid: str) -> None:
    ends = sorted(await IMPORT_ENDS.scan(store, uid + "/"), key=lambda each: each.revision)[:-_ENDS_KEPT]
    if len(ends) >= _FORGOTTEN_AT_ONCE:
        running = [each.created for each in await RUNNING.scan(store)]
        old = [end for end in ends[:_FORGOTTEN_AT_ONCE] if all(end.revision < each for each in running)]
        await store.txn(
            (), [only_if([IMPORT_ENDS.unchanged(end)], [IMPORT_ENDS.delete(end.key)]) for end in old]
        )


def _name(plan: ImportPlan) -> str:
    return plan.input + plan.passed.hex()


def _id_in(key: str) -> str:
    return key.partition("/")[2]


async def has_parts(store: Etcd, stored: Stored[Import]) -> bool:
    return bool((await store.txn((), [PARTS.read_under(stored.key + "/", 1)])).reads[0])


def _same_paths(source: str, other: str) -> bool:
    """Loading machines may keep different shares under one path."""
    one, two = _READER.fullmatch(source), _READER.fullmatch(other)
    if not (one and two) or HIDDEN in source:
        return False
    if one[1] != two[1] and " files of entries from " not in one[1]:  # which does not tell the paths
        return False
    return one[2] == two[2] or "by the nodes" in (one[2], two[2])
