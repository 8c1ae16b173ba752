"""Lance tables, by pylance. A piece is a fragment."""

import os
import posixpath
import re
import tempfile
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import quote

import pyarrow as pa

from medoid.api.tables import TableInfo, TableVersion
from medoid.errors import BadRequest, Forbidden
from medoid.readers import listing
from medoid.readers.files import file_at, name_of
from medoid.readers.known import digest
from medoid.readers.reader import Reader
from medoid.readers.tables.table import (
    Piece,
    Rows,
    Table,
    by_library,
    is_confined,
    library,
    location_of,
    lost_index,
    plain_schema,
    top_level,
)
from medoid.readers.typed_tables import TypedReader

MANIFEST = re.compile(r"_versions/([0-9]+)\.manifest")
_BRANCHES = re.compile("/tree(?=/)")
_RANDOM = re.compile(r"data/([0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}|[01]{24}[0-9a-f]{26})\.lance")
_LAST = (1 << 64) - 1  # from which newer tables count their manifests down
_STORES = {
    "s3": "s3",
    "s3a": "s3",
    "gs": "gs",
    "gcs": "gs",
    "abfs": "az",
    "az": "az",
    "oss": "oss",
    "hf": "hf",
}
_READ_AHEAD = 1 << 26  # bytes; by default it is 2 GB
_VECTORS_AT_ONCE = 512  # the allocator keeps what each of its threads has freed


class LanceRows(Rows, frozen=True):
    root: str
    manifest: str
    fragment: int | None
    """None if the table has no rows."""
    files: list[str]
    count: int
    """As its metadata has it, for a node of release 0.7.0. Early releases of Lance got that wrong."""

    def reader(self, piece: Piece, vector_column: str | None, has_vectors: bool) -> Reader:
        return _Reader(piece, self, vector_column, has_vectors)


class _Version:
    """As a client holds it open. The library cannot renew a store's keys, so new ones open it again."""

    def __init__(self, open_at: Callable[..., Any], address: Callable[[], dict[str, Any]] = dict) -> None:
        self._open_at, self._address, self._lock = open_at, address, threading.Lock()
        self._used: dict[str, Any] | None = None

    def now(self) -> tuple[Any, list[Any]]:
        """The data set and its fragments."""
        with self._lock:
            if (address := self._address()) != self._used:
                dataset = self._open_at(**address)
                self._used, self._open = address, (dataset, dataset.get_fragments() or [None])
            return self._open


class _Reader(TypedReader):
    def __init__(self, piece: Piece, rows: LanceRows, vector_column: str | None, has_vectors: bool) -> None:
        self._piece, self._own = piece, rows
        super().__init__(piece, vector_column, has_vectors)

    @contextmanager
    def _fragment(self) -> Iterator[tuple[Any, Any]]:
        """With its data set."""
        piece, own = self._piece, self._own
        with by_library("Lance", piece.name), ExitStack() as stack:
            if piece.held:
                version, place = piece.held
                dataset, fragments = version.now()
                fragment = fragments[place] if place < len(fragments) else None
            else:
                dataset = stack.enter_context(_opened(piece.filesystem, own.root, own.manifest, own.files))
                fragment = None if own.fragment is None else dataset.get_fragment(own.fragment)
            if digest(_facts(dataset, fragment)) != piece.changed:
                raise BadRequest("it has changed while it was read")
            yield dataset, fragment

    def _infer_schema(self) -> pa.Schema:
        with self._fragment() as (dataset, fragment):
            self.rows = fragment.count_rows() if fragment else 0
            fields = (
                pa.field(each.name, pa.large_binary()) if _is_blob(each) else each for each in dataset.schema
            )
            return plain_schema(pa.schema(fields, dataset.schema.metadata))

    def _batches(self, columns: list[str], rows: int) -> Iterator[pa.RecordBatch]:
        done, failed_at = 0, None
        while True:
            try:
                for batch in self._batches_from(done, columns, rows):
                    done += len(batch)
                    yield batch
                return
            except BadRequest:  # the keys may have expired since the fragment was opened
                if failed_at == done or listing.is_local(self._piece.filesystem):
                    raise
                failed_at = done

    def _batches_from(self, first: int, columns: list[str], rows: int) -> Iterator[pa.RecordBatch]:
        if self._own.fragment is None:
            return
        with self._fragment() as (dataset, fragment):
            names = top_level(self._schema, columns)
            for name in (name for name in names if _is_blob(dataset.schema.field(name))):
                raise BadRequest(f"column {name!r} holds blobs, which are not read")
            has_lists = any(pa.types.is_nested(self._schema.field(name).type) for name in names)
            yield from fragment.to_batches(
                columns=names,
                offset=first or None,
                batch_size=min(rows, _VECTORS_AT_ONCE) if has_lists else rows,
                batch_readahead=2,
                io_buffer_size=_READ_AHEAD,
            )


