"""Which rows pass a filter, by SQL's rules: a comparison with null is unknown, and only true passes."""

import math
import re
from datetime import UTC, datetime
from functools import reduce
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.errors import BadRequest
from medoid.rows.attributes import attribute_type
from medoid.rows.batches import listed
from medoid.rows.filter_syntax import parse
from medoid.rows.schema import ARROW_TYPES, ID, Schema

MAX_PATTERN_LENGTH = 256

_COMPARISONS = {
    "=": "equal",
    "==": "equal",
    "!=": "not_equal",
    "<>": "not_equal",
    "<": "less",
    "<=": "less_equal",
    ">": "greater",
    ">=": "greater_equal",
}
_DATE_LITERAL = r"[0-9]{4}-[0-9]{2}|[0-9]{1,2}[/.-][0-9]{1,2}[/.-][0-9]{4}"
_OTHER_DATE = (
    r"^([0-9]{4}[/.][0-9]{1,2}[/.][0-9]"
    r"|[0-9]{1,2}[-/. ]\w{1,9}[-/. ][0-9]{2}|\pL{3,9} [0-9]{1,2},? [0-9]{4})"
)
_UNKNOWN = pa.nulls(1, pa.bool_())[0]  # pa.scalar would load pandas on import


def check_filter(where: str, schema: Schema) -> None:
    """Refuse a filter that cannot run on rows of this schema."""
    filter_mask(where, schema.arrow().empty_table())


def filter_mask(where: str, share: pa.Table) -> np.ndarray:
    """For each row, whether it passes."""
    truth = pc.fill_null(_truth(parse(where), share), False)
    if isinstance(truth, pa.Scalar):
        return np.full(share.num_rows, truth.as_py())
    return truth.to_numpy(zero_copy_only=False)


class _Operand(NamedTuple):
    values: Any  # an Arrow column or scalar
    label: str

    @property
    def kind(self) -> str | None:
        return attribute_type(self.values.type)

    @property
    def is_literal(self) -> bool:
        return isinstance(self.values, pa.Scalar)

    def __str__(self) -> str:
        return f"{self.label} ({self.kind or 'null'})"


def _truth(node: Any, rows: pa.Table) -> Any:
    """True, false or null for each row; one scalar if no column matters."""
    match node.data, node.children:
        case "any", terms:
            return reduce(pc.or_kleene, (_truth(term, rows) for term in terms))
        case "all", terms:
            return reduce(pc.and_kleene, (_truth(term, rows) for term in terms))
        case "negation", [term]:
            return pc.invert(_truth(term, rows))
        case "comparison", [left, operator, right]:
            return _compare(_operand(left, rows), operator, _operand(right, rows))
        case "flag", [flag]:
            operand = _operand(flag, rows)
            if operand.kind not in ("bool", None):
                raise BadRequest(f"in the filter, {operand} is not a condition; compare it with something")
            return operand.values.cast(pa.bool_())
    subject, negated, *arguments = node.children
    truth = _test(node.data, _operand(subject, rows), arguments, rows)
    return pc.invert(truth) if negated else truth


def _test(test: str, subject: _Operand, arguments: list[Any], rows: pa.Table) -> Any:
    if test == "is_null":
        return pc.is_null(subject.values)
    if test == "like":
        return _like(subject, _unquote(arguments[0]))
    operands = [_operand(argument, rows) for argument in arguments]
    if test == "between":
        return pc.and_kleene(_compare(subject, ">=", operands[0]), _compare(subject, "<=", operands[1]))
    return _is_in(subject, operands)


def _compare(left: _Operand, operator: str, right: _Operand) -> Any:
    if left.kind is None or right.kind is None:
        return _UNKNOWN
    left, right, common = _comparable(left, right)
    if left.kind == "string" and operator in ("<", "<=", ">", ">="):
        _check_text_dates(left, right)
        _check_text_dates(right, left)
    else:
        left, right = _spelled_alike(left, right)
    return pc.call_function(_COMPARISONS[operator], [_cast(left.values, common), _cast(right.values, common)])


def _spelled_alike(*operands: _Operand) -> list[_Operand]:
    """Unicode has two spellings of "é", which look the same. They match, at no cost to ASCII literals."""
    if all(text.values.as_py().isascii() for text in operands if text.is_literal and text.kind == "string"):
        return list(operands)
    return [
        operand._replace(values=pc.utf8_normalize(operand.values, "NFC"))
        if operand.kind == "string"
        else operand
        for operand in operands
    ]


def _check_text_dates(column: _Operand, literal: _Operand) -> None:
    """Text such as 31/01/2024 does not sort by date, so ordering it against a date would pass wrong rows."""
    if literal.is_literal and not column.is_literal and re.match(_DATE_LITERAL, literal.values.as_py()):
        unsortable = column.values.filter(pc.match_substring_regex(column.values, _OTHER_DATE))
        if len(unsortable):
            raise BadRequest(
                f"the filter orders {column.label} by date, but it holds text such as "
                f"{unsortable[0].as_py()[:50]!r}; import it with dates written as 2024-01-31"
            )


