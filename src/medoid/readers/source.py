"""Any set of files as one sequence of checked batches."""

import os
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor, Future
from functools import cached_property
from itertools import accumulate
from typing import cast

import msgspec
import pyarrow as pa
import xxhash

from medoid.api.collections import ColumnsRead, MadeIds
from medoid.api.importing import EMPTY_FILE, no_order
from medoid.api.tables import TableVersion
from medoid.errors import BadRequest
from medoid.pool import Pool
from medoid.readers import account, common_schema, erasing, repeats
from medoid.readers.files import File, PathLike, UrlToFs, shown
from medoid.readers.known import digest
from medoid.readers.layout import Layout
from medoid.readers.notes import log
from medoid.readers.options import ReadOptions
from medoid.readers.outdated import Stems
from medoid.readers.questions import Question
from medoid.readers.reader import as_floats
from medoid.readers.recipe import Batch, Recipe
from medoid.readers.shard import Shard
from medoid.rows.attributes import merge_attributes
from medoid.rows.checks import BadRow
from medoid.rows.columns import MATCHES, is_frame_index, listed
from medoid.rows.digest import count_differing_rows
from medoid.rows.origins import joined
from medoid.rows.schema import AttributeType, IdType, Schema

_OF_A_MATCH: dict[str, AttributeType] = {"nearest": "string", "similarity": "float64"}
BATCH_BYTES = 1 << 24

THREADS = 8
_READING = 4  # raised when the same files come to give other batches


def open_source(
    paths: PathLike | Sequence[PathLike],
    options: ReadOptions | None = None,
    into: Schema | None = None,
) -> "Source":
    """Open files, folders or patterns. `into` is the schema of a collection that the rows must fit.

    If that has no vectors, the files are tables of an annotation's entries.
    """
    with Pool(THREADS) as pool:
        options = options or ReadOptions()
        source = checked_source(lay_out(_many(paths), options, into, pool), options, into, pool)
    source.tell()
    return source


def lay_out(
    paths: Sequence[PathLike],
    options: ReadOptions,
    into: Schema | None,
    pool: Executor,
    confinement: UrlToFs | None = None,
) -> Layout:
    """The `pool` does whatever takes more than a glance at a file."""
    if not paths:
        raise BadRequest("the list of files to read is empty")
    has_vectors = into is None or into.dim > 0
    return Layout(paths, _many(options.metadata or []), options, pool, confinement, has_vectors)


def checked_source(layout: Layout, options: ReadOptions, into: Schema | None, pool: Executor) -> "Source":
    """The other rules about the input as a whole."""
    source = Source(layout.shards, options, into, pool, [each.at for each in layout.tables])
    source.notes = layout.notes + source.notes
    if source.id_column is not None and not options.as_given:
        erasing.refuse_erasing(layout.shards, source.recipe)
        repeats.refuse_repeats(source.drawn, source.recipe, pool, not layout.tables)
    return source


class Content(Question, frozen=True):
    def __call__(self, file: File) -> str:
        return file.content


