"""Users' scalar columns as the six attribute types."""

from collections.abc import Mapping
from typing import TypeAlias

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.errors import BadRequest, Conflict, TooLarge
from medoid.rows.schema import ARROW_TYPES, AttributeType
from medoid.rows.times import times_in_text

MAX_ATTRIBUTES = 256
MAX_NAME_LENGTH = 256

Column: TypeAlias = pa.Array | pa.ChunkedArray

# (sent, stored): what may be converted, provided that no value changes. JSON has only text for dates.
_CONVERSIONS = {
    ("int64", "float64"),
    ("float64", "int64"),
    ("date", "timestamp"),
    ("string", "date"),
    ("string", "timestamp"),
}


def is_text(arrow_type: pa.DataType) -> bool:
    return arrow_type in (pa.string(), pa.large_string(), pa.string_view())


def decoded(column: Column) -> Column:
    """The same values without a dictionary, and text as large_string."""
    if pa.types.is_dictionary(column.type):
        values = column.type.value_type
        values = pa.large_string() if is_text(values) else values
        column = column.cast(pa.dictionary(column.type.index_type, values)).cast(values)
    return column.cast(pa.large_string()) if is_text(column.type) else column


def as_list(column: Column) -> list:
    """The values as Python's. A date or time outside its years, 1 to 9999, is given as ISO text."""
    if pa.types.is_date(column.type) or pa.types.is_timestamp(column.type):
        times = column.to_numpy(zero_copy_only=False)
        return [
            str(np.datetime_as_string(times[row])) if isinstance(value, int) else value
            for row, value in enumerate(times.tolist())
        ]
    if column.null_count or pa.types.is_nested(column.type):
        return column.to_pylist()
    return column.to_numpy(zero_copy_only=False).tolist()  # ten times as fast


def attribute_type(arrow_type: pa.DataType) -> AttributeType | None:
    """How a column of this type is stored. None for lists, structs, bytes and the like."""
    if pa.types.is_dictionary(arrow_type):
        return attribute_type(arrow_type.value_type)
    if pa.types.is_boolean(arrow_type):
        return "bool"
    if pa.types.is_integer(arrow_type):
        return "int64"
    if pa.types.is_floating(arrow_type) or pa.types.is_decimal(arrow_type):
        return "float64"
    if pa.types.is_date(arrow_type):
        return "date"
    if pa.types.is_timestamp(arrow_type):
        return "timestamp"
    return "string" if is_text(arrow_type) else None


def attributes_of(columns: pa.Schema) -> dict[str, AttributeType]:
    """The attribute types of a table's columns. "$" columns and those with no type yet are left out."""
    attributes: dict[str, AttributeType] = {}
    for field in columns:
        if field.name.startswith("$") or pa.types.is_null(field.type):
            continue
        kind = attribute_type(field.type)
        if kind is None:
            raise BadRequest(
                f"column {field.name!r} holds {field.type}; an attribute is a boolean, number, text or date"
            )
        attributes[field.name] = kind
    return merge_attributes({}, attributes)


def merge_attributes(
    known: Mapping[str, AttributeType], new: Mapping[str, AttributeType]
) -> dict[str, AttributeType]:
    """Both sets of attributes, sorted by name. Rows that lack one read as null."""
    for name, kind in new.items():
        if not 0 < len(name) <= MAX_NAME_LENGTH or name.startswith("$"):
            raise BadRequest(
                f"{name[:50]!r} cannot name an attribute: use 1 to {MAX_NAME_LENGTH} characters, "
                "the first not '$'"
            )
        if known.get(name, kind) != kind:
            raise Conflict(f"attribute {name!r} is {known[name]}, but these rows have it as {kind}")
    merged = dict(sorted({**known, **new}.items()))
    if len(merged) > MAX_ATTRIBUTES:
        raise TooLarge(f"{len(merged):,} attributes is more than the limit of {MAX_ATTRIBUTES}")
    return merged


def convertible(sent: AttributeType, stored: AttributeType) -> bool:
    return sent == stored or (sent, stored) in _CONVERSIONS


def cast_attribute(name: str, column: Column, kind: AttributeType) -> Column:
    """The column as `kind`. NaN becomes null, and timestamps become microseconds in UTC."""
    target = ARROW_TYPES[kind]
    if column.null_count == len(column):
        return pa.nulls(len(column), target)
    sent = attribute_type(column.type)
    clash = f"attribute {name!r} is {kind}, but these rows have it as {sent or column.type}"
    if sent is None or not convertible(sent, kind):
        raise Conflict(clash)
    try:
        own_type = pc.CastOptions(ARROW_TYPES[sent], allow_time_truncate=True)
        column = decoded(column)
        if (sent, kind) == ("string", "timestamp"):
            return times_in_text(column)
        if pa.types.is_decimal(column.type) and kind == "int64":  # a float on the way would round it
            return column.cast(pa.decimal256(76, column.type.scale)).cast(target)
        if pa.types.is_decimal(column.type):  # Arrow's own cast often misses the nearest float
            column = column.cast(pa.string())
        column = column.cast(options=own_type)
        if sent == "float64" and pc.any(pc.is_nan(column)).as_py():
            column = pc.if_else(pc.is_nan(column), None, column)
        return column.cast(target)
    except pa.ArrowException as error:
        raise Conflict(f"{clash}: {error}" if sent != kind else f"attribute {name!r}: {error}") from None
