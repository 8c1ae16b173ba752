"""Lance tables, by pylance. A piece is a fragment."""

import os
import posixpath
import re
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import pyarrow as pa

from medoid.api.tables import TableInfo, TableVersion
from medoid.errors import BadRequest, Forbidden
from medoid.readers import listing
from medoid.readers.files import name_of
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
    plain_schema,
    top_level,
)
from medoid.readers.typed_tables import TypedReader

MANIFEST = re.compile(r"_versions/([0-9]+)\.manifest")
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

    def reader(self, piece: Piece, vector_column: str | None, has_vectors: bool) -> Reader:
        return _Reader(piece, self, vector_column, has_vectors)


class _Reader(TypedReader):
    def __init__(self, piece: Piece, rows: LanceRows, vector_column: str | None, has_vectors: bool) -> None:
        self._piece, self._own = piece, rows
        super().__init__(piece, vector_column, has_vectors)

    @contextmanager
    def _dataset(self, files: Sequence[str] = ()) -> Iterator[Any]:
        piece, own = self._piece, self._own
        with by_library("Lance", piece.name), ExitStack() as stack:
            if (dataset := piece.held) is None:
                dataset = stack.enter_context(_opened(piece.filesystem, own.root, own.manifest, files))
                fragment = None if own.fragment is None else dataset.get_fragment(own.fragment)
                if digest(_facts(dataset, fragment)) != piece.changed:
                    raise BadRequest("it has changed while it was read")
            yield dataset

    def _infer_schema(self) -> pa.Schema:
        self.rows = self._own.count
        with self._dataset() as dataset:
            fields = (
                pa.field(each.name, pa.large_binary()) if _is_blob(each) else each for each in dataset.schema
            )
            return plain_schema(pa.schema(fields, dataset.schema.metadata))

    def _batches(self, columns: list[str], rows: int) -> Iterator[pa.RecordBatch]:
        if self._own.fragment is None:
            return
        with self._dataset(self._own.files) as dataset:
            names = top_level(self._schema, columns)
            for name in (name for name in names if _is_blob(dataset.schema.field(name))):
                raise BadRequest(f"column {name!r} holds blobs, which are not read")
            has_lists = any(pa.types.is_nested(self._schema.field(name).type) for name in names)
            yield from dataset.get_fragment(self._own.fragment).to_batches(
                columns=names,
                batch_size=min(rows, _VECTORS_AT_ONCE) if has_lists else rows,
                batch_readahead=2,
                io_buffer_size=_READ_AHEAD,
            )


class Lance(Table):
    def __init__(
        self, dataset: Any, filesystem: Any, root: str, location: str, manifests: dict[int, str]
    ) -> None:
        """`manifests` are by version. Only the nodes need them."""
        self.at = TableVersion("Lance", location, str(dataset.version))
        self._dataset, self._place, self._manifests = dataset, (filesystem, root), manifests
        held = None if is_confined(filesystem) else dataset
        self.pieces, self._files = [], list[str]()
        for fragment in dataset.get_fragments() or [None]:
            files = _files_of(fragment, is_confined(filesystem)) if fragment else []
            number, count = (fragment.fragment_id, _count(fragment)) if fragment else (None, 0)
            rows = LanceRows(root, manifests.get(dataset.version, ""), number, files, count)
            path, name = f"{root}/{number}", posixpath.join(location, *files[:1])
            self.pieces.append(Piece.at(filesystem, path, name, _facts(dataset, fragment), rows, held))
            self._files += map(digest, files[:1])
        self.signs = [self._files[0] if self._files else "", stamp_of(dataset)]

    def continues(self, version: str, signs: Sequence[str]) -> bool | None:
        """It has no ID, but each version has its time. A file's name can only raise a doubt."""
        if version == self.at.version:
            return self.signs[1] == signs[1]
        with by_library("Lance", self.at.location):
            number, filesystem = int(version), self._place[0]
            known = self._manifests or {each["version"]: "" for each in self._dataset.version_refs()}
            if number not in known:
                return None if number < max(known) or signs[0] in self._files else False
            if not is_confined(filesystem):
                return stamp_of(self._dataset.checkout_version(number)) == signs[1]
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
    if number is not None and number not in manifests:
        raise BadRequest(f"it has no version {version}; it has {min(manifests)} to {max(manifests)}")
    location = location_of(filesystem, root)
    if not is_confined(filesystem):
        dataset = lance.dataset(**_address(filesystem, root), version=version if number is None else number)
        return Lance(dataset, filesystem, root, location + branch_of(dataset), {})
    if number is None:
        with _opened(filesystem, root, manifests[max(manifests)], [f"_refs/tags/{version}.json"]) as newest:
            tag = newest.tags.list()[version]
        if tag.get("branch"):
            raise Forbidden(f"the tag {version!r} is on a branch, which only a client reads")
        number = tag["version"]
    with _opened(filesystem, root, manifests[number]) as dataset:
        return Lance(dataset, filesystem, root, location, manifests)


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
        yield lance.dataset(folder, version=_version_of(manifest))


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
    return {
        "uri": f"{_STORES[scheme]}://{rest}",
        "storage_options": _of_s3(filesystem) if "s3" in scheme else None,
    }


def _of_s3(filesystem: Any) -> dict[str, str]:
    from fsspec.asyn import sync

    async def keys() -> Any:
        found = await filesystem.session.get_credentials()
        return found and await found.get_frozen_credentials()

    endpoint, region = filesystem.s3.meta.endpoint_url, filesystem.s3.meta.region_name
    options = {} if endpoint.endswith(".amazonaws.com") else {"endpoint": endpoint, "region": region}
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


def _count(fragment: Any) -> int:
    return fragment.count_rows() if fragment.metadata.num_rows is None else fragment.metadata.num_rows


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
