"""`--save-as`: a job's verdicts become a new annotation, through an import whose parts the nodes write.

The annotation is created by that import's commit, which also ends the job. So a failed job leaves nothing.
"""

from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from medoid.api.collections import ImportInfo, Write
from medoid.catalog.data import COLLECTIONS, IMPORTS, SNAPSHOTS, Collection, Import, Judged, Relative
from medoid.catalog.etcd import Compare, Op, permitted_by
from medoid.catalog.jobs import JobRecord, snapshot_keys, still_running
from medoid.catalog.layout import digest_of
from medoid.catalog.tables import Stored
from medoid.catalog.tokens import permit_of
from medoid.coordinator.data.imports.earlier import abandon_earlier, require_upgrade
from medoid.coordinator.data.imports.stages import import_id_of, name_taken
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.writes.intake import ByNode
from medoid.coordinator.jobs.execution import Execution
from medoid.errors import Conflict, Unavailable
from medoid.protocol.files import Taken
from medoid.protocol.outputs import Slices
from medoid.protocol.storing import SAVE, WITHIN, Save
from medoid.protocol.transfers import BatchOrder
from medoid.rows.annotating import NEAREST, REPRESENTATIVE
from medoid.rows.schema import AttributeType, IdType


async def require_free(data: Data, name: str) -> None:
    """Before the job does its work. Its commit makes sure."""
    await require_upgrade(data.context)
    while taken := await COLLECTIONS.get(data.context.etcd, name):
        if not await abandon_earlier(data.context.etcd, taken.record):  # which drops one that is half saved
            raise name_taken(name)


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
    await require_free(data, record.info.save_as or "")
    draft = await _draft(data, record, nearest)
    with permitted_by(permit := await permit_of(data.context.etcd, record.token, record.work)):
        await data.imports.begin_save(draft, _import_of(record), still_running(record.info))
    stored, import_id = Stored(draft.name, draft, 0, 0), import_id_of(draft.uid, _import_of(record))
    # A purge searches the stages once it has retired the snapshots, so nothing may come after that.
    unpurged = [*still_running(record.info), *map(SNAPSHOTS.exists, snapshot_keys(record))], ()

    async def write(index: int, output: Slices) -> bool:
        async def ask(order: BatchOrder) -> tuple[Taken | None, str]:
            is_there, taken = await data.context.peers.call(url, SAVE, Save(output, order), (), WITHIN)
            if not is_there:
                raise Unavailable("a part of the answer was lost before it was saved")
            return taken, "verdicts"

        url = output.wanted[0].holder
        node = next((each.name for each in data.context.members.nodes.values() if each.url == url), "")
        part = Write(import_id=import_id, part=index)
        with permitted_by(permit):
            await data.intake.write(stored, part, ByNode(node, ask), size_of(index), "", along=unpurged)
        return True

    await execution.hand_over(write)


async def commit(
    data: Data,
    record: JobRecord,
    also_if: list[Compare],
    end: Callable[[list[Compare], list[Op]], Awaitable[None]],
) -> None:
    """Create the annotation in the transaction with which `end` ends the job."""
    store, uid = data.context.etcd, _uid_of(record)

    async def apply(when: list[Compare], ops: list[Op], _: ImportInfo) -> bool:
        await end([*when, *also_if], ops)
        return not (await store.txn(still_running(record.info), ())).succeeded

    running = await IMPORTS.get(store, f"{uid}/{(import_id := import_id_of(uid, _import_of(record)))}")
    if not (running and running.record.draft):
        raise Conflict("the job has ended meanwhile")
    await data.commits.commit(running.record.draft, import_id, None, apply)


async def _draft(data: Data, record: JobRecord, nearest: IdType | None) -> Collection:
    info = record.info
    parent = (await data.collections.get(info.collection, record.collection_uid)).record
    columns: dict[str, AttributeType] = {"similarity": "float64"}
    against = (
        Relative(sent.name, sent.uid, sent.owner) if (sent := nearest and record.exported_from) else None
    )
    for cited in (each for each in info.reads or () if each.role == "against"):
        against = Relative.of((await data.collections.get(cited.collection, cited.uid)).record)
    columns |= {NEAREST: nearest} if nearest else {"kept": "bool", REPRESENTATIVE: parent.schema.id_type}
    uid = _uid_of(record)
    new = await data.collections.draft_annotation(
        info.save_as or "", parent, info.team, uid, columns, against
    )
    return replace(
        new, uid=uid, judged=Judged(info.snapshot, record.epoch, are_picks=not info.options)
    ).in_turn(1)


def _uid_of(record: JobRecord) -> str:
    """The same for every driver of the job."""
    return digest_of(record.info.job, record.info.submitted)[:16]


def _import_of(record: JobRecord) -> Import:
    job, started = record.info.job, record.info.submitted
    return Import(
        number=1,
        fingerprint=job,
        source=f"job {job}",
        started=started,
        is_staged=True,
        job=job,
        id_columns=[],
        left_out_columns=[],
    )
