"""A collection on a cluster."""

import contextlib
import functools
import json
import logging
import math
import os
import re
import secrets
import time
from collections.abc import Callable, Container, Iterator, Mapping, Sequence
from typing import Any, Unpack

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.api.collections import (
    MAX_BODY,
    MAX_DELETE,
    MAX_LISTS,
    NAME_PATTERN,
    PART_WAITS,
    BeginImport,
    CollectionInfo,
    CreateCollection,
    CreateSnapshot,
    Delete,
    Deleted,
    Export,
    ImportInfo,
    Link,
    Sent,
    Skipped,
    SnapshotInfo,
    Written,
)
from medoid.api.headers import COLLECTION, ID_COLUMNS, LEFT_OUT_COLUMNS, MAX_NOTED_COLUMNS, SENT
from medoid.api.jobs import ARROW, JobInfo, Submit
from medoid.api.losses import AcceptedLoss
from medoid.api.purges import PurgeInfo
from medoid.api.tables import TableInfo
from medoid.api.transfers import KnownFiles
from medoid.api.verdicts import SubmitDedup, SubmitDownsample, SubmitMatch, SubmitVerdicts
from medoid.client.against import FilesToMatch, open_against, rows_to_match
from medoid.client.job import Job
from medoid.client.nearest import exported_from, exports_among
from medoid.client.notes import Note
from medoid.client.options import (
    IdList,
    JobOptions,
    VerdictJobOptions,
    as_ids,
    check_names,
    is_table,
    plain,
    scalars_only,
    split_options,
    with_earlier,
    with_subject,
)
from medoid.client.outside import open_set, read_set, sources_in
from medoid.client.result import Result
from medoid.client.streams import download, in_even_pieces, in_pieces
from medoid.client.transport import Transport, path_of
from medoid.client.verdicts import Verdicts
from medoid.errors import BadRequest, Conflict, Error, Forbidden, NotFound, Unavailable
from medoid.jobs.request import OUTSIDE
from medoid.pool import Pool
from medoid.readers import read_ids
from medoid.readers.files import shown
from medoid.readers.in_memory import in_memory, refuse_repeated_ids
from medoid.rows.attributes import attributes_of, decoded, merge_attributes
from medoid.rows.batches import entries_from_arrays, from_arrays, from_table
from medoid.rows.checks import check_rows
from medoid.rows.describe import Description
from medoid.rows.filters import all_of
from medoid.rows.ids import are_padded, show_id
from medoid.rows.ipc import encode_table
from medoid.rows.placement import last_of_each_id
from medoid.rows.schema import ID, AttributeType, Schema

_log = logging.getLogger(__name__)

_USUAL_SECONDS = 2.0  # a small request that takes longer is also sent to another coordinator
_INTERRUPTED_SECONDS = 10.0  # for which Ctrl-C waits to cancel a job that is being submitted
_BESIDE_IDS = 1 << 20  # bytes, at most, in the body of a delete
_IF_MEANT = "If that is meant, add --allow-unmatched"
_PURGE_POLL = 1.0  # seconds
_SLOWEST_UPLOAD = 2e6  # bytes a second
_CLUSTER_OPTIONS = ("snapshot", "partial", "recompute", "timeout")


def new_id() -> str:
    return secrets.token_hex(12)


def checked_name(name: str) -> str:
    if not (isinstance(name, str) and re.match(NAME_PATTERN, name)):
        raise BadRequest(
            f"{name!r} cannot be a name: use up to 128 letters, digits, '_', '.' and '-', "
            "starting with a letter or a digit"
        )
    return name


class _Once(dict[str, Any]):
    """The query of a write whose ID this client has made, and so no other call has sent."""


def _count_matches(deleted: Deleted) -> int:
    """At least one, if an annotation or a result names any."""
    return sum(each.matched or bool(each.annotations or each.results) for each in deleted.purges)


