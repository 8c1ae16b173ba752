"""A job that the last release accepted, as one of this release."""

import itertools
from collections.abc import Sequence
from typing import Any

import msgspec
import pyarrow as pa
from msgspec import UNSET
from msgspec.structs import asdict, replace

from medoid.api.jobs import Submit
from medoid.catalog.data import BLOBS
from medoid.catalog.etcd import Etcd
from medoid.catalog.jobs import JOBS, JobRecord, job_blob
from medoid.catalog.layout import digest_of
from medoid.coordinator.jobs.driver import Stuck
from medoid.jobs.plan import ALGORITHM_VERSION
from medoid.jobs.request import AUTO, PARAMETERS, Request

_ADOPTED = "adopted."  # starts its digest
_LEFT_OUT_OR_NULL = ("min_gain", "candidates", "represent", "balance", "stratify")


def under_this_algorithm(record: JobRecord) -> JobRecord:
    """It gets a digest that no output of the other version has, nor a job that was submitted otherwise."""
    if record.algorithm == ALGORITHM_VERSION:
        return record
    digest = _ADOPTED + digest_of(ALGORITHM_VERSION, record.digest, record.submission)
    return replace(record, algorithm=ALGORITHM_VERSION, digest=digest)


def is_adopted(record: JobRecord) -> bool:
    return record.digest.startswith(_ADOPTED)


async def start_over(store: Etcd, record: JobRecord, answers: Sequence[str]) -> None:
    """Once: record the new version, and delete the other's files whose names start like `answers`."""
    info = record.info
    while is_adopted(record) and (stored := await JOBS.get(store, info.job)):
        now = stored.record
        if now.work != record.work or now.info.state != "running" or now.algorithm == record.algorithm:
            return
        useless = [BLOBS.delete_under(job_blob(info, start)) for start in answers]
        await store.txn([JOBS.unchanged(stored)], [JOBS.put(info.job, record), *useless])


def may_hide_auto(record: JobRecord) -> bool:
    """Version 2 recorded its own number in place of `auto`, and this one would choose another."""
    request = record.info.request
    return record.algorithm == 2 and (request.gamma, request.threshold) != (None, None)


def as_submitted(record: JobRecord, request: Request, lists: dict[str, pa.Table]) -> Request:
    """With `auto` again, if its sender said so. Only the submission's digest tells, so this rebuilds that."""
    info, name, where = record.info, PARAMETERS[request.objective], request.where
    spellings: dict[str, list[Any]] = {field: [value] for field, value in asdict(request).items()}
    spellings |= {field: [UNSET, None] for field in _LEFT_OUT_OR_NULL if getattr(request, field) is UNSET}
    spellings |= {
        "allow_missing_given": [request.allow_missing_given, False],
        "where": [where, *([[where], where[1:-1].split(") and (")] if where else [[]])],
        "given": [None, []],
        "exclude": [None, []],
        "partial": [False, True],
        "snapshot": [info.snapshot, None],
        "routing": [request.routing, None],
        "merge_capacity": [request.merge_capacity, None],
        name: [getattr(request, name), AUTO],
    }
    for field, ids in lists.items():
        spellings[field] = [msgspec.Raw(msgspec.json.encode(ids.column(0).to_pylist()))]
    plain = Submit(collection=info.collection, recompute=record.recompute, timeout=record.timeout)
    # The usual spellings come first, since a try costs as much as the lists are long.
    for places in sorted(itertools.product(*(range(len(each)) for each in spellings.values())), key=sum):
        fields = {field: each[place] for (field, each), place in zip(spellings.items(), places, strict=True)}
        if digest_of(replace(plain, **fields), info.team) == record.submission:
            return replace(request, **{name: fields[name]})
    raise Stuck("the job's coordinator was upgraded before it had finished: submit it again")
