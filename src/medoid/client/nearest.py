"""Whose IDs a column `nearest` holds. Unless the cluster is told, that collection's purges miss them."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import islice
from typing import NamedTuple

import msgspec
import pyarrow as pa

from medoid.api.collections import Link
from medoid.api.export import SOURCE_KEY
from medoid.api.jobs import JobInfo
from medoid.api.verdicts import VERDICTS_KEY, Verdicts
from medoid.client.job import Job
from medoid.client.transport import Transport
from medoid.errors import BadRequest, NotFound
from medoid.readers.files import reading
from medoid.readers.formats import format_of
from medoid.readers.source import Source
from medoid.rows.annotating import NEAREST
from medoid.rows.schema import ID

_COMPARED = 100_000  # rows of the files, and of each answer


def exports_among(rows: object) -> list[Link]:
    """The collections of which there are exports among the files, or of which a table was read from one."""
    if isinstance(rows, pa.Table):
        metadata: Iterable[dict[bytes, bytes]] = [rows.schema.metadata or {}]
    else:
        metadata = _metadata(rows) if isinstance(rows, Source) else []
    uids = defaultdict[str, set[str]](set)
    for noted in (each.get(SOURCE_KEY, b"").decode(errors="replace").split("@") for each in metadata):
        if len(noted) == 3:
            uids[noted[0]].add(noted[2])
    return [Link(to=name, uid=min(its) if len(its) == 1 and all(its) else None) for name, its in uids.items()]


def exported_from(rows: object) -> dict[str, object]:
    """A match's options that name those."""
    if len(links := exports_among(rows)) != 1:
        return {"exports": links} if links else {}
    return {"exported_from": links[0].to} | ({"exported_uid": links[0].uid} if links[0].uid else {})


class Links(NamedTuple):
    sure: set[Link]
    erased: list[frozenset[Link]]
    """Unless some answer fits the files: those of each match whose answer is gone, latest first."""
    rivals: tuple[str, ...] = ()
    """The collections of which the files may equally well be the answer."""


def links_of(transport: Transport, source: Source, parent: str) -> Links:
    """By the files' own word, or else by the recent match that they agree with."""
    try:
        noted = [
            msgspec.json.decode(each[VERDICTS_KEY], type=Verdicts)
            for each in _metadata(source)
            if VERDICTS_KEY in each
        ]
    except msgspec.DecodeError as error:
        raise BadRequest(f"a file's record of its job is damaged: {error}") from None
    if not noted:
        return _agreeing(transport, source, parent)
    return Links({link for figures in noted for link in _links(figures)}, [])


def _links(job: Verdicts | JobInfo) -> Iterator[Link]:
    yield from (Link(to=each.collection, uid=each.uid) for each in job.reads or () if each.role == "against")
    yield from job.exports or ()
    if job.exported_from:
        yield Link(to=job.exported_from, uid=job.exported_uid or "")


def _agreeing(transport: Transport, source: Source, parent: str) -> Links:
    """What the matches ran against that gave all of the files' rows, if only one thing fits."""
    batches = (rows for index in range(len(source.files)) for rows, _ in source.batches(index))
    own = dict(_pairs((rows for rows in batches if NEAREST in rows.column_names), ID))
    given, exact = defaultdict[frozenset[Link], set[str]](set), set[frozenset[Link]]()
    erased, is_unlinked = list[frozenset[Link]](), False
    for info in transport.call("GET", "/v1/jobs", list[JobInfo], query={"limit": 1_000}):
        if (info.kind, info.collection) == ("match", parent) and _had_answer(info):
            try:
                answer = Job(transport, info).wait()
                its = _if_agreeing(_pairs(answer.tables(), "id"), own)
            except NotFound:
                erased.append(frozenset(_links(info)))
                continue
            is_unlinked |= its >= own.keys() and not any(_links(answer))
            if (both := its.intersection(own)) and (links := frozenset(_links(answer))):
                given[links].update(own if len(its) == _COMPARED else both)  # the others may come later
                exact.update([links] * (its == own.keys()))
    fitting = exact or {links for links, rows in given.items() if len(rows) == len(own)}
    # The purge of a collection also reaches its dropped namesakes, so the latest match stands for all.
    names = tuple(sorted({link.to for links in fitting for link in links}))
    if len(names) == 1 or len(fitting) == 1:
        return Links(set(next(filter(fitting.__contains__, given))), [])
    return Links(set(), [] if fitting or is_unlinked else erased, names)


def _had_answer(info: JobInfo) -> bool:
    """One that was erased or lost is refused as not found."""
    return info.state == "done" or bool(info.failure and info.failure.status == NotFound.status)


def _pairs(tables: Iterable[pa.Table], ids: str) -> Iterator[tuple[str, str]]:
    columns = (
        (table[name][:_COMPARED].cast(pa.string()).to_pylist() for name in (ids, NEAREST)) for table in tables
    )
    return islice((pair for each in columns for pair in zip(*each, strict=True)), _COMPARED)


def _if_agreeing(pairs: Iterable[tuple[str, str]], own: dict[str, str]) -> set[str]:
    """Their IDs, or none if any has another nearest one."""
    ids = set()
    for one, nearest in pairs:
        if own.get(one, nearest) != nearest:
            return set()
        ids.add(one)
    return ids


def _metadata(source: Source) -> Iterator[dict[bytes, bytes]]:
    import pyarrow.parquet as pq  # slow to import

    files = (shard.vectors.file for shard in source.files)
    for file in (each for each in files if format_of(each) == "Parquet"):
        with reading(file.name), file.open() as opened:
            metadata = pq.read_schema(opened).metadata
        yield metadata or {}
