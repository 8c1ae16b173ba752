"""Any set of files as one sequence of checked batches."""

import os
from collections import Counter
from collections.abc import Iterator, Sequence
from functools import cached_property
from itertools import accumulate
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import xxhash

from medoid.api.collections import EVERY_FILE, MAX_CLAIMS, MadeIds
from medoid.errors import BadRequest
from medoid.pool import Pool
from medoid.readers import account, common_schema, repeats
from medoid.readers.files import File, PathLike, reading, shown
from medoid.readers.layout import Layout
from medoid.readers.notes import log
from medoid.readers.shard import Shard
from medoid.rows.checks import BadRow, check_schema, refusal, split_rows, with_attributes
from medoid.rows.columns import is_frame_index, listed
from medoid.rows.ids import usable_ids
from medoid.rows.origins import joined, labelled
from medoid.rows.schema import ID, VECTOR, AttributeType, IdType, Schema, to_matrix
from medoid.rows.vector_columns import FAULT
from medoid.rows.vector_shapes import doubts

BATCH_BYTES = 1 << 24

_THREADS = 8
_READING = 4  # raised when the same files come to give other batches


class ReadOptions(msgspec.Struct, frozen=True, kw_only=True):
    id_column: str | None = None
    vector_column: str | None = None
    metadata: str | Sequence[str] | None = None  # files or folders to pair with files of bare vectors
    id_from_path: str | None = None  # IDs are "PREFIX/file name/row"
    row_numbers: bool = False  # without an ID column, number the rows through all the files
    attributes: Sequence[str] | None = None  # the columns to keep; by default every scalar one
    skip_bad_rows: bool = False
    as_given: bool = False  # go on although rows may be missing, deleted, or known by other IDs
    is_share: bool = False  # other importers bring the other shards


class Batch(NamedTuple):
    rows: pa.Table  # checked, with all the source's attributes; empty if every row was skipped
    skipped: list[BadRow]


def open_source(
    paths: PathLike | Sequence[PathLike], options: ReadOptions | None = None, into: Schema | None = None
) -> "Source":
    """Open files, folders or patterns. `into` is the schema of a collection that the rows must fit."""
    options = options or ReadOptions()
    with Pool(_THREADS) as pool:
        layout = Layout(_many(paths), _many(options.metadata or []), options, pool)
        source = Source(layout.shards, options, into)
        if source.id_column is not None and not options.as_given:
            for shards, is_sure in repeats.by_path(layout.shards, layout.paths):
                repeats.refuse_repeats(shards, is_sure, source.ids_of, source.rows_of, pool)
    log.info(account.summary(source.files, source.schema, source.id_column, options.id_from_path))
    for note in layout.notes + source.notes:
        log.warning(note)
    return source


