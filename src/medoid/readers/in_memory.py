"""Tables and data sets where rows in memory are due."""

from typing import Any

import pyarrow as pa

from medoid.api.importing import no_order
from medoid.pool import Pool
from medoid.readers.files import reading
from medoid.readers.tables.objects import InPython, table_of
from medoid.readers.tables.parquet_rows import ParquetRows, in_common_types
from medoid.readers.tables.table import Piece
from medoid.readers.typed_tables import TypedReader
from medoid.rows.digest import count_differing_rows
from medoid.rows.foreign import is_stored_table, table_kind


def in_memory(given: Any) -> Any:
    """The rows of a table or a data set, in the order that its library has. Anything else as it is."""
    if table_kind(given) in ("Delta", "Iceberg") and (table := table_of(InPython(given), None)):
        return _rows_of(table.in_scan_order())
    if not is_stored_table(given):
        return given
    from medoid.readers import data_sets  # slow to import

    data_sets.refuse_tables_files(given, "pass its to_table()")
    if not data_sets.is_of_files(given):
        return given
    # Each file may have IDs that only its own metadata holds.
    return _rows_of(data_sets.pieces_of(given, "")).replace_schema_metadata(given.schema.metadata)


def refuse_repeated_ids(given: Any, rows: pa.Table) -> None:
    """Among the checked rows of an object. In a frame the last one wins, but a table has no order."""
    if table_kind(given) and count_differing_rows(rows):
        raise no_order(
            "the table would lose some of its rows", "pass a frame in which the right ones come last"
        )


def _rows_of(pieces: list[Piece]) -> pa.Table:
    def read(piece: Piece) -> pa.Table:
        with reading(piece.name):
            reader = piece.rows.reader(piece, None, False)
            assert isinstance(reader, TypedReader)
            return reader.whole()

    with Pool(8) as pool, reading(pieces[0].name):
        parts = list(pool.map(read, pieces))
        if isinstance(rows := pieces[0].rows, ParquetRows):
            parts = in_common_types(parts, rows)
        return pa.concat_tables(parts, promote_options="permissive")