class Source:
    """The same files and options always give the same batches, so an import can resume."""

    def __init__(
        self,
        files: list[Shard],
        options: ReadOptions,
        into: Schema | None,
        pool: Executor,
        tables: Sequence[TableVersion] = (),
    ) -> None:
        self.files, self.tables = files, tables
        self._pool = pool
        self.options = options
        shards = [shard for shard in files if shard.rows or shard.vectors.stamp]
        if is_no_match := not shards and into is not None and not into.dim:
            shards = [shard for shard in files if set(shard.columns) >= MATCHES]
        if tables and into and not shards:  # every row that the collection has of it has been deleted
            shards = files[:1]
        if not shards:
            raise BadRequest(f"there are no rows in {listed([shard.name for shard in files], 3)}")
        if len(files) == 1 and shards[0].vectors.is_one_vector and not shards[0].vectors.is_text:
            raise BadRequest(
                f"{shards[0].name}: vectors must be a 2-D array, a row each, but it holds a 1-D one"
            )
        common_schema.check_vector_columns(shards)
        self.id_column, id_type = self._ids(shards)
        if self.id_column is not None and into and (id_type, into.id_type) == ("int64", "string"):
            for shard in shards:
                common_schema.refuse_floats_as_text_ids(shard.columns[self.id_column], self.id_column)
        for shard in files if self.id_column is None else ():
            shard.number_rows(on_into_the_next=options.id_from_path is None and shard is not files[-1])
        self.expected_rows = sum(shard.rows for shard in files)
        self.first_rows = [0, *accumulate(shard.rows for shard in files)]
        names = list(
            dict.fromkeys(name for shard in shards for name in shard.columns if name != self.id_column)
        )
        common_schema.check_types(options.types, names, self.id_column, into)
        id_type = cast(IdType, options.types.get(self.id_column or "", id_type))
        attributes = common_schema.common_attributes(
            shards, self._wanted(names), into.attributes if into else {}, options.types
        )
        if is_no_match:  # a header has no types
            known = _OF_A_MATCH | (into.attributes if into else {})
            attributes = {name: known[name] for name in self._wanted(names) if name in known} | attributes
        self.ignored_columns = [name for name in names if name not in attributes]
        scalars = {
            name for shard in shards for name, reader in shard.columns.items() if reader.may_hold_ids(name)
        }
        self._may_hold_ids = [name for name in self.ignored_columns if name in scalars]
        numbered = self.id_column is None and options.id_from_path is None
        guessed = {*attributes, self.id_column} - options.types.keys()
        new = guessed - (into.attributes.keys() if into else set())
        guessed |= {as_floats(name) for name in attributes if name in new and attributes[name] == "float64"}
        self.notes = account.notes(
            shards, guessed, self.ignored_columns, options.attributes is None, numbered
        )
        stamps = {shard.vectors.stamp for shard in shards}
        stamp = stamps.pop() if len(stamps) == 1 else None
        self.stamp = stamp if stamp and stamp.partitions else None  # filtered rows are placed anew
        if self.stamp and self.stamp.rows != self.expected_rows:
            self.notes.append(
                f"these are {self.expected_rows:,} rows, of an export that had {self.stamp.rows:,}"
            )
        all_half = all(shard.vectors.vector_type == "float16" for shard in shards)
        self.schema = Schema(
            dim=common_schema.common_dim(shards, into.dim if into else None) if not into or into.dim else 0,
            id_type=into.id_type if into else id_type,
            vector_type=into.vector_type if into else "float16" if all_half else "float32",
            attributes=merge_attributes({}, attributes),
        )
        for shard in shards:
            if not self.schema.dim and attributes.keys().isdisjoint(shard.columns):
                raise BadRequest(f"{shard.name} has no column of values beside its IDs")

        self.recipe = Recipe(
            schema=self.schema,
            id_column=self.id_column,
            id_from_path=options.id_from_path,
            skip_bad_rows=options.skip_bad_rows,
            names_vectors=bool(options.vector_column) or files[0].vectors.names_vectors(),
            rows=self.expected_rows,
            batch_bytes=BATCH_BYTES,
        )

    def keep_only(self, shards: list[Shard]) -> None:
        """Pass over the other files, and the rows that these leave out. The IDs must not be row numbers."""
        own, columns = (
            {(each.stem, each.name, each.rows) for each in shards},
            {name for each in shards for name in each.columns},
        )
        self.stems = {stem: file for stem, file in self.stems.items() if (stem, *file) in own}
        self.files, self.expected_rows = shards, sum(shard.rows_kept for shard in shards)
        attributes = {name: kind for name, kind in self.schema.attributes.items() if name in columns}
        self.schema = msgspec.structs.replace(self.schema, attributes=attributes)
        self.recipe = msgspec.structs.replace(self.recipe, schema=self.schema, rows=self.expected_rows)

    def tell(self) -> None:
        log.info(self.summary)
        for note in self.notes:
            log.warning(note)

    @property
    def summary(self) -> str:
        return account.summary(
            self.files, self.schema, self.id_column, self.options.id_from_path, self.tables
        )

    @property
    def columns_read(self) -> ColumnsRead:
        """An export does not say from which column its IDs first came."""
        is_export = any(shard.vectors.stamp for shard in self.files)
        ids = None if is_export else [] if self.id_column is None else [self.id_column]
        return ColumnsRead(ids, self._may_hold_ids)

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
        facts = list(
            self._pool.map(lambda file: (shown(file.path), file.size, file.changed, file.sample), files)
        )
        # As release 0.4.0 spelled them, or its unfinished imports would not resume.
        options = ascii(msgspec.structs.replace(self.options, metadata=None, skip_bad_rows=False))
        options = options.rpartition(", as_given=")[0] + ")"
        text = f"[{facts!a}, {self._contents!a}, {options}, {self.schema!a}, {BATCH_BYTES}, {_READING}]"
        return xxhash.xxh3_64_hexdigest((text + "".join(map(ascii, self.tables))).encode())

    def made_ids(self, replace: bool) -> MadeIds | None:
        """What the IDs are made from, so that the cluster can refuse to make the same from other files."""
        if self.options.id_from_path is None:
            return None
        prefix, files = self.options.id_from_path, self._contents
        rows = {stem: count for stem, (_, count) in self.stems.items()}
        if replace:  # an empty file makes no IDs, but replaces one that did
            files = dict.fromkeys(rows, EMPTY_FILE) | files
        return MadeIds(prefix=prefix, files=files, rows={name: rows[name] for name in files}, replace=replace)

    @cached_property
    def drawn(self) -> repeats.Drawn:
        return repeats.draw(self.files, self.recipe, self._pool)

    @cached_property
    def stems(self) -> Stems:
        """An empty file may have another's name."""
        shards = [*self.files, *(each for each in self.files if each.rows)]
        return {each.stem: (each.name, each.rows) for each in shards}

    @cached_property
    def _contents(self) -> dict[str, str]:
        """Of the files whose names make IDs. Other rows bring their own, and each part is checked."""
        shards = [each for each in self.files if each.rows and self.options.id_from_path is not None]
        files = [each.vectors.file for each in shards]
        if (size := sum(file.size for file in files)) > 1 << 30:
            log.info(f"first reading all {size / 1e9:,.1f} GB once, to know which files make these IDs")
        contents = zip(shards, self._pool.map(Content(), files), strict=True)
        return {each.stem: digest([content, each.vectors.vector]) for each, content in contents}

    def batches(self, file_index: int) -> Iterator[Batch]:
        """One file's rows in order. Several files may be read at once, from different threads."""
        for check in self._checks(file_index):
            yield check()

    @property
    def needs_distinct_ids(self) -> bool:
        """Of a large table, only a sample has been checked for that so far."""
        return bool(self.tables) and self.id_column is not None and not self.options.as_given

    def read_all(self) -> tuple[pa.Table, list[BadRow]]:
        """Every sound row, in order, and the rows skipped."""
        with Pool(THREADS) as pool:
            by_file = pool.map(self._read_file, range(len(self.files)))
            batches = [batch for batches in by_file for batch in batches]
        rows = joined(batch.rows for batch in batches) if batches else pa.table({})
        if self.needs_distinct_ids and len(rows) and count_differing_rows(rows):
            raise no_order("the table would lose some of its rows")
        return rows, [row for b in batches for row in b.skipped]

    def _checks(self, file_index: int) -> Iterator[Callable[[], Batch]]:
        if (shard := self.files[file_index]).rows:
            doubt = log.warning if shard is next(each for each in self.files if each.rows) else None
            yield from self.recipe.checks(shard, self.first_rows[file_index], doubt)

    def _read_file(self, file_index: int) -> list[Batch]:
        """Each batch is checked while the next is read."""
        checked: list[Future[Batch]] = []
        with Pool(1) as pool:
            try:
                for check in self._checks(file_index):
                    if checked and checked[-1].exception():
                        break
                    checked.append(pool.submit(check))
            finally:  # a bad row comes before a fault in reading on
                batches = [each.result() for each in checked]
        return batches

    def _ids(self, shards: list[Shard]) -> tuple[str | None, IdType]:
        if self.options.id_from_path is not None:
            if self.options.id_column is not None:
                raise BadRequest("give --id-column or --id-from-path, not both")
            if shown(self.options.id_from_path) != self.options.id_from_path:
                raise BadRequest(
                    "the prefix of --id-from-path has a password or a query, which every ID would show"
                )
            stem, count = Counter(shard.stem for shard in shards).most_common(1)[0]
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
                f"{listed(list(shards[0].columns))})"
                + ", or make IDs of file names and rows with --id-from-path PREFIX"
                * (not self.tables)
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


def _many(paths: PathLike | Sequence[PathLike]) -> Sequence[PathLike]:
    return [paths] if isinstance(paths, str | os.PathLike) else paths
