"""`--save-as` and `--update`: a job's verdicts enter an annotation, by an import whose parts the nodes write.

That import's commit creates or changes the annotation, and also ends the job. So a failed job leaves nothing.
"""

from collections.abc import Awaitable, Callable

import pyarrow as pa
from msgspec.structs import replace

from medoid.api.collections import ImportInfo, Write
from medoid.catalog.data import COLLECTIONS, SNAPSHOTS, Collection, Import, Judged, Recipe, Relative
from medoid.catalog.etcd import Compare, Op, permitted_by
from medoid.catalog.jobs import JobRecord, snapshot_keys, still_running
from medoid.catalog.layout import digest_of
from medoid.catalog.links import lacking, with_sets
from medoid.catalog.tables import Stored
from medoid.catalog.tokens import permit_of
from medoid.coordinator import upgrade
from medoid.coordinator.data.imports.earlier import abandon_earlier
from medoid.coordinator.data.imports.stages import id_in, import_id_of, name_taken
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
from medoid.storage.preparing import IdsToDelete


async def require_free(data: Data, name: str) -> None:
    """Before the job does its work. Its commit makes sure."""
    while taken := await COLLECTIONS.get(data.context.etcd, name):
        if not await abandon_earlier(data.context.etcd, taken.record):  # which drops one that is half saved
            raise name_taken(name)


class Saving:
    """A job's import, once it has begun."""

    def __init__(self, data: Data, record: JobRecord, annotation: Collection, import_id: str) -> None:
        self._data = data
        self._record = record
        self._stored = Stored(annotation.name, annotation, 0, 0)
        self._import_id = import_id
        self._deletes = 0

    @staticmethod
    async def of_new(
        data: Data, record: JobRecord, nearest: IdType | None = None, recipe: Recipe | None = None
    ) -> "Saving":
        """`nearest` is the type of that column, which only a match has."""
        await require_free(data, record.info.save_as or "")
        draft = await _draft(data, record, nearest, recipe)
        with permitted_by(await permit_of(data.context.etcd, record.token, record.work)):
            await data.imports.begin_save(draft, _import_of(record), still_running(record.info))
        return Saving(data, record, draft, import_id_of(draft.uid, _import_of(record)))

    @staticmethod
    async def of_update(data: Data, record: JobRecord, follows: Judged, recipe: Recipe) -> "Saving":
        info = record.info
        assert info.updated is not None
        annotation = (await data.collections.get(info.updated.collection, info.updated.uid)).record
        if lacking(annotation, sets := await _against(data, record)):
            await upgrade.require_finished(data.context, "an update against another collection", to=8)
        if await upgrade.is_finished(data.context, to=8):
            recipe = with_sets(annotation, recipe, sets)
        # An update's own --allow-unjudged is for that update alone.
        recipe = replace(recipe, allow_unjudged=bool(follows.recipe and follows.recipe.allow_unjudged))
        readable = {each.record.epoch for each in await data.snapshots.stored(record.collection_uid)}
        in_use = set[Judged]()
        for snapshot in await data.snapshots.stored(annotation.uid):
            last, *alike = follows.all_at(snapshot.record.epoch)
            in_use |= {last.bare, *(each for each in alike if each.epoch in readable)}
        earlier = *(each for each in follows.earlier if each in in_use), follows.bare
        own = replace(
            _import_of(record), judged=replace(await _judged(data, record, recipe), earlier=earlier)
        )
        with permitted_by(await permit_of(data.context.etcd, record.token, record.work)):
            import_id = await data.imports.begin_update(annotation, own, still_running(info))
        return Saving(data, record, annotation, import_id)

    async def delete(self, ids: pa.ChunkedArray) -> None:
        """Those entries. Rows that are written afterwards win, since their parts have higher numbers."""
        await self._write(self._deletes, IdsToDelete(ids), ids.nbytes)
        self._deletes += 1

    async def write(self, execution: Execution, size_of: Callable[[int], int]) -> None:
        """The outputs of the last stage are the rows. `size_of` gives about the bytes of each."""
        context = self._data.context

        async def write(index: int, output: Slices) -> bool:
            async def ask(order: BatchOrder) -> tuple[Taken | None, str]:
                is_there, taken = await context.peers.call(url, SAVE, Save(output, order), (), WITHIN)
                if not is_there:
                    raise Unavailable("a part of the answer was lost before it was saved")
                return taken, "verdicts"

            url = output.wanted[0].holder
            node = next((each.name for each in context.members.nodes.values() if each.url == url), "")
            await self._write(self._deletes + index, ByNode(node, ask), size_of(index))
            return True

        await execution.hand_over(write)

    async def _write(self, number: int, rows: IdsToDelete | ByNode, size: int) -> None:
        data, record, part = self._data, self._record, Write(import_id=self._import_id, part=number)
        # A purge searches the stages once it has retired the snapshots, so nothing may come after that.
        unpurged = [*still_running(record.info), *map(SNAPSHOTS.exists, snapshot_keys(record))], ()
        with permitted_by(await permit_of(data.context.etcd, record.token, record.work)):
            await data.intake.write(self._stored, part, rows, size, "", along=unpurged)


async def commit(
    data: Data,
    record: JobRecord,
    also_if: list[Compare],
    end: Callable[[list[Compare], list[Op]], Awaitable[None]],
) -> None:
    """Create or change the annotation in the transaction with which `end` ends the job."""
    store, info = data.context.etcd, record.info

    async def apply(when: list[Compare], ops: list[Op], _: ImportInfo) -> bool:
        await end([*when, *also_if], ops)
        return not (await store.txn(still_running(info), ())).succeeded

    uid = info.updated.uid if info.updated else _uid_of(record)
    if not (running := await data.imports.of_job(uid, _import_of(record))):
        raise Conflict("the job has ended meanwhile, or its import was abandoned")
    annotation = running.record.draft or (await data.collections.get(info.save_as or "", uid)).record
    await data.commits.commit(annotation, id_in(running), None, apply)


async def _against(data: Data, record: JobRecord) -> list[Relative]:
    """The collections whose IDs a match finds."""
    for cited in (each for each in record.info.reads or () if each.role == "against"):
        return [Relative.of((await data.collections.get(cited.collection, cited.uid)).record)]
    return [
        Relative(each.name, each.uid, each.owner) for each in record.exports if record.info.kind == "match"
    ]


async def _draft(data: Data, record: JobRecord, nearest: IdType | None, recipe: Recipe | None) -> Collection:
    info, uid = record.info, _uid_of(record)
    parent = (await data.collections.get(info.collection, record.collection_uid)).record
    columns: dict[str, AttributeType] = {"similarity": "float64"}
    columns |= {NEAREST: nearest} if nearest else {"kept": "bool", REPRESENTATIVE: parent.schema.id_type}
    if len(sets := await _against(data, record)) > 1:
        await upgrade.require_finished(data.context, "saving a match against several collections", to=8)
    recipe = recipe and replace(recipe, sets=sets)
    new = await data.collections.draft_annotation(info.save_as or "", parent, info.team, uid, columns, sets)
    return replace(new, uid=uid, judged=await _judged(data, record, recipe)).in_turn(1)


async def _judged(data: Data, record: JobRecord, recipe: Recipe | None) -> Judged:
    """The job pins the epochs that it has read until its commit, and merges keep them from then on."""
    judged = Judged(record.info.snapshot, record.epoch, not record.info.options, recipe)
    if not await upgrade.is_finished(data.context, to=8):
        return judged
    return replace(judged, lent=tuple(replace(each, is_kept=True) for each in judged.epochs_read))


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