class Lance(Table):
    def __init__(
        self, version: _Version, filesystem: Any, root: str, location: str, manifests: dict[int, str]
    ) -> None:
        """`manifests` are by version. Only the nodes need them."""
        dataset, fragments = version.now()
        self.at = TableVersion("Lance", location, str(dataset.version))
        self._version, self._place, self._manifests = version, (filesystem, root), manifests
        self.pieces, self._files, numbers, stated = [], list[str](), set[int | None](), 0
        self.written = []
        for place, fragment in enumerate(fragments):
            files = _files_of(fragment, is_confined(filesystem)) if fragment else []
            number, count = (fragment.fragment_id, _stated_rows(fragment)) if fragment else (None, 0)
            rows = LanceRows(root, manifests.get(dataset.version, ""), number, files, count)
            path, name = f"{root}/{number}", posixpath.join(location, *files[:1])
            if number in numbers:  # as earlier releases of Lance allowed
                if is_confined(filesystem):
                    raise Forbidden("this table of Lance repeats a fragment's ID, so only a client reads it")
                path += f".{place}"
            numbers.add(number)
            held = None if is_confined(filesystem) else (version, place)
            self.pieces.append(Piece.at(filesystem, path, name, _facts(dataset, fragment), rows, held))
            self._files += map(digest, files[:1])
            stated += count
            chosen = [each for each in files if each.startswith("data/") and not _RANDOM.fullmatch(each)]
            self.written.append([_edition(filesystem, f"{root}/{each}", dataset) for each in chosen])
        self.lost_index = lost_index(dataset.schema, stated)
        self.signs = [self._files[0] if self._files else "", stamp_of(dataset)]

    def continues(self, version: str, signs: Sequence[str]) -> bool | None:
        """It has no ID, but each version has its time. A file's name can only raise a doubt."""
        if version == self.at.version:
            return self.signs[1] == signs[1]
        with by_library("Lance", self.at.location):
            number, filesystem, (dataset, _) = int(version), self._place[0], self._version.now()
            known = self._manifests or {each["version"]: "" for each in dataset.version_refs()}
            if number not in known:
                return None if number < max(known) or signs[0] in self._files else False
            if not is_confined(filesystem):
                return stamp_of(dataset.checkout_version(number)) == signs[1]
            with _opened(*self._place, known[number]) as earlier:
                return stamp_of(earlier) == signs[1]

    def may_be_copy_of(self, other: TableInfo) -> bool:
        continues = self.continues(other.table.version, other.signs)
        return other.signs[0] in self._files if continues is None else continues


def open_lance(filesystem: Any, root: str, names: Sequence[str], version: str | None) -> Lance:
    """`names` are those of its manifests."""
    lance = library("Lance", is_for_nodes=is_confined(filesystem))
    manifests = {_version_of(name): name for name in names}
    number = max(manifests) if version is None else int(version) if re.fullmatch("[0-9]+", version) else None
    if version is not None and (number is None or _has_tag(filesystem, root, version)):
        tag = _tag(filesystem, root, manifests[max(manifests)], version)
        if number in manifests and (tag["version"], tag.get("branch")) != (number, None):
            raise BadRequest(
                f"{version} is both a version and a tag, which is on version {tag['version']}. A number that "
                f"begins with a zero is no such tag: give 0{version} or 0{tag['version']}"
            )
        if tag.get("branch") and is_confined(filesystem):
            raise Forbidden(f"the tag {version!r} is on a branch, which only a client reads")
        number = tag["version"] if is_confined(filesystem) else None
    if number is not None and number not in manifests:
        raise BadRequest(f"it has no version {version}; it has {min(manifests)} to {max(manifests)}")
    location = location_of(filesystem, root)
    if number is None or not is_confined(filesystem):
        open_at = partial(lance.dataset, version=version if number is None else number)
        own = _Version(open_at, partial(_address, filesystem, root))
        return Lance(own, filesystem, root, location + branch_of(own.now()[0]), {})
    with _opened(filesystem, root, manifests[number]) as dataset:
        return as_lance(dataset, filesystem, root, location, manifests)


