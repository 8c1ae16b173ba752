"""`--save-as`: a job's verdicts become a new annotation, through an import whose parts the nodes write.

Until that import is finished, the annotation has no snapshot, so nobody reads a part of it.
"""

import time
from collections.abc import Callable

from msgspec.structs import replace

from medoid.api.collections import AUTOMATIC, Write
from medoid.catalog.data import COLLECTIONS, IMPORTS, SNAPSHOTS, Collection, Import, Judged, Relative
from medoid.catalog.etcd import Compare, Op, permitted_by
from medoid.catalog.jobs import JOBS, JobRecord, snapshot_keys, still_running
from medoid.catalog.layout import digest_of
from medoid.catalog.tables import Stored
from medoid.catalog.tokens import permit_of
from medoid.coordinator.data.imports.half_saved import unfinished_save
from medoid.coordinator.data.imports.service import import_id_of
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.writes.intake import ByNode
from medoid.coordinator.jobs.execution import Execution
from medoid.errors import Conflict, NotFound, Unavailable
from medoid.protocol.files import Taken
from medoid.protocol.outputs import Slices
from medoid.protocol.storing import SAVE, WITHIN, Save
from medoid.protocol.transfers import BatchOrder
from medoid.rows.annotating import NEAREST, REPRESENTATIVE
from medoid.rows.schema import AttributeType, IdType

_SOURCE = "job "  # starts the source of such an import


async def left_over(data: Data, name: str, team: str) -> Collection | None:
    """What a failed job of the team has left under that name. Anything else there is a Conflict."""
    store = data.context.etcd
    if (known := await COLLECTIONS.get(store, name)) is None:
        return None
    # Release 0.5.0 let other imports into it, and let its snapshots be named.
    snapshots = [each.record for each in await SNAPSHOTS.scan(store, known.record.uid + "/")]
    is_named = any(not (each.deleted or each.name.startswith(AUTOMATIC)) for each in snapshots)
    is_untouched = known.record.owner == team and known.record.imports == 1 and not is_named
    if is_untouched and (begun := await unfinished_save(store, known.record)):
        job = await JOBS.get(store, begun.source.removeprefix(_SOURCE))
        if job is None or job.record.info.state in ("refused", "cancelled"):
            return known.record
        if _import_of(job.record).fingerprint != begun.fingerprint:  # it is a later job
            return known.record
    raise Conflict(f"collection {name!r} exists already: drop it, or give --save-as another name")


async def save(
    data: Data,
    record: JobRecord,
    execution: Execution,
    size_of: Callable[[int], int],
    nearest: IdType | None = None,
) -> None:
    """The outputs of the last stage are the rows. `size_of` gives about the bytes of each.

    `nearest` is the type of that column, which only a match has.
    """
    with permitted_by(permit := await permit_of(data.context.etcd, record.token, record.work)):
        stored = await _annotation(data, record, nearest)
    import_id = import_id_of(stored.record, _import_of(record))
    # A purge searches the annotations once it has retired the snapshots, so nothing may come after that.
    unpurged = [*still_running(record.info), *map(SNAPSHOTS.exists, snapshot_keys(record))], ()

    async def write(index: int, output: Slices) -> bool:
        async def ask(order: BatchOrder) -> tuple[Taken | None, str]:
            is_there, taken = await data.context.peers.call(url, SAVE, Save(output, order), (), WITHIN)
            if not is_there:
                raise Unavailable("a part of the answer was lost before it was saved")
            return taken, "verdicts"

        url = output.wanted[0].holder
        node = next((each.name for each in data.context.members.nodes.values() if each.url == url), "")
        try:
            part = Write(import_id=import_id, part=index)
            with permitted_by(permit):
                await data.intake.write(stored, part, ByNode(node, ask), size_of(index), "", along=unpurged)
        except NotFound:
            if await IMPORTS.get(data.context.etcd, f"{stored.record.uid}/{import_id}"):
                raise
        return True

    await execution.hand_over(write)


async def last_step(data: Data, record: JobRecord) -> tuple[list[Compare], list[Op]]:
    """What finishes the import. It must end the job too, or one that then fails would keep the name."""
    annotation = (await data.collections.get(record.info.save_as or "")).record
    import_id = import_id_of(annotation, _import_of(record))
    if step := await data.imports.prepare_finish(annotation, import_id):
        return step
    await data.imports.finish(annotation, import_id)  # which passes only if another has finished it
    return [], []


async def _annotation(data: Data, record: JobRecord, nearest: IdType | None) -> Stored[Collection]:
    info, name, begun = record.info, record.info.save_as or "", _import_of(record)
    known = await COLLECTIONS.get(data.context.etcd, name)
    if known and known.record.request_id == begun.fingerprint:
        return known
    if failed := known and await left_over(data, name, info.team):
        await data.collections.drop(failed)
    parent = (await data.collections.get(info.collection, record.collection_uid)).record
    columns: dict[str, AttributeType] = {"similarity": "float64"}
    against = Relative(sent.name, sent.uid, sent.owner) if (sent := record.exported_from) else None
    for cited in (each for each in info.reads or () if each.role == "against"):
        against = Relative.of((await data.collections.get(cited.collection, cited.uid)).record)
    columns |= {NEAREST: nearest} if nearest else {"kept": "bool", REPRESENTATIVE: parent.schema.id_type}
    new = await data.collections.draft_annotation(
        name, parent, info.team, begun.fingerprint, columns, against
    )
    judged = Judged(info.snapshot, record.epoch, are_picks=not info.options)
    new = replace(new, imports=1, noted_id_columns=[], judged=judged)
    importing = IMPORTS.put(f"{new.uid}/{import_id_of(new, begun)}", begun)
    return await data.collections.get(
        name, (await data.collections.add(new, [importing], still_running(info))).uid
    )


def _import_of(record: JobRecord) -> Import:
    info = record.info
    name = digest_of(info.job, info.submitted)
    return Import(number=1, fingerprint=name, source=_SOURCE + info.job, started=time.time(), tag=name[:6])
