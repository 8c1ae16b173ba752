"""The columns and literals of a filter, each with the type that DuckDB would give it."""

import re
from datetime import UTC, datetime, time
from decimal import Decimal
from typing import Any, Literal, NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from medoid.errors import BadRequest
from medoid.rows.attributes import attribute_type
from medoid.rows.columns import listed
from medoid.rows.filters.syntax import unquote
from medoid.rows.schema import ID, Origin, Schema
from medoid.rows.times import ISO_TIME, OFFSET, times_in_text

Type = Literal["null", "bool", "text", "exact", "float", "double", "date", "timestamp", "timestamptz"]
"""`exact` stands for integers and decimals, which compare without rounding."""

NUMBERS = ("exact", "float", "double")
"""Numbers of different types are compared in the later one."""
TIMES = ("date", "timestamp", "timestamptz")

_MOST_DIGITS = 38  # DuckDB reads a longer fraction as a double
_TYPES: dict[str | None, Type] = {
    "bool": "bool",
    "string": "text",
    "int64": "exact",
    "float64": "double",
    "date": "date",
    "timestamp": "timestamp",
}
_TYPES_BY_ORIGIN: dict[tuple[str | None, Origin | None], Type] = {
    ("float64", "float32"): "float",
    ("float64", "decimal"): "exact",
    ("float64", "rounded"): "exact",
    ("timestamp", "zoned"): "timestamptz",
}


class Operand(NamedTuple):
    values: Any
    """An Arrow column, or a literal's Python value."""
    type: Type
    label: str
    origin: Origin | None = None
    """Of a column of floats or timestamps."""
    settled: bool = False
    """A cast has said how to read it."""

    @property
    def is_literal(self) -> bool:
        return not isinstance(self.values, pa.Array | pa.ChunkedArray)

    def __str__(self) -> str:
        if not self.is_literal:
            return f"column {self.label} ({attribute_type(self.values.type)})"
        return f"{self.label} ({'number' if self.type in NUMBERS else self.type})"


def column_name(parts: list[Any]) -> str:
    """A nested field is stored as "metadata.lang"."""
    return ".".join(unquote(part) if part[0] == '"' else part for part in parts)


def read_operand(node: Any, rows: pa.Table, schema: Schema) -> Operand:
    match node.data, node.children:
        case "column", parts:
            return _column(column_name(parts), rows, schema)
        case "cast", [column, target]:
            return _cast(read_operand(column, rows, schema), target.lower())
        case "number", [digits]:
            too_long = "." in digits and len(digits.lstrip("+-")) - 1 > _MOST_DIGITS
            if too_long or "e" in digits.lower():
                return Operand(float(digits), "double", digits[:50])
            return Operand(Decimal(digits), "exact", digits[:50])
        case "text", [text]:
            return literal_text(unquote(text), text)
        case "typed_text", [kind, text]:
            if kind.lower() not in TIMES:
                raise BadRequest(f"the filter lacks an operator between {kind[:50]} and {text[:50]}")
            return literal_time(literal_text(unquote(text), text), kind.lower())
    value = {"true": True, "false": False, "null": None}[node.data]
    return Operand(value, "null" if value is None else "bool", str(node.data))


def literal_text(text: str, quoted: str) -> Operand:
    return Operand(text, "text", quoted[:50])


def literal_time(text: Operand, kind: Type) -> Operand:
    """Text as a time in UTC. Where DuckDB would drop a part of it without a word, it is refused."""
    moment = moment_in(text.values)
    if moment is None:
        raise BadRequest(
            f"in the filter, {text.label} is not a date such as '2024-01-31' or '2024-01-31 09:30:00.123456'"
        )
    if kind != "timestamptz" and moment.utcoffset():
        raise BadRequest(
            f"in the filter, {text.label} has a time zone, but is read as a {kind} without one: "
            f"leave the zone out, or write timestamptz {text.label} to take the other side as UTC"
        )
    if kind == "date" and moment.time() != time():
        raise BadRequest(
            f"in the filter, {text.label} has a time of day, but is read as a date: "
            f"leave the time out, or write timestamp {text.label} to take each date as its midnight"
        )
    return Operand(moment, kind, text.label)


def moment_in(text: str) -> datetime | None:
    """The time that the text spells to the microsecond, with its zone or else in UTC."""
    if not re.fullmatch(ISO_TIME, text) or re.search(r"\.[0-9]{6}0*[1-9]", text):
        return None
    try:
        moment = datetime.fromisoformat(text)
    except ValueError:
        return None
    return moment if moment.tzinfo else moment.replace(tzinfo=UTC)


def _column(name: str, rows: pa.Table, schema: Schema) -> Operand:
    columns = {"id": ID} | {name: name for name in schema.attributes}
    if name not in columns:
        raise BadRequest(
            f"the filter names an unknown column {name[:100]!r}; the columns are {listed([*columns])}. "
            "Text goes in single quotes"
        )
    values, origin = rows[columns[name]], schema.origin(name)
    stored = attribute_type(values.type)
    return Operand(values, _TYPES_BY_ORIGIN.get((stored, origin)) or _TYPES[stored], repr(name), origin)


def _cast(column: Operand, target: str) -> Operand:
    """Only the casts that choose between two readings of a column."""
    values = column.values
    if column.type in NUMBERS and target in ("float", "double"):
        values = values.cast(pa.float32() if target == "float" else pa.float64(), safe=False)
        return Operand(values, "float" if target == "float" else "double", column.label, settled=True)
    if column.type == "text" and target == "varchar":
        return column._replace(settled=True)
    if column.type in ("text", *TIMES) and target in ("timestamp", "timestamptz"):
        if column.type == "text":
            values = _as_times(column, zoned=target == "timestamptz")
        kind: Type = "timestamp" if target == "timestamp" else "timestamptz"
        return Operand(values, kind, column.label, settled=True)
    raise BadRequest(
        f"in the filter, {column} cannot be cast to {target[:50]}: numbers go to float or double, "
        "text to varchar, and text or times to timestamp or timestamptz"
    )


def _as_times(column: Operand, zoned: bool) -> pa.ChunkedArray:
    texts = column.values
    if not zoned and len(wrong := texts.filter(pc.match_substring_regex(texts, rf":[0-9.]+{OFFSET}$"))):
        raise BadRequest(
            f"{column} holds times with zones, such as {wrong[0].as_py()[:50]!r}: use ::timestamptz"
        )
    if len(wrong := texts.filter(pc.invert(pc.match_substring_regex(texts, f"^{ISO_TIME}$")))):
        raise BadRequest(f"{column} holds {wrong[0].as_py()[:50]!r}, which is not a time such as 2024-01-31")
    try:
        return times_in_text(texts)
    except pa.ArrowInvalid as error:
        raise BadRequest(f"{column} holds a time that does not exist: {error}") from None
