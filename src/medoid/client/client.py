"""The client of a cluster."""

import contextlib
import logging
import re
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from typing import Any, Literal, Self, Unpack

from msgspec import UNSET, UnsetType

from medoid.api.collections import BeginImport, CollectionInfo, ColumnsRead, CreateCollection, Original
from medoid.api.export import Stamp
from medoid.api.headers import USER
from medoid.api.importing import check_placing, new_placing
from medoid.api.jobs import JobInfo
from medoid.api.locations import Allow, LocationInfo, Revoke, folder_url, is_inside, unescaped
from medoid.api.losses import AcceptedLoss
from medoid.api.operations import Status, some_of
from medoid.api.teams import SetTeam, TeamInfo
from medoid.api.top import Top
from medoid.api.transfers import TransferInfo, folder_taken
from medoid.api.usage import DAYS, TeamUsage
from medoid.client.annotating import import_entries
from medoid.client.collection import Collection, checked_name, new_id
from medoid.client.discovery import connect
from medoid.client.exporter import Exported, ExportOptions, export, export_request, this_user
from medoid.client.file_import import FileImport
from medoid.client.importer import PATIENCE_FACTOR, Import, Imported, Part, Progress
from medoid.client.job import Job
from medoid.client.options import FileOptions, Input, file_options, path_list, plain
from medoid.client.status import WAIT, ask, until_healthy
from medoid.client.streams import in_even_pieces
from medoid.client.transfer import Transfer, for_nodes
from medoid.client.transport import PATIENCE, path_of
from medoid.errors import BadRequest, Conflict, Forbidden, NotFound, Unavailable
from medoid.readers.files import PathLike, shown
from medoid.readers.options import read_options
from medoid.readers.source import Source
from medoid.readers.tables.objects import InPython
from medoid.rows.placement import DEFAULT_PLACEMENT_KEY
from medoid.rows.schema import AttributeType, IdType, Schema, VectorType

_log = logging.getLogger(__name__)


