"""Files of IDs and columns, as the entries of an annotation."""

from collections.abc import Iterator, Sequence

import pyarrow as pa
import xxhash
from msgspec.structs import replace

from medoid.errors import BadRequest
from medoid.readers import account, common_schema
from medoid.readers.files import PathLike, reading, shown
from medoid.readers.formats import open_reader
from medoid.readers.id_files import list_files
from medoid.readers.notes import log
from medoid.readers.shard import Shard
from medoid.readers.source import BATCH_BYTES, ReadOptions
from medoid.rows.checks import BadRow, refusal, split_rows
from medoid.rows.columns import existing, is_frame_index, listed
from medoid.rows.origins import labelled
from medoid.rows.schema import ID, AttributeType, Schema

_ROWS_AT_ONCE = 1 << 18


class EntryFiles:
    """The same files and options always give the same batches, so an import can resume."""

    def __init__(self, paths: Sequence[PathLike], options: ReadOptions, into: Schema) -> None:
        self.files = [file for path in paths for file in list_files(path)]
        shards = (Shard(open_reader(file, has_vectors=False), None) for file in self.files)
        self.shards = [shard for shard in shards if shard.rows]
        if not self.shards:
            raise BadRequest(f"there are no rows in {listed([shown(path) for path in paths], 3)}")
        names = list(dict.fromkeys(name for shard in self.shards for name in shard.columns))
        if (id_column := common_schema.common_id_column(self.shards, options.id_column)) is None:
            first = self.shards[0].name
            raise BadRequest(f"{first} has no ID column. Name one of {listed(names)} with --id-column")
        names.remove(id_column)
        wanted = [name for name in names if not (is_frame_index(name) or name.startswith("$"))]
        if options.attributes is not None:
            wanted = [existing(name, names) for name in options.attributes]
        if not (kinds := common_schema.common_attributes(self.shards, wanted, into.attributes)):
            raise BadRequest(f"{self.shards[0].name} has no column of values beside its IDs")
        self.id_column, self.schema = (
            id_column,
            replace(into, attributes=dict(sorted(kinds.items())), origins={}),
        )
        self.ignored_columns = [name for name in names if name not in kinds]
        self._skips_bad_rows = options.skip_bad_rows
        wants_all = options.attributes is None
        for note in account.notes(self.shards, {*kinds, id_column}, self.ignored_columns, wants_all, False):
            log.warning(note)

    @property
    def fingerprint(self) -> str:
        facts = [(shown(file.path), file.size, file.changed, file.sample) for file in self.files]
        return xxhash.xxh3_64_hexdigest(ascii([facts, self.id_column, self.schema]).encode())

    def batches(self, shard: Shard) -> Iterator[tuple[pa.Table, list[BadRow]]]:
        """Its checked rows, with those that were skipped."""
        columns: dict[str, AttributeType] = {
            name: kind
            for name, kind in self.schema.attributes.items()
            if (reader := shard.columns.get(name)) and (name in reader.kinds or name in reader.untyped)
        }
        start = 0
        for table in shard.tables(columns | {self.id_column: "string"}, _ROWS_AT_ONCE, self.id_column):
            table = pa.table({ID: table[self.id_column], **{name: table[name] for name in columns}})
            step = max(len(table) * BATCH_BYTES // table.nbytes, 1)
            for first in range(0, len(table), step):
                yield self._checked(shard, start + first, table[first : first + step])
            start += len(table)

    def _checked(self, shard: Shard, start: int, table: pa.Table) -> tuple[pa.Table, list[BadRow]]:
        with reading(shard.name):
            rows, bad = split_rows(labelled(table, shard.vectors.origins), self.schema)
        skipped = (row._replace(row=start + row.row, file=shard.name) for row in bad)
        if len(rows) < len(table) and not self._skips_bad_rows:
            cause = refusal(next(skipped), len(table) - len(rows))
            raise BadRequest(f"{cause}. To leave such rows out, use --on-bad-row skip")
        return rows, list(skipped)