def as_lance(dataset: Any, filesystem: Any, root: str, location: str, manifests: dict[int, str]) -> Lance:
    return Lance(_Version(lambda: dataset), filesystem, root, location, manifests)


def _has_tag(filesystem: Any, root: str, name: str) -> bool:
    """A branch has the tags of its table."""
    for top in root, *(root[: each.start()] for each in _BRANCHES.finditer(root)):
        with suppress(Forbidden, PermissionError):
            if listing.is_there(filesystem, f"{top}/_refs/tags/{name}.json"):
                return True
    return False


def _tag(filesystem: Any, root: str, newest: str, name: str) -> dict[str, Any]:
    if not is_confined(filesystem):
        tags = library("Lance").dataset(**_address(filesystem, root)).tags.list()
    elif listing.is_there(filesystem, f"{root}/{(file := f'_refs/tags/{name}.json')}"):
        with _opened(filesystem, root, newest, [file]) as dataset:
            tags = dataset.tags.list()
    elif _has_tag(filesystem, root, name):
        raise Forbidden(f"the tag {name!r} lies above this branch, so only a client reads it")
    else:
        tags = {}
    if name not in tags:
        raise BadRequest(f"it has no version {name!r}: give a number or a tag")
    return tags[name]


def branch_of(dataset: Any) -> str:
    """What its URI lacks if a branch is checked out, which the library does not tell."""

    def is_on(branch: str | None) -> bool:
        try:
            return stamp_of(dataset.checkout_version((branch, dataset.version))) == stamp_of(dataset)
        except (OSError, ValueError):
            return False

    branches = list(dataset.branches.list())
    if (
        not branches
        or is_on(None)
        or dataset.uri.rstrip("/").endswith(tuple(f"/tree/{each}" for each in branches))
    ):
        return ""
    for branch in filter(is_on, branches):
        return f"/tree/{branch}"
    raise BadRequest("its version is on none of the table's branches any more")


@contextmanager
def _opened(filesystem: Any, root: str, manifest: str, files: Sequence[str] = ()) -> Iterator[Any]:
    """For the nodes. The library opens files by itself, so on a disk it gets a folder with only these.

    Each is a link to a descriptor that has been checked, which no later link in the table can change.
    """
    lance = library("Lance", is_for_nodes=True)
    for name in [manifest, *files]:
        if {"", ".", ".."} & {*name.split("/")} or re.search(r"[%\\?#]", name):
            raise Forbidden(f"the table names a file {name!r}, which may lie outside its folder")
        filesystem.check(f"{root}/{name}")
    if not listing.is_local(filesystem):
        yield lance.dataset(**_address(filesystem, root), version=_version_of(manifest))
        return
    with tempfile.TemporaryDirectory(prefix="medoid-") as folder, ExitStack() as stack:
        for name in {manifest, *files}:
            opened = stack.enter_context(filesystem.open(f"{root}/{name}", "rb"))
            (link := Path(folder, name)).parent.mkdir(parents=True, exist_ok=True)
            link.symlink_to(f"/proc/{os.getpid()}/fd/{opened.fileno()}")
        try:
            dataset = lance.dataset(folder, version=_version_of(manifest))
        except (OSError, ValueError):
            if _BRANCHES.search(os.path.realpath(root)):  # which need the folder of their table
                raise Forbidden("this may be a branch of a Lance table, which only a client reads") from None
            raise
        yield dataset