class Source:
    """The same files and options always give the same batches, so an import can resume."""

    def __init__(self, files: list[Shard], options: ReadOptions, into: Schema | None) -> None:
        self.files = files
        self.options = options
        shards = [shard for shard in files if shard.rows or shard.vectors.stamp]
        if not shards:
            raise BadRequest(f"there are no rows in {listed([shard.name for shard in files], 3)}")
        if len(files) == 1 and shards[0].vectors.is_one_vector and not shards[0].vectors.is_text:
            raise BadRequest(
                f"{shards[0].name}: vectors must be a 2-D array, a row each, but it holds a 1-D one"
            )
        common_schema.check_vector_columns(shards)
        self.id_column, id_type = self._ids(shards)
        for shard in files if self.id_column is None else ():
            shard.number_rows(on_into_the_next=options.id_from_path is None and shard is not files[-1])
        self.expected_rows = sum(shard.rows for shard in files)
        self._first_rows = [0, *accumulate(shard.rows for shard in files)]
        names = list(
            dict.fromkeys(name for shard in shards for name in shard.columns if name != self.id_column)
        )
        attributes = common_schema.common_attributes(
            shards, self._wanted(names), into.attributes if into else {}
        )
        self.ignored_columns = [name for name in names if name not in attributes]
        numbered = self.id_column is None and options.id_from_path is None
        self.notes = account.notes(
            shards, {*attributes, self.id_column}, self.ignored_columns, options.attributes is None, numbered
        )
        stamps = {shard.vectors.stamp for shard in shards}
        self.stamp = stamps.pop() if len(stamps) == 1 else None
        if self.stamp and self.stamp.rows != self.expected_rows:
            self.notes.append(
                f"these are {self.expected_rows:,} rows, of an export that had {self.stamp.rows:,}"
            )
        all_half = all(shard.vectors.vector_type == "float16" for shard in shards)
        self.schema = check_schema(
            Schema(
                dim=common_schema.common_dim(shards, into.dim if into else None),
                id_type=into.id_type if into else id_type,
                vector_type=into.vector_type if into else "float16" if all_half else "float32",
                attributes=dict(sorted(attributes.items())),
            )
        )

    @property
    def placing(self) -> dict[str, int]:
        """How to place the rows unless the user says otherwise: for an export, as they were."""
        if self.stamp is None:
            return {}
        return {"partitions": self.stamp.partitions, "placement_key": self.stamp.placement_key}

    @property
    def files_read(self) -> list[File]:
        return [reader.file for shard in self.files for reader in shard.readers]

    @property
    def fingerprint(self) -> str:
        """Changes when the files, the options or the batches do."""
        files = self.files_read
        with Pool(_THREADS) as pool:
            facts = list(
                pool.map(lambda file: (shown(file.path), file.size, file.changed, file.sample), files)
            )
        # As release 0.4.0 spelled them, or its unfinished imports would not resume.
        options = ascii(msgspec.structs.replace(self.options, metadata=None, skip_bad_rows=False))
        options = options.rpartition(", as_given=")[0] + ")"
        text = f"[{facts!a}, {self._contents!a}, {options}, {self.schema!a}, {BATCH_BYTES}, {_READING}]"
        return xxhash.xxh3_64_hexdigest(text.encode())

    def made_ids(self, replace: bool) -> MadeIds | None:
        """What the IDs are made from, so that the cluster can refuse to make the same from other files."""
        if self.options.id_from_path is None:
            return None
        prefix, files, rows = self.options.id_from_path, self._contents, self.rows_by_stem
        if replace:  # an empty file makes no IDs, but replaces one that did
            files = dict.fromkeys(rows, "empty") | files
        if len(files) > MAX_CLAIMS:
            return MadeIds(prefix=prefix, files={EVERY_FILE: _digest(self._contents)}, replace=replace)
        return MadeIds(prefix=prefix, files=files, rows={name: rows[name] for name in files}, replace=replace)

    @cached_property
    def rows_by_stem(self) -> dict[str, int]:
        return {each.vectors.file.stem: each.rows for each in sorted(self.files, key=lambda each: each.rows)}

    @cached_property
    def _contents(self) -> dict[str, str]:
        """Of the files whose names make IDs. Other rows bring their own, and each part is checked."""
        readers = [each.vectors for each in self.files if each.rows and self.options.id_from_path is not None]
        if (size := sum(each.file.size for each in readers)) > 1 << 30:
            log.info(f"first reading all {size / 1e9:,.1f} GB once, to know which files make these IDs")
        with Pool(_THREADS) as pool:
            return dict(
                pool.map(lambda each: (each.file.stem, _digest([each.file.content, each.vector])), readers)
            )

    def batches(self, file_index: int) -> Iterator[Batch]:
        """One file's rows in order. Several files may be read at once, from different threads."""
        shard = self.files[file_index]
        if not shard.rows:
            return
        columns: dict[str, AttributeType] = {
            name: kind
            for name, kind in self.schema.attributes.items()
            if (reader := shard.columns.get(name)) and (name in reader.kinds or name in reader.untyped)
        }
        if self.id_column is not None:
            columns[self.id_column] = "string"
        row_bytes = self.schema.dim * np.dtype(self.schema.vector_type).itemsize + 64
        start = 0
        for table in shard.tables(columns, BATCH_BYTES // row_bytes, self.id_column):
            for piece in _within_size(table):
                yield self._check(file_index, start, piece)
                start += piece.num_rows

    def rows_of(self, shard: Shard) -> Iterator[pa.Table]:
        return (batch.rows for batch in self.batches(self.files.index(shard)))

    def ids_of(self, shard: Shard) -> Iterator[pa.Table]:
        """Those that are sound, read without the vectors."""
        reader = shard.columns[name := self.id_column or ID]
        with reading(reader.file.name):
            for table in reader.tables({name: "string"}, 1 << 18, alone=True):
                yield pa.table({ID: usable_ids(table[name], self.schema.id_type).drop_null()})

    def read_all(self) -> tuple[pa.Table, list[BadRow]]:
        """Every sound row, in order, and the rows skipped."""
        with Pool(_THREADS) as pool:
            by_file = pool.map(lambda index: list(self.batches(index)), range(len(self.files)))
            batches = [batch for batches in by_file for batch in batches]
        rows = joined(batch.rows for batch in batches) if batches else pa.table({})
        return rows, [row for b in batches for row in b.skipped]

    def _check(self, file_index: int, start: int, table: pa.Table) -> Batch:
        name = self.files[file_index].name
        faults = table[FAULT] if FAULT in table.column_names else pa.nulls(table.num_rows)
        columns = {column: table[column] for column in table.column_names if column in self.schema.attributes}
        ids = (
            self._made_ids(file_index, start, len(table)) if self.id_column is None else table[self.id_column]
        )
        batch = pa.table({ID: ids, VECTOR: table[VECTOR], **columns})
        with reading(name):
            rows, bad = split_rows(labelled(batch, self.files[file_index].vectors.origins), self.schema)
        skipped = (
            BadRow(start + row.row, row.id, faults[row.row].as_py() or row.reason, name) for row in bad
        )
        if len(rows) < len(table) and not self.options.skip_bad_rows:
            advice = ". To leave such rows out, use --on-bad-row skip" if rows or len(table) < 10 else ""
            raise BadRequest(f"{refusal(next(skipped), len(table) - len(rows))}{advice}")
        if not (file_index or start):
            with reading(name):
                bare_rows = self.expected_rows if self.id_column is None and not columns else None
                is_named = self.options.vector_column or self.files[0].vectors.vector
                for doubt in doubts(to_matrix(rows[VECTOR]), bare_rows, bool(is_named)):
                    log.warning(f"{name}: {doubt}")
        return Batch(with_attributes(rows, self.schema), list(skipped))

    def _made_ids(self, file_index: int, start: int, count: int) -> pa.Array:
        rows = np.arange(start, start + count)
        if self.options.id_from_path is None:
            return pa.array(rows + self._first_rows[file_index])
        return ids_from_path(self.options.id_from_path, self.files[file_index].vectors.file.stem, rows)

    def _ids(self, shards: list[Shard]) -> tuple[str | None, IdType]:
        if self.options.id_from_path is not None:
            if self.options.id_column is not None:
                raise BadRequest("give --id-column or --id-from-path, not both")
            if shown(self.options.id_from_path) != self.options.id_from_path:
                raise BadRequest(
                    "the prefix of --id-from-path has a password or a query, which every ID would show"
                )
            stem, count = Counter(shard.vectors.file.stem for shard in shards).most_common(1)[0]
            if count > 1:
                raise BadRequest(
                    f"{count} files are named {stem!r}, so --id-from-path would repeat IDs; "
                    "import each folder with a prefix of its own"
                )
            return None, "string"
        column = common_schema.common_id_column(shards, self.options.id_column)
        if column is None and self.options.row_numbers and not self.options.as_given:
            column = common_schema.index_of_ids(shards)
        if column is not None:
            return column, common_schema.common_id_type(shards, column)
        if not self.options.row_numbers:
            raise BadRequest(
                f"{shards[0].name} has no ID column. Name one with --id-column (the columns are "
                f"{listed(list(shards[0].columns))}), "
                "or make IDs of file names and rows with --id-from-path PREFIX"
            )
        return None, "int64"

    def _wanted(self, names: list[str]) -> list[str]:
        if self.options.attributes is None:
            stored = {name for shard in self.files if shard.vectors.stamp for name in shard.columns}
            names = [name for name in names if name in stored or not is_frame_index(name)]
            return [name for name in names if not name.startswith("$")]
        unknown = [name for name in self.options.attributes if name not in names]
        if unknown:
            raise BadRequest(f"there is no column {listed(unknown)} to keep; the choices are {listed(names)}")
        return list(self.options.attributes)


def ids_from_path(prefix: str, stem: str, rows: np.ndarray) -> pa.Array:
    return pc.binary_join_element_wise(prefix, stem, pa.array(rows).cast("string"), "/")


def _within_size(table: pa.Table) -> Iterator[pa.Table]:
    """Batches are sized by their vectors, so long text can make one too large."""
    if table.num_rows == 1 or table.drop_columns([VECTOR]).nbytes <= BATCH_BYTES:
        yield table
    else:
        yield from _within_size(table.slice(0, table.num_rows // 2))
        yield from _within_size(table.slice(table.num_rows // 2))


def _many(paths: PathLike | Sequence[PathLike]) -> Sequence[PathLike]:
    return [paths] if isinstance(paths, str | os.PathLike) else paths


def _digest(facts: object) -> str:
    return xxhash.xxh3_64_hexdigest(ascii(facts).encode())
