"""A submission that refreshes an earlier job. The new job gets its own copy of all that it needs."""

import asyncio
import re
from typing import Any, NamedTuple

import pyarrow as pa
from msgspec import UNSET

from medoid.api.jobs import JOB_ID, Submit, SubmitRefresh
from medoid.api.refresh import earlier_picks, inherited, list_is_gone, lists_to_inherit
from medoid.api.results import json_digest, outline_of
from medoid.catalog.data import BLOBS
from medoid.catalog.etcd import Compare
from medoid.catalog.jobs import JOBS, JobRecord, job_blob
from medoid.catalog.layout import digest_of
from medoid.catalog.purges import PURGES, Purge
from medoid.catalog.tables import Stored
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.snapshots import Snapshot
from medoid.errors import BadRequest, Conflict, Forbidden, NotFound, Unavailable
from medoid.rows.ipc import decode_table

_FROM_FILE = "A .parquet file that --out wrote can be refreshed too"


class Earlier(NamedTuple):
    uid: str = ""
    """Of its collection, unless the result came with the request."""
    still_there: tuple[Compare, ...] = ()
    """No purge has begun, and the files that were read are there. Else purged IDs could come back."""


async def filled_in(data: Data, asked: Submit, team: str) -> tuple[Submit, Earlier]:
    """As if it had come from the earlier result's file, with that job's lists."""
    if not asked.refresh:
        if (asked.refresh_ids, asked.refresh_gains, asked.refresh_represents) != (UNSET,) * 3:
            raise BadRequest("an earlier result's picks need refresh, which names its job")
        return asked, Earlier()
    if asked.ids is not None:
        raise BadRequest("refresh applies to select, not to score")
    if not re.match(JOB_ID, asked.refresh):
        raise BadRequest(f"refresh takes the ID of a job, not {asked.refresh[:100]!r}")
    if not isinstance(asked, SubmitRefresh):
        return asked, Earlier()
    stored = await JOBS.get(data.context.etcd, asked.refresh)
    if not stored:
        raise NotFound(f"there is no job {asked.refresh!r}. {_FROM_FILE}")
    record, info, compares = stored.record, stored.record.info, list[Compare]()
    if info.team != team:
        raise Forbidden(f"the job {info.job!r} belongs to another team. {_FROM_FILE}")
    if info.options:
        raise BadRequest(f"a {info.kind} job has no picks to refresh")
    if info.state == "running":
        raise Conflict(f"the job {info.job!r} is still running")
    if info.failure:
        raise Conflict(f"the job {info.job!r} has no result to refresh: {info.failure.error}. {_FROM_FILE}")
    # A purge searches only the lists of jobs from before it, so it must have been through this one's.
    seen, purges = (
        data.context.etcd.revision,
        await PURGES.scan(data.context.etcd, f"{record.collection_uid}/"),
    )
    if any(_may_reach(each, stored) for each in purges):
        raise Unavailable(f"a purge is still erasing rows that the job {info.job!r} may have picked")
    compares.append(PURGES.none_under(f"{record.collection_uid}/", seen))

    async def read(part: str) -> pa.Table:
        if not (blob := await BLOBS.get(data.context.etcd, job_blob(info, part))):
            raise NotFound(f"the files of the job {info.job!r} have just been erased. {_FROM_FILE}")
        compares.append(BLOBS.unchanged(blob))
        return await asyncio.to_thread(decode_table, await data.blobs.read(blob.key))

    table, anew = await read("result"), {name: getattr(asked, name) for name in asked.named}
    result = outline_of(table)
    fields: dict[str, Any] = inherited(result, anew) | anew | {"job": asked.job}
    if record.allow_unjudged and "allow_unjudged" not in anew:
        fields["allow_unjudged"] = True
    for name in lists_to_inherit(result, anew):
        if name == "given" and result.given_where:
            raise list_is_gone(name, "its list has the rows that passed --given-where then", result)
        if name not in record.attachments:
            raise list_is_gone(name, "a purge has erased its list")
        fields[name] = (await read(name)).column(0)
    gains, represents = (column.to_numpy() for column in table.columns[1:3])
    fields |= {"refresh_ids": table.column(0), "refresh_gains": gains, "refresh_represents": represents}
    return Submit(**fields), Earlier(record.collection_uid, tuple(compares))


def _may_reach(purge: Stored[Purge], job: Stored[JobRecord]) -> bool:
    """A job can still begin on a snapshot that the purge is about to retire."""
    is_later = purge.record.bounded and job.record.epoch > purge.record.through
    return not (purge.record.erased or (is_later and job.created > purge.created))


def picks_of(asked: Submit, earlier: Earlier, snapshot: Snapshot) -> tuple[pa.Table, str]:
    """The job's list "refresh", and its digest."""
    if earlier.uid not in ("", snapshot.uid):  # a purge of that collection would not search this job
        raise BadRequest(f"the job {asked.refresh!r} ran on another collection. {_FROM_FILE}")
    columns = asked.refresh_ids, asked.refresh_gains, asked.refresh_represents
    filled: list[Any] = [[] if each is UNSET else each for each in columns]
    ids, gains, represents = filled
    picks = earlier_picks(ids, gains, represents, snapshot.schema)
    return picks, digest_of(*map(json_digest, picks.columns))
