"""What the text in a CSV cell stands for: a number, a date, a vector, or only itself."""

import re

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.errors import BadRequest
from medoid.rows.attributes import Column, decoded
from medoid.rows.schema import ARROW_TYPES, AttributeType
from medoid.rows.times import ISO_DATE, ISO_TIME, times_in_text

NUMBER = r"(?i:[+-]?(?:(?:[0-9]+\.?[0-9]*|\.[0-9]+)(?:e[+-]?[0-9]+)?|nan|inf|infinity))"

# What Python prints around a vector or its values.
_WRAPPER = r"(?:array|tensor|DenseVector|np\.float[0-9]+)\(|,\s*(?:dtype|device|grad_fn)=.*$|\)"
_GAP = r"(?:\s*[,;|]\s*|\s+)"
_VECTOR_START = re.compile(
    rf"[\[{{]+\s*{NUMBER}[\s,\]}}]|\(\s*{NUMBER}\s*,|{NUMBER}{_GAP}{NUMBER}{_GAP}{NUMBER}"
)
_NOT_IN_A_VECTOR = re.compile(r"[^\s0-9eE+\-.,;|\[\](){}…]")
_THOUSANDS = r"-?[0-9]{1,3}([,.'\s][0-9]{3})+([.,][0-9]+)?"
_LOCAL_DATE = r"[0-9]{1,4}(?P<gap>[./ -])([0-9]{1,2}|[A-Za-z]{3,9})(?P=gap)[0-9]{2,4}( .*)?"

# Missing values, in a column that otherwise holds no text. Among text, NA may be Namibia.
_MISSING = pa.array(["", "na", "n/a", "#n/a", "nan", "null", "none", "<na>", "nat", "\\n"])
# A code such as 007, or one with more digits than a float keeps, is text.
_PATTERNS: dict[AttributeType, str] = {
    "int64": r"[+-]?(0|[1-9][0-9]*)",
    "float64": r"[+-]?((0|[1-9][0-9]{0,14})|((0|[1-9][0-9]*)\.[0-9]*|\.[0-9]+)(e[+-]?[0-9]+)?"
    r"|[0-9]e[+-][0-9]+|inf|infinity)",
    "bool": "true|false",
    "date": ISO_DATE,
    "timestamp": ISO_TIME.lower(),
}


def kind_of(cells: pa.Array, decimal_comma: bool = False) -> AttributeType | None:
    """The narrowest type for these cells. None if all are missing."""
    values = _values(cells, decimal_comma).drop_null()
    if not len(values):
        return None
    for kind, pattern in _PATTERNS.items():
        if all(_matches(some, pattern) for some in (values[:1], values)):
            try:
                _parse(values, kind)
            except pa.ArrowInvalid:  # too large for int64, or a day that does not exist
                break
            return kind
    return "string"


def convert(name: str, cells: pa.Array, kind: AttributeType, decimal_comma: bool = False) -> pa.Array:
    if kind == "string":
        return pc.if_else(pc.equal(cells, ""), None, cells)
    try:
        return _parse(_values(cells, decimal_comma), kind)
    except pa.ArrowInvalid as error:
        raise BadRequest(f"attribute {name!r} is {kind}: {error}") from None


def why_text(name: str, cells: pa.Array, decimal_comma: bool = False) -> dict[str, str]:
    """A note, if most cells of this column of text look like numbers or dates."""
    values = _values(cells, decimal_comma)
    others = cells.filter(pc.invert(pc.match_substring_regex(values, f"^{NUMBER}$")))
    if len(others) and re.fullmatch(f"{_THOUSANDS}|{_LOCAL_DATE}", odd := others[0].as_py().strip()):
        return {name: f"column {name!r} is text, since {odd[:40]!r} is no plain number or ISO date"}
    if 0 < 2 * len(others) < len(values) - values.null_count:
        return {name: f"column {name!r} is text, since among its numbers is {others[0].as_py()[:40]!r}"}
    return {}


def is_number(cell: str) -> bool:
    return re.fullmatch(NUMBER, cell.strip().replace(",", ".")) is not None


def has_numbers(column: Column) -> bool:
    column = decoded(column)
    return column.type != pa.large_string() or any(map(is_number, column.drop_null().to_pylist()))


def are_vectors(cells: pa.Array) -> bool:
    """A caption may start like a vector, but most do not go on like one."""
    texts = [
        re.sub(_WRAPPER, "", text).strip() for text in cells.drop_null()[:20].to_pylist() if text.strip()
    ]
    plain = sum(not _NOT_IN_A_VECTOR.search(text) for text in texts)
    return any(map(_VECTOR_START.match, texts)) and 2 * plain >= len(texts)


def texts_at(by_row: dict[int, str], count: int) -> pa.Array:
    return pa.array(map(by_row.get, range(count)), pa.string()) if by_row else pa.nulls(count, pa.string())


def split_vectors(cells: pa.Array) -> pa.Array:
    """Cells such as "[1, 2]", "{1,2}" or NumPy's "[1. 2.]" as lists of text. An empty cell is null."""
    if pc.any(pc.match_substring(cells, "(")).as_py():
        cells = pc.replace_substring_regex(cells, _WRAPPER, "")
    bare = pc.ascii_trim(cells, "[](){} \t\r\n")
    bare = pc.if_else(pc.equal(bare, ""), None, bare)
    for gap in ",;|":
        if pc.any(pc.match_substring(bare, gap)).as_py():
            return pc.split_pattern(bare, gap)
    return pc.ascii_split_whitespace(bare)


def numbers(cells: pa.Array, decimal_comma: bool = False) -> tuple[np.ndarray, dict[int, str]]:
    """The cells as floats, and by position the text of those that are no number. Those become NaN."""
    if decimal_comma:
        cells = pc.replace_substring(cells, ",", ".")
    cells = pc.ascii_trim_whitespace(cells)
    try:
        return cells.cast(pa.float64()).to_numpy(zero_copy_only=False), {}
    except pa.ArrowInvalid:
        numeric = pc.match_substring_regex(cells, f"^{NUMBER}$")
    wrong = pc.indices_nonzero(pc.invert(numeric))
    values = pc.if_else(numeric, cells, None).cast(pa.float64()).to_numpy(zero_copy_only=False)
    return values, dict(zip(wrong.to_pylist(), cells.take(wrong).to_pylist(), strict=True))


def _values(cells: pa.Array, decimal_comma: bool) -> pa.Array:
    values = pc.ascii_lower(pc.ascii_trim_whitespace(cells))
    if decimal_comma:  # then 1.250 may mean 1250, so it stays text
        values = pc.replace_substring_regex(values, r"^([+-]?[0-9]+)\.([0-9]{3})$", r"\1 \2")
        values = pc.replace_substring(values, ",", ".")
    return pc.if_else(pc.is_in(values, _MISSING), None, values)


def _matches(values: pa.Array, pattern: str) -> bool:
    return pc.all(pc.match_substring_regex(values, f"^({pattern})$")).as_py()


def _parse(values: pa.Array, kind: AttributeType) -> pa.Array:
    if kind == "int64":  # pandas writes 3.0 for 3 once a value is missing
        values = pc.replace_substring_regex(values, r"^\+?(-?[0-9]+)(\.0*)?$", r"\1")
    if kind == "timestamp":
        return times_in_text(pc.ascii_upper(values))
    return values.cast(ARROW_TYPES[kind])