class Collection:
    """Safe to share between threads. It never stands for a later collection that is given the same name."""

    def __init__(self, transport: Transport, info: CollectionInfo) -> None:
        self._transport = transport
        self.name = info.name
        self.info = info
        """As of the last `refresh`."""
        self._ticket = info.ticket, time.monotonic()
        self._headers = {COLLECTION: info.uid}

    def __repr__(self) -> str:
        if self.info.annotates:
            return f"<Collection {self.name}: annotates {self.info.annotates}>"
        return f"<Collection {self.name}: {self.schema.dim} x {self.schema.vector_type}>"

    @property
    def schema(self) -> Schema:
        return self.info.schema

    def refresh(self) -> CollectionInfo:
        self.info = self._call("GET", reply=CollectionInfo, expect=_USUAL_SECONDS)
        self._ticket = self.info.ticket, time.monotonic()
        return self.info

    def insert(self, ids: Any, vectors: Any = None, **attributes: Any) -> int:
        """Write rows, and return their number once they are durable. Writing an ID again replaces its point.

        Give IDs, a 2-D array and any attributes (a column or one value each). Or give one Arrow table or
        pandas or polars frame, with `id_column=` and `vector_column=` if those are not clear.
        For an annotation, leave the vectors out.
        One bad row refuses them all. More than 16 MB is sent in pieces, which take effect one by one.
        """
        if vectors is not None:
            batch = from_arrays(ids, vectors, attributes)
        elif is_table(ids):
            check_names(attributes, ("id_column", "vector_column"))
            stored = self.schema.attributes
            has_vectors, imported = (
                bool(self.schema.dim),
                () if "id_column" in attributes else self._id_columns,
            )
            batch = from_table(
                in_memory(ids), **attributes, has_vectors=has_vectors, stored=stored, imported=imported
            )
            batch = scalars_only(batch, stored)
        elif not self.schema.dim:
            batch = entries_from_arrays(ids, attributes)
        else:
            raise BadRequest("insert takes IDs and vectors, or one table that holds both")
        if not len(batch):
            return 0
        if batch.column_names == [ID]:  # as when a series of values is taken for the IDs
            raise BadRequest(
                "these are IDs with no column of values, so their entries would be erased. Give "
                "insert(ids, NAME=values) or a table, such as series.reset_index(); or use delete"
            )
        decimals = {
            field.name for field in batch.schema if pa.types.is_decimal(decoded(batch[field.name][:0]).type)
        }
        if decimals - self.schema.attributes.keys():  # they go as floats, unless the attribute has integers
            self.refresh()
        checked_by = self.schema
        refuse_repeated_ids(ids, rows := check_rows(batch, checked_by))
        if len(in_pieces(rows)) == 1:  # the cluster checks it again, as a whole
            self._insert_piece(rows)
            return len(rows)
        if self.refresh().schema.attributes != checked_by.attributes:
            rows = check_rows(batch, self.schema)
        self._insert_pieces(last_of_each_id(rows))  # pieces land in any order
        return len(rows)

    @functools.cached_property
    def _id_columns(self) -> list[str]:
        """Those from which imports took the IDs of its rows, or of the rows that it annotates."""
        rows = self.info
        if parent := rows.annotates:
            with contextlib.suppress(NotFound):
                rows = self._transport.call("GET", path_of("collections", parent), CollectionInfo)
        return rows.id_columns or []

    def _insert_pieces(self, rows: pa.Table) -> None:
        pieces, known = in_pieces(rows), self.schema.attributes
        landed: list[int] = []

        def send(piece: pa.Table) -> None:
            self._insert_piece(piece)
            landed.append(len(piece))

        try:
            # One piece goes ahead to settle the types of new attributes, or to be refused alone.
            if merge_attributes(known, attributes_of(rows.schema)) != known:
                send(pieces.pop(0))
            with Pool(2 * len(self._transport.urls)) as pool:
                list(pool.map(send, pieces))
        except Error as error:
            if landed:
                error.add_note(f"{sum(landed):,} of the {len(rows):,} rows were written before that")
            raise

    def _insert_piece(self, rows: pa.Table) -> None:
        self._ticket = self.send_rows(rows, self._once()).ticket, time.monotonic()

    def send_rows(self, rows: pa.Table, query: Mapping[str, Any], patience: float | None = None) -> Written:
        """One write of checked rows; `query` holds the fields of Write. Most callers want `insert`."""
        body = memoryview(encode_table(rows)).cast("B")
        usual = _USUAL_SECONDS + PART_WAITS * ("part" in query)
        return self._call(
            "POST",
            "rows",
            reply=Written,
            query=query,
            body=body,
            headers={"Content-Type": ARROW},
            patience=patience,
            expect=usual + len(body) / _SLOWEST_UPLOAD,
        )

    def delete(
        self,
        ids: IdList,
        *,
        find_snapshots: bool = True,
        purge: bool = False,
        dry_run: bool = False,
        allow_unmatched: bool = False,
        progress: Callable[[PurgeInfo], None] | None = None,
    ) -> Deleted:
        """Delete points. Earlier snapshots keep them, and the reply names those that do.

        With `purge`, erase them from every snapshot, result and file, and wait for the nodes that answer.
        With `dry_run` too, change nothing: the reply's `purges` say what would be touched.
        Unless `allow_unmatched` is true, a file is refused if it holds no ID, as a failed command leaves it,
        or if it names no row to purge, and does not repeat the IDs of an earlier purge.
        """
        asked = Delete([], find_snapshots, purge, dry_run)
        if not isinstance(ids, str | os.PathLike):
            return self._delete(as_ids(ids, self.schema, self._read_ids).unique(), asked, progress)
        lists = self._read_ids(os.fspath(ids), is_strict=True)
        self._refuse_stray_spaces(shown(ids), distinct := lists.unique())
        if (lists.num_chunks or purge) and not (len(lists) or allow_unmatched):
            raise BadRequest(f"{shown(ids)} holds no ID to delete. {_IF_MEANT}")
        if purge and not (dry_run or allow_unmatched):
            try:
                self._refuse_misses(shown(ids), lists.chunks)
            except Unavailable:  # a purge is accepted, and waits, where a dry run cannot
                if lists.num_chunks > MAX_LISTS:
                    raise
                return self._purge_unchecked(shown(ids), lists.chunks, asked, progress)
        return self._delete(distinct, asked, progress)

    def _purge_unchecked(
        self, file: str, lists: list[pa.Array], asked: Delete, progress: Callable[[PurgeInfo], None] | None
    ) -> Deleted:
        """The purge itself finds out which lists name no row."""
        lists = [each.unique() for each in lists if len(each)]
        joined, sizes = pa.concat_arrays(lists), list(map(len, lists))
        done = self._delete(joined, msgspec.structs.replace(asked, list_sizes=sizes), progress)
        missed = set.intersection(*(set(each.unmatched_lists) for each in done.purges))
        if missed or (len(lists) == 1 and done.never_purged and not _count_matches(done)):
            others = ", but the rows that the other lists name have been purged" * bool(_count_matches(done))
            raise self._miss(file, lists[min(missed, default=0)], f"that list purged nothing{others}")
        return done

    def _delete(
        self, distinct: pa.Array, asked: Delete, progress: Callable[[PurgeInfo], None] | None
    ) -> Deleted:
        total, ends = Deleted(rows=0, ticket=self._ticket[0]), np.cumsum([0, *asked.list_sizes])
        for start, stop in _requests_for(distinct):
            ids, sizes = distinct[start:stop], np.diff(ends.clip(start, stop))
            message = msgspec.structs.replace(asked, ids=ids.to_pylist(), list_sizes=sizes.tolist())
            try:
                part = self._call("POST", "deletes", reply=Deleted, message=message, query=self._once())
            except Conflict as error:
                if not (start and asked.purge) or asked.dry_run:
                    raise
                raise Conflict(f"{error}. The first {start:,} IDs are being purged already") from None
            held = {name: total.snapshots.get(name, 0) + count for name, count in part.snapshots.items()}
            total = Deleted(
                rows=total.rows + part.rows,
                ticket=part.ticket,
                snapshots=total.snapshots | held,
                more_automatic=max(total.more_automatic, part.more_automatic),
                unchecked=list(dict.fromkeys(total.unchecked + part.unchecked)),
                purges=total.purges + part.purges,
                never_purged=total.never_purged or part.never_purged,
            )
        return msgspec.structs.replace(
            total, purges=[self._await_purge(each, progress) for each in total.purges]
        )

    def _matched(self, ids: pa.Array) -> int:
        tried = self.delete(ids, purge=True, dry_run=True)
        count = _count_matches(tried)
        if not count and any(each.waits_for_annotations or each.waits_for_jobs for each in tried.purges):
            raise Unavailable("what may hold these IDs cannot be searched just now")
        return count

    def _refuse_misses(self, file: str, lists: list[pa.Array]) -> None:
        """Lists that name no row must have been purged: with the others, before those came, or one by one."""

        def are_new(some: list[pa.Array]) -> bool:
            return self.delete(pa.concat_arrays(some), purge=True, dry_run=True).never_purged

        missed = [each for each in lists if len(each) and not self._matched(each)]
        if missed and are_new(lists) and are_new(missed):
            for each in (each for each in missed if are_new([each])):
                raise self._miss(file, each)

    def _miss(self, file: str, ids: pa.Array, outcome: str = "nothing was purged") -> BadRequest:
        return BadRequest(
            f"{file}: the list that begins with {show_id(ids[0].as_py())} names no row of {self.name!r} and "
            f"repeats no purge on record, so {outcome}. Check how the IDs are spelled. {_IF_MEANT}"
        )

    def _refuse_stray_spaces(self, file: str, ids: pa.Array) -> None:
        padded = ids.filter(are_padded(ids))
        if len(padded) and self._matched(pc.utf8_trim_whitespace(padded)) > self._matched(padded):
            raise BadRequest(
                f"{file}: nothing was deleted, since IDs such as {show_id(padded[0].as_py())} have a space "
                "at an end, and would have matched more rows without it; remove the spaces"
            )

    def _read_ids(self, path: str, is_strict: bool = False) -> pa.ChunkedArray:
        info = self.refresh()  # an import may have brought other columns since
        is_strict = (is_strict and bool(info.id_columns)) or info.left_out_columns is None
        schema, unstored = info.schema, info.left_out_columns or ()
        return read_ids(path, schema.id_type, None, schema.attributes, info.id_columns, is_strict, unstored)

    def _await_purge(self, info: PurgeInfo, progress: Callable[[PurgeInfo], None] | None) -> PurgeInfo:
        while info.state in ("erasing", "collecting"):
            if progress:
                progress(info)
            time.sleep(_PURGE_POLL)
            info = self._call("GET", "purges", info.purge, reply=PurgeInfo, expect=_USUAL_SECONDS)
        if info.waits_for_backups and info.state == "waiting":
            raise Unavailable(f"the purge cannot finish yet: {info.explained()}")
        return info

    def _once(self) -> dict[str, Any]:
        """What makes a new write take effect once, however often it is sent."""
        if time.monotonic() - self._ticket[1] > self.info.request_window / 10:
            self.refresh()
        return _Once(request_id=new_id(), ticket=self._ticket[0])

    def annotate(self, name: str, attributes: Mapping[str, AttributeType] | None = None) -> "Collection":
        """A new, empty annotation of this collection, which the caller's team owns."""
        message = CreateCollection(
            name=checked_name(name),
            annotates=self.name,
            attributes=dict(attributes or {}),
            request_id=new_id(),
        )
        info = self._transport.call("POST", "/v1/collections", CollectionInfo, message, headers=self._headers)
        return Collection(self._transport, info)

    def link(self, name: str, *, uid: str | None = None) -> None:
        """Say that this annotation's `nearest` holds that collection's IDs, so that its purges reach them."""
        self._call("POST", "link", message=Link(to=checked_name(name), uid=uid))

    def snapshot(self, name: str | None = None, *, partial: bool = False) -> SnapshotInfo:
        """Name the rows as they are now. A snapshot without a name is automatic, and expires."""
        message = CreateSnapshot(
            name=None if name is None else checked_name(name), partial=partial, request_id=new_id()
        )
        try:
            return self._call("POST", "snapshots", reply=SnapshotInfo, message=message)
        except Forbidden:
            if name is not None:
                raise
        return self._call("GET", "fresh-snapshot", reply=SnapshotInfo, query={"partial": partial or None})

    def snapshots(self) -> list[SnapshotInfo]:
        """Oldest first."""
        return self._call("GET", "snapshots", reply=list[SnapshotInfo])

    def snapshot_info(self, name: str) -> SnapshotInfo:
        for info in self._call("GET", "snapshots", reply=list[SnapshotInfo], query={"name": name}):
            if info.name == name:
                return info
        raise NotFound(f"collection {self.name!r} has no snapshot {name!r}")

    def read_rows(
        self, snapshot: str, partition: int | None = None, patience: float | None = None
    ) -> Iterator[pa.Table]:
        """A snapshot's rows, or one partition's, a piece at a time."""
        return self.read_some(snapshot, Export(partition=plain(partition)), patience)

    def read_some(self, snapshot: str, asked: Export, patience: float | None = None) -> Iterator[pa.Table]:
        path, query = (
            path_of("collections", self.name, "snapshots", snapshot, "rows"),
            msgspec.to_builtins(asked),
        )
        if query.keys() <= {"partition", "count"}:
            return download(self._transport, path, query, patience, self._headers)
        headers = {"Content-Type": "application/json", **self._headers}
        return download(self._transport, path, None, patience, headers, msgspec.json.encode(asked))

    def delete_snapshot(self, name: str) -> None:
        self._call("DELETE", "snapshots", name)

    def describe(
        self, snapshot: str | None = None, *, partial: bool = False, with_: str | Sequence[str] | None = None
    ) -> Description:
        """Rows, attribute types, nulls and common values: of a snapshot, or of the rows as they are now."""
        names = with_ if isinstance(with_, str | None) else ",".join(with_)
        query = {"snapshot": snapshot, "partial": partial or None, "with": names or None}
        return self._call("GET", "describe", reply=Description, query=query)

    def imports(self) -> list[ImportInfo]:
        """The unfinished imports."""
        return self._call("GET", "imports", reply=list[ImportInfo])

    def begin_import(
        self, begin: BeginImport, id_columns: list[str] | None = None, left_out: list[str] | None = None
    ) -> ImportInfo:
        """For `send_rows` in parts. Most callers want `Client.import_files`."""
        noted = {ID_COLUMNS: id_columns, LEFT_OUT_COLUMNS: left_out}
        texts = {name: json.dumps(names) for name, names in noted.items()}
        headers = {name: text for name, text in texts.items() if len(text) <= MAX_NOTED_COLUMNS}
        return self._call("POST", "imports", reply=ImportInfo, message=begin, headers=headers)

    def delete_during(self, import_id: str, ids: list[int | str], patience: float, request_id: str) -> None:
        """One delete, which takes effect with that import."""
        message = Delete(ids, find_snapshots=False, during=import_id)
        query = {"request_id": request_id}
        self._call("POST", "deletes", reply=Deleted, message=message, query=query, patience=patience)

    def known_files(self) -> dict[str, str]:
        """The marks of the files that finished imports have brought."""
        return self._call("GET", "known-files", reply=KnownFiles).marks

    def tables(self) -> list[TableInfo]:
        """Those of Lance, Delta or Iceberg that have been imported, each with its last version."""
        return self._call("GET", "tables", reply=list[TableInfo])

    def note_files(self, import_id: str, marks: dict[str, str], passed: dict[str, str] | None = None) -> None:
        self._call("POST", "imports", import_id, "files", message=KnownFiles(marks, passed or {}))

    def finish_import(
        self, import_id: str, sent: Sent | None = None, skipped: Sequence[int | str] = ()
    ) -> ImportInfo:
        headers = {SENT: msgspec.json.encode(sent).decode()} if sent else {}
        route, body = ("finish-skipping", Skipped(list(skipped))) if skipped else ("finish", None)
        return self._call(
            "POST", "imports", import_id, route, reply=ImportInfo, message=body, headers=headers
        )

    def abandon_import(self, import_id: str) -> None:
        """Discard an unfinished import, with all that it has staged."""
        self._call("DELETE", "imports", import_id)

    def drop(self) -> None:
        """Delete the collection with all its snapshots."""
        self._call("DELETE", query={"uid": self.info.uid})

    def accept_loss(self, *, keep_outdated: bool = False) -> AcceptedLoss:
        """Give up the files with no copy on any node that is not removed, and say what went. For admins."""
        query = {"keep_outdated": True} if keep_outdated else {}
        return self._call("POST", "accept-loss", reply=AcceptedLoss, query=query)

    def select(
        self,
        k: int | None = None,
        *,
        progress: Callable[[JobInfo], None] | None = None,
        **options: Unpack[JobOptions],
    ) -> Result:
        """The k points that best represent a snapshot; without one, a fresh snapshot."""
        return self.submit(k, **options).wait(progress=progress)

    def score(self, ids: IdList, **options: Unpack[JobOptions]) -> Result:
        """The exact value of any subset, and each point's gain in the given order."""
        return self.submit_score(ids, **options).wait()

    def submit(self, k: int | None = None, **options: Unpack[JobOptions]) -> Job:
        """Start `select` without waiting for it."""
        return self._submit(with_subject(options, k=k))

    def submit_score(self, ids: IdList, **options: Unpack[JobOptions]) -> Job:
        """Start `score` without waiting for it."""
        return self._submit(with_subject(options, ids=ids))

    def dedup(
        self,
        threshold: float | None = None,
        *,
        prefer: str | None = None,
        update: str | None = None,
        **options: Unpack[VerdictJobOptions],
    ) -> Verdicts:
        """Drop near copies: every row is kept, or has a kept row with a cosine of at least `threshold`.

        With `update`, bring that annotation up to date, with the options of the job that saved it.
        """
        return self.submit_dedup(threshold, prefer=prefer, update=update, **options).wait()

    def downsample(self, keep: float | str, **options: Unpack[VerdictJobOptions]) -> Verdicts:
        """Keep so many rows, or a share such as "30%" or 0.3, that represent all rows well."""
        return self.submit_downsample(keep, **options).wait()

    def match(
        self,
        against: Any = None,
        *,
        above: float | None = None,
        below: float | None = None,
        top: int | None = None,
        update: str | None = None,
        **options: Unpack[VerdictJobOptions],
    ) -> Verdicts:
        """Each row's nearest in "COLLECTION[@SNAPSHOT]", or in files, an array or a table, if it passes.

        `update` is as for `dedup`. It needs `against` unless that was a collection, or files that you named.
        """
        return self.submit_match(against, above=above, below=below, top=top, update=update, **options).wait()

    def submit_dedup(self, threshold: float | None = None, **options: Any) -> Job:
        """Start `dedup` without waiting for it."""
        return self._submit_verdicts(SubmitDedup, threshold=threshold, **options)

    def submit_downsample(self, keep: float | str, **options: Any) -> Job:
        """Start `downsample` without waiting for it."""
        return self._submit_verdicts(SubmitDownsample, keep=keep, **options)

    def submit_match(self, against: Any = None, **options: Any) -> Job:
        """Start `match`, and wait only until the cluster has the rows to match against."""
        if against is None and options.get("update") is None:
            raise BadRequest("a match needs --against, unless it is an --update")
        if against is None and (against := self.files_matched(options["update"])) is None:
            return self._submit_verdicts(SubmitMatch, **options)
        if isinstance(against, Collection):
            uid = against.refresh().uid
            job = self._submit_verdicts(SubmitMatch, against=against.name, **options)
            return _reading(job, {"against": uid})
        if isinstance(against, str) and self.names_collection(against):
            return self._submit_verdicts(SubmitMatch, against=against, **options)
        if isinstance(against, str | os.PathLike):
            against = self.files_to_match(against, {}, options.get("update"))
        if isinstance(against, FilesToMatch):
            if annotation := options.get("save_as") or options.get("update"):
                against.note.keep(self.info.uid, checked_name(annotation))
                options["against_note"] = against.note.name
            against = against.source
        if "exported_from" not in options:
            options |= exported_from(against)
        pieces = list(in_even_pieces([rows_to_match(against, self.schema)]))
        job = self._submit_verdicts(SubmitMatch, against_pieces=len(pieces), **options)
        return self._with_pieces(job, {"against": pieces})

    def files_to_match(self, path: Any, reading: Mapping[str, Any], update: str | None) -> FilesToMatch:
        """An update reads them with the options of its annotation's job, unless others are given."""
        if update is None:
            return FilesToMatch.open(path, reading)
        info = self._transport.call("GET", path_of("collections", checked_name(update)), CollectionInfo)
        return FilesToMatch.reopen(path, reading, info)

    def files_matched(self, annotation: str) -> FilesToMatch | None:
        """Those of the match that saved the annotation, opened again, if this user named them."""
        info = self._transport.call("GET", path_of("collections", checked_name(annotation)), CollectionInfo)
        if info.annotates_uid != self.info.uid or not (note := Note.kept_for(info)):
            return None
        try:
            return FilesToMatch(open_against(note.path, note.options), note)
        except BadRequest as error:
            raise BadRequest(
                f"give --against, as the files of {annotation!r} cannot be read: {error}"
            ) from None

    def _with_pieces(self, job: Job, pieces: Mapping[str, list[pa.Table]]) -> Job:
        """Sends them, by their roles."""

        def send(role: str, index: int) -> None:
            path = path_of("jobs", job.id, "against")
            body = memoryview(encode_table(pieces[role][index])).cast("B")
            query = {"piece": index} | ({} if role == "against" else {"role": role})  # 0.6.0 knows no role
            self._transport.call("POST", path, query=query, body=body, headers={"Content-Type": ARROW})

        places = [(role, index) for role, some in pieces.items() for index in range(len(some))]
        try:
            with Pool(2 * len(self._transport.urls)) as pool:
                list(pool.map(lambda place: send(*place), places))
        except BaseException:
            with contextlib.suppress(Error):
                job.cancel()
            raise
        return job

    def names_collection(self, text: str) -> bool:
        """Whether a job takes this `against`, or this outside set, for a collection, and not for files."""
        if not re.match(NAME_PATTERN, name := text.partition("@")[0]):
            return False
        try:
            self._transport.call("GET", path_of("collections", name))
        except NotFound:
            if os.path.exists(text):
                return False
            raise NotFound(f"there is no file {text!r}, and no collection {name!r}") from None
        if os.path.exists(text):
            raise BadRequest(f"{text!r} is both a path and a collection: write ./{text}, or {name}@SNAPSHOT")
        return True

    def _submit_verdicts(self, kind: type[SubmitVerdicts], **options: Any) -> Job:
        options.pop("recompute", None)  # these jobs always do
        check_names(options, [name for name in kind.__struct_fields__ if name not in ("collection", "job")])
        _check_finite(options)
        if kind is SubmitDedup and options["threshold"] is None and options.get("update") is None:
            raise BadRequest("a dedup needs --threshold, unless it is an --update")
        fields = _take_optional(options) | {name: plain(value) for name, value in options.items()}
        return self._send(kind(collection=self.name, job=new_id(), **fields))

    def _submit(self, options: dict[str, Any]) -> Job:
        check_names(options.keys() - {"k", "ids"}, JobOptions.__annotations__)
        options, earlier = with_earlier(options)
        named = {*options, "collection", "job", "list_sizes", "pieces", "exports"}
        _check_finite(options)
        settings = {name: plain(options.pop(name)) for name in _CLUSTER_OPTIONS if name in options}
        settings |= _take_optional(options)
        uids, pieces, exports = self._take_sets(options)
        request, lists = split_options(options, self.schema, self._read_ids)
        message = Submit(
            collection=self.name,
            job=new_id(),
            **settings,
            **msgspec.structs.asdict(request),
            **{name: pa.concat_arrays(ids).to_numpy(False).tolist() for name, ids in lists.items()},
            list_sizes={name: list(map(len, ids)) for name, ids in lists.items() if ids[1:]} or msgspec.UNSET,
            pieces={role: len(pieces[role]) for role in OUTSIDE if role in pieces} or msgspec.UNSET,
            exports=exports or msgspec.UNSET,
        )
        if earlier:
            picks = {f"refresh_{name}": getattr(earlier, name) for name in ("ids", "gains", "represents")}
            message = msgspec.structs.replace(message, **picks)
        job = _reading(self._send(message, named if request.refresh and not earlier else None), uids)
        return self._with_pieces(job, pieces) if pieces else job

    def _take_sets(
        self, options: dict[str, Any]
    ) -> tuple[dict[str, str], dict[str, list[pa.Table]], list[Link]]:
        """Leaves only names among the options. Gives the uids, and the pieces with what they came from."""
        if "ids" in options and options.pop("avoid_from", None) is not None and not options.get("avoid"):
            options.pop("avoid_threshold", None)  # they steer only the picking
        uids, pieces, exports = {}, {}, []
        for role, source in sources_in(options).items():
            if isinstance(source, Collection):
                options[role], uids[role] = source.name, source.refresh().uid
            elif not (isinstance(source, str) and self.names_collection(source)):
                source = open_set(source, {}) if isinstance(source, str | os.PathLike) else source
                exports += exports_among(source)
                options[role] = None
                pieces[role] = list(in_even_pieces([read_set(role, source, self.schema)]))
        return uids, pieces, exports

    def _send(self, message: Submit | SubmitVerdicts, named: Container[str] | None = None) -> Job:
        """With `named`, only those fields."""
        fields = (each for each in msgspec.structs.fields(message) if named and each.name in named)
        given = {each.encode_name: getattr(message, each.name) for each in fields}
        body = {name: value for name, value in given.items() if value is not msgspec.UNSET} or message
        path = "/v1/jobs" if isinstance(message, Submit) else path_of("jobs", message.kind)
        limit = message.timeout + _USUAL_SECONDS if isinstance(message.timeout, int | float) else math.inf

        def send(limit: float) -> Job:
            info = self._transport.call("POST", path, JobInfo, body, limit=limit, headers=self._headers)
            return Job(self._transport, info)

        try:
            return send(limit)
        except KeyboardInterrupt as interrupt:
            # Nobody else knows the job. It may be accepted yet, so it is sent again, and then cancelled.
            state = "may be running"
            try:
                state = f"is {send(_INTERRUPTED_SECONDS).cancel().state}"
            except Error as error:
                state = "was refused" if isinstance(error, BadRequest) else state
            finally:
                interrupt.add_note(f"job {message.job} {state}")
            raise

    def _call(self, method: str, *parts: str, **options: Any) -> Any:
        options["headers"] = self._headers | options.get("headers", {})
        path, began, in_doubt = path_of("collections", self.name, *parts), time.monotonic(), set[object]()
        try:
            return self._transport.call(method, path, in_doubt=in_doubt, **options)
        except Conflict as refusal:
            window, query = self.info.request_window, options.get("query")
            if not isinstance(query, _Once) or self.refresh().ticket - query["ticket"] < window:
                raise
            # A restore ends every ticket, however new. A copy that got no answer may be in its backup.
            if in_doubt or time.monotonic() - began > window / 2:
                raise Unavailable(refusal) from None
        return self._call(method, *parts, **options | {"query": self._once()})


