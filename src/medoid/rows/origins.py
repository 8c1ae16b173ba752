"""What a column of floats or timestamps was before it was stored, which decides what a filter means.

A float32 0.7 is stored as the float64 0.699999988079071, and only its origin says that `score >= 0.7` holds.
Checked rows carry each origin in their Arrow field, and a collection keeps them in its schema.
"""

from collections.abc import Iterable, Mapping
from typing import get_args

import msgspec
import pyarrow as pa
import pyarrow.compute as pc

from medoid.rows.attributes import Column, decoded, is_text
from medoid.rows.schema import HAVE_ORIGINS, AttributeType, Origin, Schema

_KEY = b"medoid.origin"
_ORIGINS: dict[bytes, Origin] = {origin.encode(): origin for origin in get_args(Origin)}
_FITTING: dict[str, tuple[Origin, ...]] = {
    "float64": ("float32", "float64", "decimal", "rounded", "unknown", "unwritten"),
    "timestamp": ("zoned", "rounded", "unknown", "unwritten"),
}


def origin_of(field: pa.Field, sent: Column, stored: Column, kind: AttributeType) -> Origin:
    """Of a column that was `sent`, in this field, and became `stored`."""
    if stored.null_count == len(stored):
        return "unwritten"
    if (origin := _label(field)) in _FITTING[kind] and sent.type == stored.type:  # checked once before
        return origin
    sent = decoded(sent)
    if kind == "timestamp":
        if is_text(sent.type) or pa.types.is_date(sent.type):
            return "unwritten"
        if sent.type.unit == "ns" and not _same(stored.cast(sent.type), sent):
            return "rounded"
        return "zoned" if sent.type.tz else "unknown"
    if pa.types.is_decimal(sent.type):
        return "decimal" if _prints_as(stored, sent) else "rounded"
    return "float32" if sent.type in (pa.float16(), pa.float32()) else "float64"


def labelled(rows: pa.Table, origins: Mapping[str, Origin]) -> pa.Table:
    """The rows, with these origins in their fields."""
    fields = [
        field.with_metadata({_KEY: origins[field.name]}) if field.name in origins else field
        for field in rows.schema
    ]
    return pa.Table.from_arrays(rows.columns, schema=pa.schema(fields))


def origins_in(rows: pa.Table) -> dict[str, Origin]:
    return {field.name: origin for field in rows.schema if (origin := _label(field))}


def joined(tables: Iterable[pa.Table]) -> pa.Table:
    """Checked rows with the same columns as one table."""
    tables = list(tables)
    origins: dict[str, Origin] = {}
    for table in tables:
        for name, origin in origins_in(table).items():
            origins[name] = _mixed(origins.get(name, "unwritten"), origin)
    return labelled(pa.concat_tables(tables), origins)


def after_write(
    schema: Schema, attributes: dict[str, AttributeType], written: Mapping[str, Origin]
) -> Schema:
    """The schema once it has these attributes, and has taken rows of these origins."""
    origins = dict(schema.origins)
    for name in (name for name, kind in attributes.items() if kind in HAVE_ORIGINS):
        before = schema.origins.get(name, "unknown") if name in schema.attributes else "unwritten"
        origins[name] = _mixed(before, written.get(name, "unwritten"))
    known = {name: origin for name, origin in sorted(origins.items()) if origin != "unknown"}
    return msgspec.structs.replace(schema, attributes=attributes, origins=known)


def unwritten(schema: Schema) -> Schema:
    """The schema of a collection that has no rows yet."""
    return after_write(msgspec.structs.replace(schema, attributes={}, origins={}), schema.attributes, {})


def _mixed(one: Origin, other: Origin) -> Origin:
    both = {one, other} - {"unwritten"}
    if len(both) < 2:
        return both.pop() if both else "unwritten"
    return "rounded" if "rounded" in both else "unknown"


def _label(field: pa.Field) -> Origin | None:
    return _ORIGINS.get((field.metadata or {}).get(_KEY, b""))


def _same(one: Column, other: Column) -> bool:
    return pc.all(pc.equal(one, other)).as_py()


def _prints_as(floats: Column, decimals: Column) -> bool:
    """Whether each float's shortest spelling is its decimal, and no two integers share it."""
    try:
        same = _same(floats.cast(pa.string()).cast(decimals.type), decimals)
    except pa.ArrowException:
        return False
    return same and pc.max(pc.abs(floats)).as_py() < 2**53