def _address(filesystem: Any, root: str) -> dict[str, Any]:
    """It must reach the store that fsspec does, which has ways of its own to be told of one."""
    if listing.is_local(filesystem):
        return {"uri": root}
    scheme, _, rest = filesystem.unstrip_protocol(root).partition("://")
    if scheme not in _STORES:
        refusal = Forbidden if is_confined(filesystem) else BadRequest
        raise refusal(
            f"a table of Lance is read only from a disk or a bucket, not from {name_of(filesystem, root)}"
        )
    # The library decodes a URL. Only for S3 is it known to do so just once, so that no key leads up.
    if "s3" not in scheme and is_confined(filesystem) and re.search(r"[%\\?#]", rest):
        raise Forbidden(f"the name of {name_of(filesystem, root)} has signs which only a client reads")
    return {
        "uri": f"{_STORES[scheme]}://{quote(rest, safe='/@=:')}",
        "storage_options": _of_s3(filesystem) if "s3" in scheme else None,
    }


def _of_s3(filesystem: Any) -> dict[str, str]:
    from fsspec.asyn import sync

    async def keys() -> Any:
        found = await filesystem.session.get_credentials()
        return found and await found.get_frozen_credentials()

    endpoint, region = filesystem.s3.meta.endpoint_url, filesystem.s3.meta.region_name
    is_usual = re.fullmatch(r"https://s3(\.[-\w]+)?\.amazonaws\.com", endpoint)
    options = {} if is_usual else {"endpoint": endpoint, "region": region}
    options |= {"request_payer": "true"} if filesystem.req_kw else {}
    options |= {"allow_http": "true"} if endpoint.startswith("http:") else {}
    if filesystem.anon:
        return options | {"skip_signature": "true"}
    given = filesystem.key, filesystem.secret, filesystem.token
    found = given if filesystem.key else sync(filesystem.loop, keys) or ()
    names = "access_key_id", "secret_access_key", "session_token"
    return options | {name: value for name, value in zip(names, found, strict=False) if value}


def _version_of(manifest: str) -> int:
    digits = posixpath.basename(manifest).partition(".")[0]
    return _LAST - int(digits) if len(digits) == len(str(_LAST)) else int(digits)


def _files_of(fragment: Any, is_for_nodes: bool) -> list[str]:
    own = fragment.metadata
    data = [*own.files, *(each.data_file for each in own.overlays)]
    if is_for_nodes and any(each and each.base_id is not None for each in [*data, own.deletion_file]):
        raise Forbidden("this table of Lance has files in other folders, which only a client reads")
    deletions = [own.deletion_file.path(own.id)] if own.deletion_file else []
    return [*(f"data/{each.path}" for each in data), *deletions]


def _edition(filesystem: Any, path: str, dataset: Any) -> str:
    """Of a file whose writer has chosen its name, and may use it again. Lance keeps no time for it."""
    with suppress(FileNotFoundError):  # as it is to an object, in a store that only that can read
        if (file := file_at(filesystem, path, path)).has_version:
            return file.version
    return stamp_of(dataset)


def _stated_rows(fragment: Any) -> int:
    own = fragment.metadata
    return (own.physical_rows or 0) - ((own.deletion_file and own.deletion_file.num_deleted_rows) or 0)


def _facts(dataset: Any, fragment: Any) -> object:
    """The names of its fields can change without its files."""
    fields = [(each.id(), each.name()) for each in dataset.lance_schema.fields()]
    schema = dataset.schema.to_string(show_field_metadata=False, show_schema_metadata=False)
    own = fragment and fragment.metadata.to_json()
    return fields, schema, own and [own[key] for key in ("id", "files", "overlays", "deletion_file")]


def stamp_of(dataset: Any) -> str:
    return digest(dataset.get_version()["timestamp"].timestamp())


def _is_blob(field: pa.Field) -> bool:
    """Its values may be URLs, which the library would fetch."""
    is_marked = b"lance-encoding:blob" in (field.metadata or {})
    return is_marked or "lance.blob" in f"{field.type} {field.metadata}"
