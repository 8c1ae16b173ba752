"""What Python callers pass, in process and on a cluster, and its conversion."""

import logging
import os
import re
from collections.abc import Callable, Container, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import groupby
from typing import Any, Literal, TypeAlias, TypedDict

import numpy as np
import pyarrow as pa
from msgspec import UNSET

from medoid.api.jobs import JOB_ID, Priority
from medoid.api.refresh import inherited, list_is_gone, lists_to_inherit
from medoid.client.result import Result
from medoid.client.writers import PathLike
from medoid.errors import BadRequest
from medoid.jobs.request import ID_LISTS, OUTSIDE, ObjectiveName, Request, Routing
from medoid.readers import Source, open_source
from medoid.readers.files import shown
from medoid.readers.options import read_options
from medoid.readers.tables.objects import InPython
from medoid.rows.attributes import attribute_type
from medoid.rows.columns import listed
from medoid.rows.filters import all_of
from medoid.rows.foreign import is_dataset, native, reads_itself
from medoid.rows.ids import are_padded, cast_ids
from medoid.rows.schema import ID, VECTOR, AttributeType, Schema

_log = logging.getLogger(__name__)

Paths: TypeAlias = PathLike | Iterable[PathLike]
Input: TypeAlias = Paths | Any
"""Or a table of Lance, Delta or Iceberg, a data set of Arrow's, or a LazyFrame."""
IdList: TypeAlias = Result | PathLike | Iterable[Any]
"""An earlier result, a file of IDs, or any list, array or column of them."""
IdLists: TypeAlias = IdList | Sequence[IdList]
"""One list, or several for their union. Among several, text is an ID, so a file must be an os.PathLike."""
ReadIds: TypeAlias = Callable[[str], pa.ChunkedArray]
"""Reads a path's lists, a chunk each, knowing which columns the rows took their IDs from."""


@dataclass(frozen=True)
class IdFile(os.PathLike[str]):
    """A file's name or URL, as it was typed."""

    path: str

    def __fspath__(self) -> str:
        return self.path


class Options(TypedDict, total=False):
    objective: ObjectiveName
    gamma: float | Literal["auto"] | None
    threshold: float | Literal["auto"] | None
    seed: int
    where: str | Sequence[str] | None
    weight: str | None
    columns: Sequence[str]
    routing: Routing | None
    merge_capacity: int | None
    given: IdLists | None
    given_where: str | None
    exclude: IdLists | None
    allow_unmatched_exclude: bool
    allow_missing_given: bool
    min_gain: float | None
    candidates: str | None
    represent: str | None
    candidates_ids: IdLists | None
    represent_ids: IdLists | None
    balance: str | None
    stratify: str | None
    avoid: str | None
    avoid_threshold: float | None
    represent_from: Any
    avoid_from: Any
    given_from: Any
    """Each is files, an array or a table. On a cluster it may also be "COLLECTION[@SNAPSHOT]"."""
    group_parameters: Sequence[tuple[str | None, float]] | None
    refresh: Result | PathLike | None


class JobOptions(Options, total=False):
    with_: str | Sequence[str] | None
    allow_unjudged: bool
    save_as: str | None
    snapshot: str | None
    partial: bool
    recompute: bool
    priority: Priority | None
    timeout: float | None


class VerdictJobOptions(TypedDict, total=False):
    where: str | Sequence[str] | None
    seed: int
    with_: str | Sequence[str] | None
    allow_unjudged: bool
    save_as: str | None
    snapshot: str | None
    partial: bool
    recompute: bool
    priority: Priority | None
    timeout: float | None


class FileOptions(TypedDict, total=False):
    id_column: str
    vector_column: str
    metadata: Paths
    attributes: Sequence[str]
    types: Mapping[str, AttributeType]
    id_from_path: str
    table_version: int | str
    on_bad_row: Literal["refuse", "skip"]
    as_given: bool
    partitions: int
    expected_rows: int
    placement_key: int


def open_files(
    paths: Input, options: FileOptions, into: Schema | None = None, row_numbers: bool = False
) -> Source:
    return open_source(path_list(paths), read_options(file_options(options), row_numbers), into)


def file_options(options: FileOptions) -> dict[str, Any]:
    """As plain values."""
    check_names(options, FileOptions.__annotations__)
    given = {name: plain(value) for name, value in options.items() if value is not None}
    if "metadata" in given:
        given["metadata"] = path_list(given["metadata"])
    if isinstance(given.get("attributes"), str):
        given["attributes"] = [given["attributes"]]
    return given


def path_list(paths: Input) -> list[str]:
    if reads_itself(paths):
        return [InPython(paths)]
    if is_table(paths) or not isinstance(paths, Iterable | os.PathLike):
        raise BadRequest(
            f"give paths or a stored table, not {type(paths).__name__}; `insert` takes rows in memory"
        )
    several = [paths] if isinstance(paths, str | os.PathLike) else paths
    return [InPython(path) if reads_itself(path) else os.fspath(path) for path in several]


def check_names(names: Iterable[str], known: Iterable[str]) -> None:
    if unknown := set(names) - set(known):
        raise BadRequest(f"there is no option {min(unknown)!r}; the options are {', '.join(known)}")


def with_subject(options: Mapping[str, Any], **subject: Any) -> dict[str, Any]:
    """A caller's options with the job's `k` or `ids`. The other of the two would turn it into another job."""
    if clash := options.keys() & {"k", "ids"}:
        raise BadRequest(f"{min(clash)!r} does not apply here: select takes k, and score takes ids")
    return {**options, **subject}


