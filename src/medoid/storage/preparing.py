"""Turning a request's rows into a batch file. A node does it for large writes, else a coordinator."""

from collections.abc import Callable
from dataclasses import dataclass

import msgspec
import numpy as np
import pyarrow as pa

from medoid.errors import Error
from medoid.rows.attributes import attributes_of, merge_attributes
from medoid.rows.batches import from_ipc, from_table
from medoid.rows.checks import check_rows
from medoid.rows.digest import count_differing_rows
from medoid.rows.origins import origins_in
from medoid.rows.placement import arrange
from medoid.rows.schema import HASH, ID, VECTOR, AttributeType, Origin, Schema
from medoid.storage.barred import are_barred, prints_of, without_barred_values
from medoid.storage.batch import BatchKind, is_bulk, pack_batch, pack_ranged
from medoid.storage.container import Packed
from medoid.storage.recounting import fingerprints

_MOST_PRINTS = {"rows": 32_768, "delete": 100_000}

Check = Callable[[Schema], pa.Table]
"""Gives a request's rows, checked against a schema."""


@dataclass(frozen=True)
class ArrowRows:
    """A `Check` of an Arrow stream, which can be sent to a node as it came."""

    body: memoryview
    id_column: str | None
    vector_column: str | None

    def __call__(self, schema: Schema) -> pa.Table:
        columns = self.id_column, self.vector_column
        batch = from_table(
            from_ipc(self.body), *columns, has_vectors=bool(schema.dim), stored=schema.attributes
        )
        return check_rows(batch, schema)


@dataclass(frozen=True)
class IdsToDelete:
    """The `Check` of a delete. No other is one, whatever columns it gives."""

    ids: pa.Array | pa.ChunkedArray

    def __call__(self, _: Schema) -> pa.Table:
        return pa.table({ID: self.ids})


class Shape(msgspec.Struct, frozen=True):
    """What the rows must fit, and how they are cut."""

    schema: Schema
    partitions: int
    splits: int
    """How often the partitions have doubled, as far as is known."""
    placement_key: int
    states_kind: bool = True
    """A node of release 0.6.0 must be told so."""
    all_fingerprints: bool = False
    """Otherwise there are none if the catalog could not take them."""
    with_id_set: bool = False
    leaves_ids: bool = False
    """Then a bulk batch comes with neither of those, and `with_ids` adds them."""
    barred: bytes = b""
    """Digests of the IDs whose rows are counted, but not written."""
    barred_values: dict[str, bytes] = {}
    """For an annotation, the same of the values that its columns of IDs may not have."""


class Prepared(msgspec.Struct, frozen=True, kw_only=True):
    rows: int = 0
    repeated: int = 0
    differing: int = 0
    """The IDs that it has different rows of."""
    attributes: dict[str, AttributeType] = {}
    origins: dict[str, Origin] = {}
    bulk: bool = False
    splits: int = 0
    adds_rows: bool = False
    id_set: bytes = b""
    """As from `id_set_of`."""
    kind: BatchKind | None = None
    """What its file states."""
    fingerprints: bytes | None = None
    """Of its IDs."""
    barred: bytes | None = None
    """Those of the IDs that it has left out, if any were barred and they are few."""


def id_set_of(hashes: np.ndarray) -> bytes:
    """The hashes in order, as a write leader compares them."""
    return np.sort(hashes).tobytes()


def with_ids(prepared: Prepared, hashes: np.ndarray) -> Prepared:
    """From its batch's column of hashes."""
    return msgspec.structs.replace(prepared, id_set=hashes.tobytes(), fingerprints=fingerprints(hashes))


def prepare(check: Check, shape: Shape) -> tuple[Prepared, Packed | None]:
    """There is no file if there are no rows."""
    rows = check(shape.schema)
    kind: BatchKind = "delete" if isinstance(check, IdsToDelete) else "rows"
    if kind == "rows" and VECTOR not in rows.column_names and shape.schema.dim:
        raise Error("rows with no vector cannot be written")
    attributes = attributes_of(rows.schema)
    merge_attributes(shape.schema.attributes, attributes)
    sent, met = rows.num_rows, None
    if sent and shape.barred:
        is_barred = are_barred(rows[ID], shape.placement_key, shape.barred)
        if np.count_nonzero(is_barred) <= _MOST_PRINTS["rows"]:
            met = prints_of(rows[ID].filter(is_barred), shape.placement_key).tobytes()
        rows = rows.filter(~is_barred)
    if not rows.num_rows:
        return Prepared(rows=sent, barred=met), None
    rows = without_barred_values(rows, shape.placement_key, shape.barred_values)
    untyped = [name for name in rows.column_names if not name.startswith("$") and name not in attributes]
    partitions = shape.partitions << shape.splits
    arranged, _ = arrange(typed := rows.drop_columns(untyped), partitions, shape.placement_key)
    bulk = is_bulk(arranged, partitions)
    tells_ids = not (bulk and shape.leaves_ids)
    with_prints = tells_ids and (shape.all_fingerprints or len(arranged) <= _MOST_PRINTS[kind])
    prepared = Prepared(
        rows=sent,
        repeated=rows.num_rows - arranged.num_rows,
        differing=count_differing_rows(typed) if len(arranged) < len(rows) else 0,
        attributes=attributes,
        origins=origins_in(rows),
        id_set=id_set_of(arranged[HASH].to_numpy()) if tells_ids and shape.with_id_set else b"",
        bulk=bulk,
        splits=shape.splits,
        adds_rows=kind == "rows",
        kind=kind,
        barred=met,
        fingerprints=fingerprints(arranged[HASH].to_numpy()) if with_prints else None,
    )
    return prepared, (pack_ranged if prepared.bulk else pack_batch)(arranged, kind)