class Client:
    """Safe to share between threads.

    Without arguments it finds the cluster as the command line does: through MEDOID_URL and MEDOID_TOKEN, else
    in MEDOID_DIR. It fails over between coordinators, and retries a request for `patience` seconds.
    """

    def __init__(
        self,
        url: str | Sequence[str] | None = None,
        token: str | None = None,
        ca_file: str | None = None,
        *,
        patience: float = PATIENCE,
    ) -> None:
        self._transport = connect(url, token, ca_file)
        self._transport.patience = patience

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._transport.close()

    def create_collection(
        self,
        name: str,
        dim: int,
        *,
        id_type: IdType = "int64",
        vector_type: VectorType = "float32",
        attributes: Mapping[str, AttributeType] | None = None,
        partitions: int | None = None,
        expected_rows: int | None = None,
        split_at: int | None = None,
        placement_key: int = DEFAULT_PLACEMENT_KEY,
    ) -> Collection:
        """A new, empty collection. Its partitions double whenever they average over `split_at` rows.

        `expected_rows` saves the splits on the way there. `partitions`, without `split_at`, fixes the count.
        """
        message = CreateCollection(
            name=checked_name(name),
            dim=plain(dim),
            id_type=id_type,
            vector_type=vector_type,
            attributes=dict(attributes or {}),
            partitions=plain(partitions),
            expected_rows=plain(expected_rows),
            split_at=plain(split_at),
            placement_key=plain(placement_key),
            request_id=new_id(),
        )
        info = self._transport.call("POST", "/v1/collections", CollectionInfo, message)
        return Collection(self._transport, info)

    def collection(self, name: str) -> Collection:
        info = self._transport.call(
            "GET", path_of("collections", checked_name(name)), CollectionInfo, expect=2.0
        )
        return Collection(self._transport, info)

    def dropped_collection(self, name: str) -> Collection:
        """The team's dropped collections of that name, for `delete(ids, purge=True)` and nothing else."""
        path = path_of("collections", checked_name(name))
        return Collection(
            self._transport, self._transport.call("GET", path, CollectionInfo, query={"dropped": True})
        )

    def collections(self) -> list[CollectionInfo]:
        return self._transport.call("GET", "/v1/collections", list[CollectionInfo])

    def drop_collection(self, name: str) -> None:
        """Delete a collection with all its snapshots."""
        self.collection(name).drop()

    def accept_loss(self, name: str, *, keep_outdated: bool = False) -> AcceptedLoss:
        """As `Collection.accept_loss`, and also for the results of a collection that has been dropped."""
        try:
            collection = self.collection(name)
        except NotFound:
            return self._transport.call("POST", path_of("collections", name, "accept-loss"), AcceptedLoss)
        return collection.accept_loss(keep_outdated=keep_outdated)

    def job(self, job_id: str) -> Job:
        return Job(self._transport, self._transport.call("GET", path_of("jobs", job_id), JobInfo, expect=2.0))

    def jobs(self, *, kept: bool = False) -> list[JobInfo]:
        """The last 100 jobs, or the last 1,000 of those that are kept, newest first."""
        query = {"kept": True, "limit": 1_000} if kept else None
        return self._transport.call("GET", "/v1/jobs", list[JobInfo], query=query)

    def status(
        self, *, wait: bool = False, nodes: int | None = None, timeout: float = WAIT, safe: bool = False
    ) -> Status:
        """What is up, and what is wrong. It is not healthy until `nodes` nodes have joined.

        With `wait`, return only once it is healthy, or raise `Unavailable` after `timeout` seconds.
        With `safe` too, processes may stay down, if every file has its copies and nothing needs a person.
        """
        found = until_healthy(partial(ask, self._transport, nodes), timeout if wait else 0, safe)
        if wait and not found.is_well(safe):
            needed = (each for each in found.processes if not each.compute_only)
            silent = [f"{each.name} does not answer" for each in needed if not each.up]
            raise Unavailable(f"the cluster is not healthy: {some_of([*found.problems, *silent])}")
        return found

    def top(self) -> Top:
        """The unfinished jobs, the teams, the queues and the machines. Only an admin sees other teams."""
        return self._transport.call("GET", "/v1/top", Top)

    def usage(self, since: float = DAYS) -> list[TeamUsage]:
        """What this team or, for an admin, each team has used since the day that was so many days ago."""
        return self._transport.call("GET", "/v1/usage", list[TeamUsage], query={"since": since})

    def set_team(
        self, team: str, *, share: float | UnsetType = UNSET, disk: int | UnsetType | None = UNSET
    ) -> TeamInfo:
        """For an admin: set a team's share of the cores, or the bytes that it may keep, with every copy."""
        asked = SetTeam(team=team, share=plain(share), disk=plain(disk))
        return self._transport.call("POST", "/v1/teams", TeamInfo, asked)

    def teams(self) -> list[TeamInfo]:
        """Those for which something is set. Only an admin sees other teams."""
        return self._transport.call("GET", "/v1/teams", list[TeamInfo])

    def import_files(
        self,
        name: str,
        paths: Input,
        *,
        replace: bool = False,
        annotates: str | None = None,
        skip_known: bool = False,
        read_by: Literal["nodes", "client"] | None = None,
        progress: Progress | None = None,
        **options: Unpack[FileOptions],
    ) -> Imported:
        """Load files or folders into a collection, which is created if need be. Run it again to resume.

        The nodes read the files if all lie in the team's locations, unless `read_by` says who must.
        `skip_known` passes over those that a finished import has brought, unless they have changed.
        With `id_from_path`, a file may take the IDs of another of its name only if `replace` is true.
        None of the other file's rows then stay. With `annotates`, the files have only IDs and columns, and
        go into an annotation of that collection.

        A table of Lance, Delta or Iceberg may be given by its path or as its library's object, and so may a
        `pyarrow.dataset` or a LazyFrame. A table's import deletes its earlier rows that it now lacks.
        """
        paths, collection = path_list(paths), self._find(name)
        if parent := annotates or (collection and collection.info.annotates):
            given: dict[str, Any] = {
                **options,
                "replace": replace or None,
                "skip_known": skip_known or None,
                "read_by": read_by,
            }
            return import_entries(
                self._transport, name, collection, self.collection(parent), paths, given, progress
            )
        read_options(given := file_options(options))  # which refuses options that clash
        files = FileImport(self._transport, name, collection, replace, skip_known)

        def target(source: Source) -> Collection:
            return self._target(name, files.found, source.schema, given, source.expected_rows, source.stamp)

        with (
            contextlib.nullcontext() if read_by == "nodes" else files.in_turn()
        ):  # a transfer can take its own
            if done := self._import_by_nodes(files, paths, given, read_by, progress):
                return done
            return files.run(paths, given, files.found.schema if files.found else None, target, progress)

    def _import_by_nodes(
        self,
        files: FileImport,
        paths: list[str],
        options: Mapping[str, Any],
        by: str | None,
        progress: Progress | None,
    ) -> Imported | None:
        """None if this client is to read the files."""
        if not self._is_for_nodes(places := [*paths, *options.get("metadata", ())], by):
            return None
        transfer, asked = None, {**options, "replace": files.replace, "skip_known": files.skip_known}
        try:
            transfer = self._submit_import(
                files.name, paths, asked | ({"turn": files.turn} if files.turn else {})
            )
            done = Imported.by_nodes(
                transfer.attend(lambda info: progress and progress(Imported.by_nodes(info)))
            )
            done.note_others(self.collection(files.name))
            return done
        except Forbidden as refusal:
            has_begun = transfer and transfer.info.import_id
            if by or (has_begun and not self._is_for_nodes(places, None)):  # revoked, to stop it
                raise
            _log.warning(f"this client reads the files itself: {str(refusal).splitlines()[0]}")
            files.found = files.found or self._find(files.name)
            return None
        finally:
            files.is_turn_used = bool(transfer and transfer.info.state in ("running", "done"))

    def submit_import(
        self,
        name: str,
        paths: Input,
        *,
        replace: bool = False,
        skip_known: bool = False,
        **options: Unpack[FileOptions],
    ) -> Transfer:
        """Start `import_files` on the nodes, and return at once."""
        asked = {**file_options(options), "replace": replace, "skip_known": skip_known}
        return self._submit_import(name, path_list(paths), asked)

    def _submit_import(self, name: str, paths: list[str], options: Mapping[str, Any]) -> Transfer:
        asked: dict[str, Any] = {**options, "paths": list(map(str, paths))}
        for each in paths:
            if isinstance(each, InPython) and (version := each.version_with(asked.get("table_version"))):
                asked["table_version"] = version
            if isinstance(each, InPython) and each.sign:
                asked["table_sign"] = each.sign
        asked |= {key: list(map(for_nodes, asked[key])) for key in ("paths", "metadata") if key in asked}
        return self._submit(name, "import", asked, [*asked["paths"], *asked.get("metadata", ())])

    def transfer(self, transfer_id: str) -> Transfer:
        return Transfer(
            self._transport, self._transport.call("GET", path_of("transfers", transfer_id), TransferInfo)
        )

    def transfers(self) -> list[TransferInfo]:
        """The team's imports and exports by the nodes that run, or have ended in the last day."""
        return self._transport.call("GET", "/v1/transfers", list[TransferInfo])

    def locations(self) -> list[LocationInfo]:
        """Where the nodes may read or write for this team. An admin gets every team's."""
        return self._transport.call("GET", "/v1/locations", list[LocationInfo])

    def allow_location(self, *urls: str, team: str, write: bool = False) -> list[LocationInfo]:
        """Let the nodes read, or also write, all that is under these URLs for a team. For admins."""
        asked = Allow(urls=path_list(urls), team=team, write=write)
        return self._transport.call("POST", "/v1/locations", list[LocationInfo], asked)

    def revoke_location(self, *urls: str, team: str) -> list[LocationInfo]:
        asked = Revoke(urls=path_list(urls), team=team)
        return self._transport.call("POST", "/v1/locations/revoke", list[LocationInfo], asked)

    def export(
        self,
        name: str,
        folder: PathLike,
        *,
        write_by: Literal["nodes", "client"] | None = None,
        progress: Callable[[Exported], None] | None = None,
        **options: Unpack[ExportOptions],
    ) -> Exported:
        """Write a `snapshot`, by default a fresh one, as Parquet files that import to the same digest.

        `where` and `columns` choose among its rows and columns, and those of the annotations `with_`.
        The nodes write if the folder or URL lies in one of the team's locations, unless `write_by` says who.
        """
        asked, tell = export_request(folder, options), progress or (lambda state: None)
        if self._is_for_nodes([asked.folder], write_by, write=True):
            transfer = None
            try:
                transfer = self.submit_export(name, folder, **options)
                ended = transfer.attend(lambda info: tell(Exported.by_nodes(info, asked.folder)))
                return Exported.by_nodes(ended, asked.folder)
            except Forbidden as refusal:
                if write_by or (transfer and transfer.info.rows):
                    raise
                _log.warning(f"this client writes the files itself: {str(refusal).splitlines()[0]}")
        for other in self.transfers() if write_by else ():
            if (
                other.state == "running"
                and other.folder
                and other.folder == folder_url(for_nodes(asked.folder))
            ):
                raise folder_taken(other)
        patience = self._transport.patience * PATIENCE_FACTOR
        return export(self.collection, self._is_running, name, asked, patience, tell)

    def _is_running(self, transfer: str) -> bool:
        return self._transport.call("GET", path_of("transfers", transfer, "running"), bool)

    def submit_export(self, name: str, folder: PathLike, **options: Unpack[ExportOptions]) -> Transfer:
        """Start `export` on the nodes, and return at once."""
        asked = export_request(for_nodes(path_list([folder])[0]), options)
        return self._submit(name, "export", asked, [asked.folder], headers={USER: this_user()})

    def _submit(self, name: str, kind: str, asked: object, places: list[str], **options: Any) -> Transfer:
        if any(shown(place) != place for place in places):
            raise Forbidden(
                "a URL with a user or a query is for this client alone: nodes use their own credentials"
            )
        path = path_of("collections", checked_name(name), "transfers", kind)
        return Transfer(self._transport, self._transport.call("POST", path, TransferInfo, asked, **options))

    def copy_collection(
        self,
        name: str,
        to: str,
        *,
        snapshot: str | None = None,
        partitions: int | None = None,
        progress: Progress | None = None,
    ) -> Imported:
        """Copy a snapshot's rows into a new collection, by default with partitions to suit their number."""
        original, target = self.collection(name), self._find(to)
        if parent := original.info.annotates:
            raise BadRequest(
                f"{name!r} is an annotation of {parent!r}, whose partitions it follows. "
                "To copy its entries, export it, and import the files with --annotates"
            )
        unfinished = target.imports() if target else []
        if snapshot is None:  # a copy that was stopped goes on with the snapshot that it began with
            begun = (re.match(rf"copy of {re.escape(name)}@(\S+)", each.source) for each in unfinished)
            snapshot = next((match[1] for match in begun if match), None)
        exists = Conflict(f"collection {to!r} exists already")
        if target and snapshot is None:
            raise exists
        info = original.snapshot() if snapshot is None else original.snapshot_info(snapshot)
        begin = BeginImport(
            fingerprint=f"copy of {info.digest}",
            source=f"copy of {name}@{info.name}",
            copy_of=Original(collection=name, snapshot=info.name),
        )
        if target and begin.fingerprint not in (each.fingerprint for each in unfinished):
            raise exists
        placing = {"partitions": partitions, "placement_key": original.info.placement_key}
        target = self._target(to, target, info.schema, placing, info.rows, may_share=False)

        def feed(partition: int) -> Iterator[Part]:
            patience = self._transport.patience * PATIENCE_FACTOR
            tables = original.read_rows(info.name, partition, patience)
            return ((table, ()) for table in in_even_pieces(tables))

        feeds = [partial(feed, partition) for partition in range(info.partitions)]
        columns = ColumnsRead(original.refresh().id_columns, original.info.left_out_columns)
        return Import(self._transport, target, begin, columns).run(feeds, info.rows, progress)

    def _find(self, name: str) -> Collection | None:
        try:
            return self.collection(name)
        except NotFound:
            return None

    def _target(
        self,
        name: str,
        found: Collection | None,
        schema: Schema,
        options: Mapping[str, Any],
        rows: int,
        stamp: Stamp | None = None,
        may_share: bool = True,
    ) -> Collection:
        """The collection to import into."""
        if found is None:
            try:
                return self.create_collection(
                    name,
                    schema.dim,
                    id_type=schema.id_type,
                    vector_type=schema.vector_type,
                    attributes=schema.attributes,
                    **new_placing(options, rows, stamp),
                )
            except Conflict:  # another import has just created it
                if not may_share:
                    raise
                found = self.collection(name)
        check_placing(
            name, options, found.info.partitions, bool(found.info.split_at), found.info.placement_key
        )
        return found

    def _is_for_nodes(self, paths: Sequence[str], by: str | None, write: bool = False) -> bool:
        if by not in (None, "nodes", "client"):
            raise BadRequest(f"the work is done by 'nodes' or by 'client', not by {by!r}")
        if by or not paths or any(shown(path) != path for path in paths):
            return by == "nodes"
        own = self._transport.call("GET", "/v1/locations", list[LocationInfo], query={"own": True})
        allowed = {unescaped(each.url) for each in own if each.write >= write}
        return all(is_inside(for_nodes(path), allowed) for path in paths)