def _requests_for(ids: pa.Array) -> Iterator[tuple[int, int]]:
    """Where to cut the IDs of a delete, so that each request is within the limits on IDs and on bytes."""
    start = 0
    while start < len(ids):
        count = len(some := ids[start : start + MAX_DELETE])
        if not pa.types.is_integer(ids.type):
            plain, escaped = pc.binary_length(some), pc.count_substring_regex(some, r'[\x00-\x1f"\\]')
            as_json = np.cumsum(plain.to_numpy() + 5 * escaped.to_numpy() + len('"",'), dtype=np.int64)
            count = max(int(as_json.searchsorted(MAX_BODY - _BESIDE_IDS)), 1)
        yield start, start + count
        start += count


def _reading(job: Job, uids: Mapping[str, str]) -> Job:
    """A request has only other collections' names, so the job must show that it reads these very ones."""
    for each in job.info.reads or ():
        if uids.get(each.role, each.uid) != each.uid:
            job.cancel()
            raise NotFound(f"collection {each.collection!r} has been dropped")
    return job


def _take_optional(options: dict[str, Any]) -> dict[str, Any]:
    """Those that are not used are left out."""
    names = "with_", "allow_unjudged", "given_where", "save_as", "update", "priority"
    taken = {name: options.pop(name, None) for name in names}
    taken["allow_unjudged"] = plain(taken["allow_unjudged"]) or None
    taken["given_where"] = all_of(plain(taken["given_where"]))
    for name in (taken[each] for each in ("save_as", "update") if taken[each] is not None):
        checked_name(name)
    return {name: value for name, value in taken.items() if value is not None}


def _check_finite(options: Mapping[str, Any]) -> None:
    for name in ("gamma", "threshold", "min_gain", "timeout", "above", "below", "keep"):
        # JSON would carry these as null, which stands for the default.
        if isinstance(value := plain(options.get(name)), float) and not math.isfinite(value):
            raise BadRequest(f"{name} must be a finite number, not {value}")
