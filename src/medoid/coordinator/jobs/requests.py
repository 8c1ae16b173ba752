"""What a job's record lacks, and a file has: a long request, and the reason for a refusal."""

import asyncio
import contextlib
import time
from typing import Any

import msgspec
from msgspec.structs import replace

from medoid.api.jobs import Failure, JobInfo
from medoid.catalog.jobs import REASON, REQUEST, JobRecord, job_blob
from medoid.coordinator.data.cache import Cache
from medoid.coordinator.data.replicas.blobs import Blobs
from medoid.errors import BadRequest, NotFound, Unavailable
from medoid.jobs.request import Request

REFUSED = Failure("the job was refused, and `medoid jobs show` tells why", BadRequest.status)
"""In the record, in place of a reason that may quote a row: no purge reaches etcd's log."""
_GIVEN = f"{REQUEST}-given"
_LONGEST_IN_RECORD = 768  # bytes of JSON
_LONGEST_FIELD = 64
_CACHED_BYTES = 32 << 20
_SHOWN_WITHIN = 1.0  # seconds; a job's state must be known even while its files are out of reach


def set_aside(request: Request) -> tuple[Request, bytes | None]:
    """What goes into the record, and the file if one is needed. A group's name is a row's value."""
    if len(whole := msgspec.json.encode(request)) <= _LONGEST_IN_RECORD and not request.group_parameters:
        return request, None
    outline = {
        name: _stand_in(value)
        for name, value in msgspec.structs.asdict(request).items()
        if isinstance(value, str | tuple) and len(msgspec.json.encode(value)) > _LONGEST_FIELD
    }
    if request.group_parameters:
        outline["group_parameters"] = _stand_in(request.group_parameters)
    return replace(request, **outline), whole


def set_given_aside(info: JobInfo, given_where: str) -> tuple[JobInfo, dict[str, bytes]]:
    """With the filter of its given rows, and the file if that is long."""
    if len(msgspec.json.encode(given_where)) <= _LONGEST_IN_RECORD // 2:
        return replace(info, given_where=given_where), {}
    return replace(info, given_where=_stand_in(given_where)), {job_blob(info, _GIVEN): given_where.encode()}


def for_the_record(info: JobInfo) -> JobInfo:
    """As the reply to a change, which is recorded in etcd, and so must name no group."""
    if not (named := info.request.group_parameters):
        return info
    return replace(info, request=replace(info.request, group_parameters=_stand_in(named)))


def _stand_in(value: str | tuple) -> Any:
    """Of the same type, or the record could not be read. It is no filter and no column."""
    if isinstance(value, str):
        return f"$({len(value):,} characters)"
    names = f"$({len(value)} names)"
    return (names,) if isinstance(value[0], str) else ((names, 0.0),)


class Requests:
    def __init__(self, blobs: Blobs) -> None:
        self._blobs = blobs
        self._cache: Cache[bytes] = Cache(_CACHED_BYTES, len)

    async def whole(self, record: JobRecord) -> Request:
        if not record.request_in_file:
            return record.info.request
        name = job_blob(record.info, REQUEST)
        if record.info.request.group_parameters:  # not from the cache, since a purge takes them out
            return msgspec.json.decode(await self._blobs.read(name), type=Request)
        # After a restore, the record loses them before the file does.
        request = msgspec.json.decode(await self._read(name), type=Request)
        return replace(request, group_parameters=msgspec.UNSET)

    async def given_where(self, info: JobInfo) -> str | msgspec.UnsetType:
        if info.given_where and info.given_where.startswith("$("):
            return (await self._read(job_blob(info, _GIVEN))).decode()
        return info.given_where

    async def _read(self, name: str) -> bytes:
        async def read() -> bytes:
            return bytes(await self._blobs.read(name))

        return await self._cache.get(name, read)

    async def reason(self, info: JobInfo) -> Failure | None:
        """Only for the reply to a GET, since other replies are recorded in etcd."""
        if info.failure == REFUSED:
            with contextlib.suppress(Unavailable, NotFound):
                return msgspec.json.decode(await self._blobs.read(job_blob(info, REASON)), type=Failure)
        return info.failure

    async def shown(self, record: JobRecord, info: JobInfo | None = None) -> JobInfo:
        """The job's `info`, or else the record's, with the whole request if that can be read just now."""
        info = replace(info or record.info, lists=record.lists)
        if info.state == "running":
            info.seconds = max(0, time.time() - info.submitted)
        with contextlib.suppress(Unavailable, NotFound, TimeoutError):
            async with asyncio.timeout(_SHOWN_WITHIN):
                return replace(
                    info, request=await self.whole(record), given_where=await self.given_where(info)
                )
        return info