def with_earlier(options: Mapping[str, Any]) -> tuple[dict[str, Any], Result | None]:
    """The options, filled in from the result or the file that `refresh` names; and that result."""
    if (earlier := options.get("refresh")) is None:
        if "k" in options and options["k"] is None:
            raise BadRequest("give k, or an earlier result to refresh")
        return dict(options), None
    if "ids" in options:
        raise BadRequest("refresh applies to select, not to score")
    if not isinstance(earlier, Result | str | os.PathLike):
        raise BadRequest(f"refresh takes a result, its file or its job's ID, not {type(earlier).__name__}")
    anew = {name: value for name, value in options.items() if value is not None}
    if names_job(earlier):
        return anew, None
    if not isinstance(earlier, Result):
        if (path := os.fspath(anew["refresh"])).lower().endswith((".csv", ".jsonl", ".txt", ".npy")):
            raise BadRequest(
                f"{path} does not hold the earlier job's request: a refresh takes the job's ID, "
                "or a .parquet file that --out wrote"
            )
        earlier = Result.read(path)
    del anew["refresh"]
    fields = inherited(earlier, anew) | anew
    for name in lists_to_inherit(earlier, anew):
        raise list_is_gone(name, "a result does not hold its lists of IDs", earlier)
    return fields, earlier


def names_job(earlier: object) -> bool:
    return isinstance(earlier, str) and bool(re.match(JOB_ID, earlier)) and not os.path.isfile(earlier)


def split_options(
    options: Mapping[str, Any], schema: Schema, read_file: ReadIds
) -> tuple[Request, dict[str, list[pa.Array]]]:
    """The request and each option's lists of IDs. `options` has the fields of Options, and `k` or `ids`."""
    check_names(options.keys() - {"k", "ids"}, Options.__annotations__)
    fields = {name: plain(value) for name, value in options.items() if name in Request.__struct_fields__}
    columns = fields.get("columns") or ()
    fields["columns"] = (columns,) if isinstance(columns, str) else columns
    fields |= {role: UNSET for role in OUTSIDE if fields.get(role) is None}  # 0.6.0 knows none of them
    fields["where"] = all_of(fields.get("where"))
    lists = {
        name: list_option(name, options, schema, read_file)
        for name in ("ids", *ID_LISTS)
        if options.get(name) is not None
    }
    return Request(**fields), lists


def list_option(name: str, options: Mapping[str, Any], schema: Schema, read_file: ReadIds) -> list[pa.Array]:
    """The option's lists, kept apart so that one which names no row cannot hide behind the others."""
    if name == "ids":
        return [as_ids(options[name], schema, read_file)]

    def read(part: IdList) -> list[pa.Array]:
        if not isinstance(part, str | os.PathLike):
            return [as_ids(part, schema, read_file)]
        lists = read_file(os.fspath(part)).chunks
        # A command that failed leaves an empty file.
        if name == "exclude" and not (all(map(len, lists)) or options.get("allow_unmatched_exclude")):
            which = f"a file of {shown(part)}" if any(map(len, lists)) else shown(part)
            raise BadRequest(
                f"{which} holds no ID to exclude. If that is meant, add --allow-unmatched-exclude"
            )
        for ids in list(lists) if name == "exclude" else ():  # a stray space must not hide among sound IDs
            if 0 < len(padded := ids.filter(are_padded(ids))) < len(ids):
                lists.append(padded)
        return lists or [cast_ids([], schema.id_type)]

    lists = list(options[name]) if isinstance(options[name], Iterator) else options[name]
    if not isinstance(lists, list | tuple) or not any(map(_is_list, set(map(type, lists)))):
        return read(lists)
    parts = []
    for are_lists, run in groupby(map(native, lists), lambda part: _is_list(type(part))):
        parts += [ids for part in (run if are_lists else [list(run)]) for ids in read(part)]
    return parts


def as_ids(ids: IdList, schema: Schema, read_file: ReadIds) -> pa.Array:
    if isinstance(ids, str | os.PathLike):
        return read_file(os.fspath(ids)).combine_chunks()
    return cast_ids(ids.to_arrow()["id"] if isinstance(ids, Result) else ids, schema.id_type)


def _is_list(kind: type) -> bool:
    is_list = issubclass(kind, Result | os.PathLike | Iterable) or hasattr(kind, "__getitem__")
    return is_list and not issubclass(kind, str | bytes | np.generic)


def plain(value: Any) -> Any:
    """A NumPy scalar as the Python one, also in a list."""
    if type(value) in (list, tuple):
        return type(value)(map(plain, value))
    return value.tolist() if hasattr(value, "tolist") else value


def is_table(rows: Any) -> bool:
    """Whether `rows` has named columns, as Arrow tables and data frames do."""
    is_foreign = is_dataset(rows) or reads_itself(rows)
    return is_foreign or isinstance(rows, Mapping | pa.RecordBatchReader) or hasattr(rows, "columns")


def scalars_only(batch: pa.Table, attributes: Container[str] = ()) -> pa.Table:
    """Columns of tokens or images are left out, as in files. Those that must be `attributes` are not."""
    others = [
        each.name
        for each in batch.schema
        if each.name not in (ID, VECTOR) and each.name not in attributes
        if each.type != pa.null() and not attribute_type(each.type)
    ]
    if others:
        _log.warning(f"left out, as they are not scalar attributes: {listed(others)}")
    return batch.drop_columns(others)