def _is_in(subject: _Operand, literals: list[_Operand]) -> Any:
    if subject.kind is None:
        return _UNKNOWN
    subject, *literals = _spelled_alike(subject, *literals)
    wanted: dict[pa.DataType, list[pa.Scalar]] = {}
    for literal in literals:
        if literal.kind is not None:
            subject, literal, common = _comparable(subject, literal)
            wanted.setdefault(common, []).append(_cast(literal.values, common))
    # With a null in the list, "not found" is unknown; so it is for a null subject.
    found = _UNKNOWN if any(literal.kind is None for literal in literals) else pa.scalar(False)
    for common, values in wanted.items():
        if common == pa.float64() and any(value.as_py() == 0 for value in values):
            values += [pa.scalar(0.0), pa.scalar(-0.0)]  # Arrow looks floats up by their bits
        found = pc.or_kleene(found, pc.is_in(_cast(subject.values, common), pa.array(values, common)))
    return pc.if_else(pc.is_valid(subject.values), found, _UNKNOWN)


def _like(subject: _Operand, pattern: str) -> Any:
    if subject.kind != "string":
        raise BadRequest(f"in the filter, `like` needs text, not {subject}")
    if len(pattern) > MAX_PATTERN_LENGTH:
        raise BadRequest(f"in the filter, a `like` pattern has more than {MAX_PATTERN_LENGTH} characters")
    subject, literal = _spelled_alike(subject, _Operand(pa.scalar(pattern), pattern))
    return pc.match_like(subject.values, literal.values.as_py())


def _comparable(left: _Operand, right: _Operand) -> tuple[_Operand, _Operand, pa.DataType]:
    """Both operands, and the type to compare them in."""
    left, right = _adapted(left, right.kind), _adapted(right, left.kind)
    kinds = {left.kind, right.kind}
    if len(kinds) == 1:
        return left, right, left.values.type
    if kinds == {"int64", "float64"}:
        return left, right, pa.float64()
    if kinds == {"date", "timestamp"}:
        return left, right, ARROW_TYPES["timestamp"]
    hint = "; text and dates go in single quotes, numbers in none" if "bool" not in kinds else ""
    raise BadRequest(f"the filter compares {left} with {right}{hint}")


def _adapted(operand: _Operand, other_kind: str | None) -> _Operand:
    """A literal read as the kind that it is compared with."""
    if not operand.is_literal:
        return operand
    value = operand.values.as_py()
    if operand.kind == "string" and other_kind in ("date", "timestamp"):
        return operand._replace(values=_moment(value))
    if operand.kind == "float64" and other_kind == "int64":
        # Large integers do not survive as floats, so stay with integers wherever the two could be equal.
        if not -(2**63) <= value < 2**63:
            return operand._replace(values=pa.scalar(math.copysign(math.inf, value)))
        if value.is_integer():
            return operand._replace(values=pa.scalar(int(value)))
    return operand


def _cast(values: Any, common: pa.DataType) -> Any:
    return values if values.type == common else values.cast(common, safe=False)


def _operand(node: Any, rows: pa.Table) -> _Operand:
    match node.data, node.children:
        case "column", [name]:
            return _column(str(name), rows)
        case "quoted_column", [name]:
            return _column(_unquote(name), rows, ". Text goes in single quotes")
        case "number", [digits]:
            whole = digits.lstrip("+-").isdigit() and len(digits) <= 20 and -(2**63) <= int(digits) < 2**63
            return _Operand(pa.scalar(int(digits) if whole else float(digits)), digits[:50])
        case "text", [text]:
            return _Operand(pa.scalar(_unquote(text), ARROW_TYPES["string"]), text[:50])
        case "typed_text", [kind, text]:
            if kind.lower() not in ("date", "timestamp"):
                raise BadRequest(f"the filter lacks an operator between {kind[:50]} and {text[:50]}")
            return _Operand(_moment(_unquote(text)), text[:50])
    return _Operand(pa.scalar({"true": True, "false": False, "null": None}[node.data]), str(node.data))


def _column(name: str, rows: pa.Table, hint: str = "") -> _Operand:
    columns = {"id": ID} | {name: name for name in rows.column_names if not name.startswith("$")}
    if name not in columns:
        raise BadRequest(
            f"the filter names an unknown column {name[:100]!r}; the columns are {listed([*columns])}{hint}"
        )
    return _Operand(rows[columns[name]], f"column {name!r}")


def _moment(text: str) -> pa.Scalar:
    try:
        moment = datetime.fromisoformat(text)
        if moment.tzinfo is not None:
            moment = moment.astimezone(UTC).replace(tzinfo=None)
    except (ValueError, OverflowError):
        raise BadRequest(
            f"in the filter, {text[:50]!r} is not a date such as '2024-01-31' or '2024-01-31 09:30:00'"
        ) from None
    return pa.scalar(moment, ARROW_TYPES["timestamp"])


def _unquote(quoted: str) -> str:
    return quoted[1:-1].replace(quoted[0] * 2, quoted[0])
