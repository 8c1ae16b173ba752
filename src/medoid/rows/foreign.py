"""Other libraries' tensors, data sets and tables as NumPy and Arrow. None of the libraries is imported."""

from collections.abc import Iterator
from typing import Any, Literal

import numpy as np
import pyarrow as pa

from medoid.errors import BadRequest

_BATCH_ROWS = 1 << 14
_GATHERED_BYTES = 1 << 28


def is_dataset(value: Any) -> bool:
    return hasattr(type(value), "with_format")


def is_stored_table(value: Any) -> bool:
    """Such as Lance's and Arrow's data sets, which read their own files."""
    if hasattr(type(value), "to_arrow_table"):  # DuckDB's relation, whose `to_table` writes to its database
        return False
    return hasattr(type(value), "to_table") or hasattr(type(value), "to_arrow_batch_reader")


def is_lazy_frame(value: Any) -> bool:
    return hasattr(type(value), "sink_parquet")


def table_kind(value: Any) -> Literal["Lance", "Delta", "Iceberg"] | None:
    """If it is one version of a whole table."""
    classes = {(each.__module__.partition(".")[0], each.__name__) for each in type(value).__mro__}
    if ("lance", "LanceDataset") in classes:
        return None if value._default_scan_options else "Lance"  # they may leave rows out
    return (
        "Delta"
        if ("deltalake", "DeltaTable") in classes
        else "Iceberg"
        if ("pyiceberg", "Table") in classes
        else None
    )


def reads_itself(value: Any) -> bool:
    """Whether it stands for rows that it does not hold."""
    return is_stored_table(value) or is_lazy_frame(value) or table_kind(value) is not None


def native(value: Any) -> Any:
    """A tensor or a list of them as NumPy, a data set or its column as Arrow, and anything else as it is."""
    if _is_tensor(value):
        value = value.detach().cpu().to_dense()
        # NumPy has no bfloat16 or float8, and float32 holds them exactly.
        narrow = (
            value.is_floating_point()
            and value.element_size() < 4
            and not str(value.dtype).endswith(".float16")
        )
        return (value.float() if narrow else value).numpy()[()]
    if isinstance(value, list | tuple) and value and _is_tensor(value[0]):
        return [native(each) for each in value]
    if hasattr(value, "__array__") and str(getattr(value, "dtype", "")) == "bfloat16":  # as in JAX
        return np.asarray(value).astype(np.float32)
    if is_stored_table(value):
        return value.to_table() if hasattr(value, "to_table") else value.to_arrow()
    if is_lazy_frame(value):
        return value.collect()
    if is_dataset(value) and hasattr(value, "iter"):
        if _has_transform(value):
            raise BadRequest(
                "the data set has a transform, so its stored rows or the transformed ones may be meant; pass "
                "its columns, apply the transform with map(), or remove it with with_format(None)"
            )
        # Its own table may still hold the rows from before a filter or a shuffle.
        indices = getattr(value, "_indices", None)
        if indices is None:
            tables = list(value.with_format("arrow").iter(_BATCH_ROWS))
        else:  # it would gather them one by one
            tables = list(_gathered(value.data.table, indices.column(0).to_numpy().astype(np.int64)))
        return pa.concat_tables(tables, promote_options="permissive") if tables else value.data.table[:0]
    if hasattr(type(value), "__getitem__") and is_dataset(getattr(value, "source", None)):
        if _has_transform(value.source):
            return native(list(value))
        return native(value.source.select_columns(value.column_name))[value.column_name]
    return value


def _gathered(table: pa.Table, rows: np.ndarray) -> Iterator[pa.Table]:
    """Arrow's `take` first joins all the chunks, which may pass the memory, or a column's limit of 2 GB."""
    chunks = table.to_batches()
    starts = np.cumsum([0, *map(len, chunks)])
    step = max(1, _GATHERED_BYTES * len(table) // max(table.nbytes, 1))
    for first in range(0, len(rows), step):
        wanted, places = np.unique(rows[first : first + step], return_inverse=True)
        by_chunk = zip(chunks, starts, np.split(wanted, wanted.searchsorted(starts[1:-1])), strict=False)
        taken = [chunk.take(own - start) for chunk, start, own in by_chunk if len(own)]
        yield pa.Table.from_batches(taken).take(places)


def _has_transform(dataset: Any) -> bool:
    """It is kept as the data set's format, so asking for Arrow would drop it."""
    return getattr(dataset, "format", {}).get("type") == "custom"


def _is_tensor(value: Any) -> bool:
    return hasattr(type(value), "detach")
