"""A purge's way to the jobs that took IDs from an export, or from something that has been dropped since.

No snapshot is left to say whether they read the rows, so their own files are searched.
"""

import asyncio
import math
from collections.abc import Iterator

import pyarrow as pa
import pyarrow.compute as pc

from medoid.api.jobs import RESULT_KEY
from medoid.api.results import outline_of, picks_alone
from medoid.catalog.jobs import ERASED, REQUEST, JobRecord, Outline, Source, job_of_blob
from medoid.catalog.links import each_link
from medoid.catalog.purges import Purge
from medoid.catalog.tables import Stored
from medoid.coordinator.data.lineage import Aim, Lineage
from medoid.coordinator.data.plane import Data
from medoid.coordinator.purge.job_lists import groups_in, without_groups
from medoid.coordinator.purge.reach import Reach
from medoid.coordinator.upkeep.stock import Stock
from medoid.jobs.match.against import AGAINST
from medoid.net.loops import breathing
from medoid.rows.annotating import NEAREST, REPRESENTATIVE, is_among
from medoid.rows.ipc import decode_table, encode_table
from medoid.rows.schema import ID


async def add_orphans(
    reach: Reach,
    data: Data,
    stock: Stock,
    purge: Purge,
    ids: pa.ChunkedArray,
    clean: set[str],
    asked_at: float = math.inf,
) -> None:
    """`clean` names the searches that found nothing, and gains more."""
    columns, gone, unanswered = dict[str, set[str]](), dict[str, str](), set[str]()
    kept, lineage = set[str](), await Lineage.read(data.context.etcd)
    aim = lineage.aim_of(purge, asked_at)
    async for stored in breathing(stock.jobs):
        for source in sources_reached(stored, aim, lineage):
            if source.through not in stock.heads and stored.key not in reach.gone:
                info, gone[stored.key] = stored.record.info, source.through + "/"
                if info.state == "refused" and info.failure != ERASED:
                    reach.refusals.append(stored.key)
                    reach.gone[stored.key] = gone[stored.key]
                elif info.state != "refused":
                    kept.update([stored.key] * info.kept)
                    columns.setdefault(stored.key, set()).add(source.column)
                    unanswered.update([stored.key] * (info.state != "done"))
    async for blob in breathing(stock.blobs if columns else []):
        job, part = job_of_blob(blob.key) or "", blob.key.rpartition("/")[2]
        if job not in columns or job in reach.gone or part.startswith(f"{REQUEST}-"):
            continue
        if job in unanswered and not part.startswith((AGAINST, REQUEST)):  # all else comes from those
            continue
        if job in kept and not part.startswith(AGAINST):  # all else comes from the snapshots that it pins
            continue
        if (searched := f"{blob.record.name} {sorted(columns[job])}") in clean:
            continue
        with reach.searching(job):
            content = await data.replicas.read(blob.record)
            if part == REQUEST and ID in columns[job] and groups_in(bytes(content)):
                reach.lists.append((blob, without_groups(bytes(content))))
            elif part == REQUEST:
                clean.add(searched)
            elif await asyncio.to_thread(_has_any, table := decode_table(content), part, columns[job], ids):
                if job in kept:
                    reach.pieces.add(blob.key.removesuffix(part) + AGAINST)
                else:
                    reach.results.append(job)
                    reach.gone[job] = gone[job]
            elif ID in columns[job] and _has_groups(table):
                reach.lists.append((blob, await asyncio.to_thread(_without_other_rows, table)))
            else:
                clean.add(searched)


def sources_reached(
    stored: Stored[Outline] | Stored[JobRecord], aim: Aim, lineage: Lineage
) -> Iterator[Source]:
    """Those of the job's that are the purge's. Its record lists no annotation, and none before 0.5.0."""
    job = stored.record
    for each in job.sources or ():
        if each.name == aim.name and aim.takes(
            each.name, each.uid or _uid_of(each, job, lineage), each.owner
        ):
            yield each
    for read in filter(None, (lineage.by_uid.get(each.uid) for each in job.info.reads or ())):
        for column, its in each_link(read.relatives):  # it may have been linked since
            if column != ID and aim.takes(its.name, its.uid, its.owner):
                yield Source(its.name, its.owner, column, read.uid, its.uid)
    unlisted = [(each.collection, each.uid) for each in job.info.reads or () if each.role == "with"]
    for name, uid in unlisted + [(job.info.collection, job.collection_uid)] * (not job.sources):
        if name == aim.name:
            life = lineage.at(name, stored.created)
            if aim.takes(name, uid, life.owner if life else None):
                yield Source(name, aim.owner, ID, uid)


def _uid_of(source: Source, job: Outline | JobRecord, lineage: Lineage) -> str:
    """For a source that release 0.5.0 recorded."""
    if source.column == REPRESENTATIVE and source.name == job.info.collection:
        return job.collection_uid
    life = lineage.by_uid.get(source.through)
    if life and life.name != source.name and source.column in life.relatives:
        return life.relatives[source.column].uid
    return source.through


def _has_groups(table: pa.Table) -> bool:
    """They list the values of rows that the result does not name, so any may be a purged row's."""
    if RESULT_KEY not in (table.schema.metadata or {}):
        return False
    result = outline_of(table)
    return bool(result.groups or result.request.group_parameters)


def _without_other_rows(table: pa.Table) -> pa.Buffer:
    return encode_table(picks_alone(table))


def _has_any(table: pa.Table, part: str, columns: set[str], ids: pa.ChunkedArray) -> bool:
    return any(pc.any(is_among(values, ids)).as_py() for values in _values(table, part, columns))


def _values(table: pa.Table, part: str, columns: set[str]) -> Iterator[pa.ChunkedArray]:
    """All that one of a job's files has of those columns."""

    def is_meant(name: str) -> bool:
        return name.rpartition(".")[2] in columns

    if (NEAREST if part.startswith(AGAINST) else ID) in columns:
        yield from table.columns[:1]
        columns = columns | {REPRESENTATIVE}
    yield from (table[name] for name in filter(is_meant, table.column_names))
    if RESULT_KEY in (table.schema.metadata or {}):
        result = outline_of(table)
        examples = result.examples.members + result.examples.worst
        texts = [group.value for name in filter(is_meant, result.groups) for group in result.groups[name]]
        if any(is_meant(name or "") for name in (result.request.stratify, result.request.balance)):
            texts += [value for value, _ in result.request.group_parameters or ()]
        texts += [each.texts[name] for each in examples for name in filter(is_meant, each.texts)]
        texts += [str(each.id) for each in examples if ID in columns]
        yield pa.chunked_array([texts], pa.large_string())
