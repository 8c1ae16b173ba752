"""Several named tables inside one, for tasks that have more than one thing to send."""

from collections.abc import Mapping

import pyarrow as pa

Parts = dict[str, pa.Table]


def pack(parts: Mapping[str, pa.Table]) -> pa.Table:
    """A table of one row, with a list column for each part."""
    columns = {}
    for name, table in parts.items():
        arrays = [c.chunk(0) if c.num_chunks == 1 else c.combine_chunks() for c in table.columns]
        rows = pa.StructArray.from_arrays(arrays, table.column_names)
        columns[name] = pa.LargeListArray.from_arrays([0, len(rows)], rows)
    return pa.table(columns)


def unpack(table: pa.Table) -> Parts:
    """The inverse of `pack`, without a copy."""
    return {name: pa.Table.from_struct_array(table[name].chunk(0).flatten()) for name in table.column_names}
