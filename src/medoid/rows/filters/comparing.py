"""DuckDB's comparisons. Each takes its operands, the subject first, and gives true, false or null."""

import math
import operator
import re
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.errors import BadRequest
from medoid.rows.filters.operands import NUMBERS, TIMES, Operand, literal_time


class _Operator(NamedTuple):
    on_columns: str
    on_values: Callable[[Any, Any], bool]
    mirrored: str


_OPERATORS = {
    "=": _Operator("equal", operator.eq, "="),
    "==": _Operator("equal", operator.eq, "="),
    "!=": _Operator("not_equal", operator.ne, "!="),
    "<>": _Operator("not_equal", operator.ne, "!="),
    "<": _Operator("less", operator.lt, ">"),
    "<=": _Operator("less_equal", operator.le, ">="),
    ">": _Operator("greater", operator.gt, "<"),
    ">=": _Operator("greater_equal", operator.ge, "<="),
}
_UNKNOWN = pa.nulls(1, pa.bool_())[0]  # pa.scalar would load pandas on import
_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_DAY = 86_400_000_000  # microseconds
_LAST_DAY = 2**63 // _DAY
_NUMBER = r"^\s*[+-]?([0-9]+\.?[0-9]*|\.[0-9]+)([eE][+-]?[0-9]+)?\s*$"


def compare(sign: str, operands: list[Operand]) -> Any:
    return _compare(sign, *_in_one_type(operands))


def between(operands: list[Operand]) -> Any:
    subject, low, high = _in_one_type(operands)
    return pc.and_kleene(_compare(">=", subject, low), _compare("<=", subject, high))


def is_in(operands: list[Operand]) -> Any:
    subject, *literals = _in_one_type(operands)
    # With a null in the list, "not found" is unknown; so it is for a null subject.
    not_found = _UNKNOWN if subject is None or None in literals else pa.scalar(False)
    literals = [literal for literal in literals if literal is not None]
    if not _is_column(subject):
        return pa.scalar(True) if subject in literals else not_found
    nearest = (_nearest(literal, subject.type) for literal in literals)
    wanted = [value for value, excess in nearest if not excess]
    if pa.types.is_floating(subject.type) and 0 in wanted:
        wanted += [0.0, -0.0]  # Arrow looks floats up by their bits
    found = pc.or_kleene(pc.is_in(subject, pa.array(wanted, subject.type)), not_found)
    return pc.if_else(pc.is_valid(subject), found, _UNKNOWN)


def like(operands: list[Operand]) -> Any:
    subject, pattern = operands
    if subject.type != "text":
        raise BadRequest(f"in the filter, `like` needs text, not {subject}")
    if "\\" not in pattern.values:
        return pc.match_like(subject.values, pattern.values)
    # match_like's shortcuts for prefixes and suffixes get escapes wrong.
    pieces = re.findall(r"(?s)\\?.", pattern.values)
    regex = "".join({"%": ".*", "_": "."}.get(piece, rf"\x{{{ord(piece[-1]):x}}}") for piece in pieces)
    return pc.match_substring_regex(subject.values, f"(?s)^{regex}$")


def _compare(sign: str, left: Any, right: Any) -> Any:
    test = _OPERATORS[sign]
    if left is None or right is None:
        return _UNKNOWN
    if not _is_column(left):
        return (
            _compare(test.mirrored, right, left)
            if _is_column(right)
            else pa.scalar(test.on_values(left, right))
        )
    if _is_column(right):
        if left.type != right.type:  # integers and decimals
            left, right = (column.cast(pa.float64(), safe=False) for column in (left, right))
        return pc.call_function(test.on_columns, [left, right])
    value, excess = _nearest(right, left.type)
    nearest = pa.scalar(value, left.type)
    truth = pc.call_function(test.on_columns, [left, nearest])
    return pc.if_else(pc.equal(left, nearest), test.on_values(excess, 0), truth) if excess else truth


def _nearest(literal: Any, stored: pa.DataType) -> tuple[Any, int]:
    """The value next to a literal that a column can hold, and the sign of what it exceeds the literal by."""
    if not isinstance(literal, Decimal):
        return literal, 0
    value: int | float
    if stored == pa.int64():
        value = math.floor(min(max(literal, Decimal(-(2**63))), Decimal(2**63 - 1)))
    else:
        value = float(literal)
    return value, int(Decimal(repr(value)).compare(literal))  # a stored decimal prints as what it was


def _in_one_type(operands: list[Operand]) -> list[Any]:
    """Columns and Python values, all in the type in which the whole condition is decided."""
    known = [operand for operand in operands if operand.type != "null"]
    anchor = next((each for each in known if not (each.is_literal and each.type == "text")), None)
    if anchor is None:
        return [operand.values for operand in operands]
    family = next(types for types in (NUMBERS, TIMES, (anchor.type,)) if anchor.type in types)
    if family is TIMES:
        operands = [
            literal_time(o, anchor.type) if o.is_literal and o.type == "text" else o for o in operands
        ]
    for operand in operands:
        if operand.type not in (*family, "null"):
            raise _unlike(anchor, operand)
    common = max((operand.type for operand in operands if operand.type != "null"), key=family.index)
    convert = _microseconds if family is TIMES else _ROUNDED.get(common, lambda values: values)
    return [None if operand.type == "null" else convert(operand.values) for operand in operands]


def _as_float(values: Any) -> Any:
    if _is_column(values):
        return values.cast(pa.float32(), safe=False)
    with np.errstate(over="ignore"):
        return float(np.float32(float(values)))


def _as_double(values: Any) -> Any:
    return values.cast(pa.float64(), safe=False) if _is_column(values) else float(values)


_ROUNDED: dict[str, Callable[[Any], Any]] = {"float": _as_float, "double": _as_double}


def _microseconds(values: Any) -> Any:
    if not _is_column(values):
        return (values - _EPOCH) // timedelta(microseconds=1)
    if values.type != pa.date32():
        return values.cast(pa.int64())
    # Databases write "infinity" as a day that no timestamp reaches.
    days = values.cast(pa.int32()).cast(pa.int64())
    days = pc.min_element_wise(days, _LAST_DAY, skip_nulls=False)
    return pc.multiply(pc.max_element_wise(days, -_LAST_DAY, skip_nulls=False), _DAY)


def _is_column(values: Any) -> bool:
    return isinstance(values, pa.Array | pa.ChunkedArray)


def _unlike(one: Operand, other: Operand) -> BadRequest:
    text, rest = (one, other) if one.type == "text" else (other, one)
    hint = "" if "bool" in (one.type, other.type) else "; text and dates go in single quotes, numbers in none"
    if text.type == "text" and not text.is_literal and rest.type in TIMES:
        hint = "; to read the text as times, put ::timestamp after the column's name"
    elif text.type == "text" and not text.is_literal and rest.type in NUMBERS:
        odd = text.values.filter(pc.invert(pc.match_substring_regex(text.values, _NUMBER)))
        hint = (
            f", which is text since it holds {odd[0].as_py()[:50]!r}"
            if len(odd)
            else f"{hint}. One cell that is no number makes a column text: see `medoid describe`"
        )
        one, other = rest, text
    return BadRequest(f"the filter compares {one} with {other}{hint}")
