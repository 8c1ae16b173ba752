"""Tables as files that users hand on. A file appears whole or not at all."""

import contextlib
import logging
import os
import tempfile
from collections.abc import Iterable, Iterator
from itertools import chain
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.api.locations import local_path
from medoid.api.results import json_lines, to_json
from medoid.errors import BadRequest
from medoid.exporting.stores import draft_name, is_remote, plain_errors, store_at, store_errors, upload
from medoid.readers import listing
from medoid.readers.cells import saved_floats
from medoid.readers.datacomp import to_subset
from medoid.readers.files import File, shown
from medoid.readers.id_files import refuse_other_text
from medoid.readers.spreadsheet import escape_text
from medoid.rows.attributes import is_text
from medoid.rows.schema import to_matrix

PathLike = str | os.PathLike[str]

_log = logging.getLogger(__name__)


def check_table_path(path: PathLike) -> None:
    """Refuse now, before any work is spent, a path that `write_tables` would refuse."""
    _ending(path)
    check_writable(path)


def check_writable(path: PathLike) -> None:
    if is_remote(path):
        store, key = store_at(path)
        with store_errors(path), contextlib.suppress(FileNotFoundError, PermissionError):
            store.info(key)  # a trial file could not always be deleted, and keys may be for writing only
        return
    with plain_errors(path):
        draft = _draft_of(_target(path))
        draft.touch()
        draft.unlink()


def resolved(path: PathLike) -> Path:
    if is_remote(path):
        return Path(path)
    return Path(os.path.realpath(local_path(path)))


@contextlib.contextmanager
def _uploaded(url: PathLike) -> Iterator[BinaryIO]:
    with tempfile.NamedTemporaryFile() as draft, open(draft.name, "wb") as file:
        yield file
        file.flush()
        store, key = store_at(url)
        with store_errors(url):
            upload(store, draft.name, key)


def refuse_inputs(outputs: Iterable[PathLike], inputs: Iterable[File]) -> None:
    """By whatever names they are given. `inputs` is looked at only if an output may exist."""
    existing = {identity: path for path in outputs if (identity := _identity(path))}
    for file in (each.outermost for each in (inputs if existing else ())):
        identity = _identity(file.path) if file.is_local else _in_store(file.filesystem, file.path)
        if identity in existing:
            raise BadRequest(f"{existing[identity]} is also an input, which writing it would destroy")


def _in_store(store: Any, key: str) -> tuple[object, ...]:
    store = listing.uncached(store)
    return type(store), getattr(store, "host", None), listing.tidied(store._strip_protocol(key))


def _identity(path: PathLike) -> tuple[object, ...] | None:
    if is_remote(path):
        return _in_store(*store_at(path))
    with plain_errors(path), contextlib.suppress(FileNotFoundError, NotADirectoryError):
        found = resolved(path).stat()
        return found.st_dev, found.st_ino
    return None


def write_tables(path: PathLike, tables: Iterable[pa.Table]) -> None:
    """Write one or more tables with the same columns, in the format that the path's ending names."""
    ending = _ending(path)
    with whole_file(path) as file:
        write_to(file, ending, tables)


def write_to(file: BinaryIO, ending: str, tables: Iterable[pa.Table]) -> None:
    _WRITERS[ending](file, iter(tables))


def write_text(path: PathLike, text: str) -> None:
    with whole_file(path) as file:
        file.write(text.encode())


@contextlib.contextmanager
def whole_file(path: PathLike) -> Iterator[BinaryIO]:
    if is_remote(path):
        with plain_errors(shown(path)), _uploaded(path) as remote:
            yield remote
        return
    with plain_errors(path):
        target = _target(path)
        draft = _draft_of(target)
        try:
            with draft.open("xb") as file:
                if target.exists():
                    draft.chmod(target.stat().st_mode)
                yield file
                file.flush()
                os.fsync(file.fileno())  # or a crash could leave the new name on an empty file
            draft.replace(target)
        finally:
            draft.unlink(missing_ok=True)


def _target(path: PathLike) -> Path:
    target = resolved(path)
    if target.exists() and not target.is_file():
        raise BadRequest(f"cannot write {path}: it is not a regular file")
    if target.exists() and not os.access(target, os.W_OK):
        raise BadRequest(f"cannot write {path}: it is read-only")
    return target


def _draft_of(target: Path) -> Path:
    return target.with_name(draft_name())


def _parquet(file: BinaryIO, tables: Iterator[pa.Table]) -> None:
    import pyarrow.parquet as pq

    first = next(tables)
    with pq.ParquetWriter(file, first.schema) as writer:
        for table in filter(len, chain([first], tables)):
            writer.write_table(table)


def _csv(file: BinaryIO, tables: Iterator[pa.Table]) -> None:
    """Text that a spreadsheet would run as a formula is escaped. Reading IDs back undoes that."""
    import pyarrow.csv

    changed: dict[str, str] = {}
    for index, table in enumerate(tables):
        names = escape_text(pa.array(table.column_names, pa.large_string())).to_pylist()
        columns = list(map(_cells, table.columns))
        options = pyarrow.csv.WriteOptions(include_header=index == 0)
        pyarrow.csv.write_csv(pa.table(columns, names), file, options)
        for name, given, written in zip(table.column_names, table.columns, columns, strict=True):
            if is_text(given.type) and len(escaped := written.filter(pc.not_equal(given, written))):
                changed.setdefault(name, escaped[0].as_py())
    for name, example in changed.items():
        _log.warning(
            f"in column {name!r}, text that a spreadsheet would run as a formula got a ' in front, as in "
            f"{example[:40]!r}. Other programs will read it so; .parquet and .jsonl hold the exact text"
        )


def _cells(column: pa.ChunkedArray) -> pa.Array | pa.ChunkedArray:
    """A vector becomes a JSON list."""
    if pa.types.is_nested(column.type):
        return pa.array((to_json(row).decode() for row in to_matrix(column)), pa.large_string())
    return escape_text(column) if is_text(column.type) else column


def _jsonl(file: BinaryIO, tables: Iterator[pa.Table]) -> None:
    for table in tables:
        for batch in table.to_batches(100_000):
            file.write(json_lines(batch))


def _txt(file: BinaryIO, tables: Iterator[pa.Table]) -> None:
    for table in tables:
        ids = table["id"].cast(pa.large_string())
        broken = ids.filter(pc.match_substring_regex(ids, "[\r\n]|^\ufeff"))
        if len(broken := broken if saved_floats(ids) is None else ids):  # such lines are read as numbers
            raise BadRequest(
                f"the ID {broken[0].as_py()!r} cannot be a line of a .txt file; use another format"
            )
        try:
            refuse_other_text(ids)
        except BadRequest as error:
            raise BadRequest(f"these IDs cannot be a .txt file, as readers would say that {error}") from None
        file.write("".join(f"{text}\n" for text in ids.to_numpy()).encode())


def _npy(file: BinaryIO, tables: Iterator[pa.Table]) -> None:
    ids = pa.concat_tables(tables)["id"]
    np.save(file, to_subset(ids) if is_text(ids.type) else ids.to_numpy())


_WRITERS = {".parquet": _parquet, ".csv": _csv, ".jsonl": _jsonl, ".txt": _txt, ".npy": _npy}


def _ending(path: PathLike) -> str:
    ending = Path(path).suffix.lower()
    if ending not in _WRITERS:
        raise BadRequest(f"cannot write {path}: the name must end in one of {', '.join(_WRITERS)}")
    return ending
