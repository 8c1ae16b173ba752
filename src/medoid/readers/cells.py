"""What the text in a CSV cell stands for: a number, a date, or only itself."""

import re
from collections.abc import Callable, Set

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.errors import BadRequest
from medoid.rows.ids import WHOLE_FLOAT, integers_in_text
from medoid.rows.schema import ARROW_TYPES, AttributeType
from medoid.rows.times import ISO_DATE, ISO_TIME, times_in_text
from medoid.rows.vector_text import NUMBER

_THOUSANDS = r"-?[0-9]{1,3}([,.'\s][0-9]{3})+([.,][0-9]+)?"
_LOCAL_DATE = r"[0-9]{1,4}(?P<gap>[./ -])([0-9]{1,2}|[A-Za-z]{3,9})(?P=gap)[0-9]{2,4}( .*)?"
_ROUNDED = r"^-?([1-9]([.,][0-9]+[eE]\+?|[eE]\+)[0-9]+|[1-9][0-9]{15,}\.0+)$"
_VERSION = r"[0-9]+(\.(0|[1-9][0-9]{0,2}))?"
_MOST_VERSIONS = 256
_SAVETXT = r"-?[0-9]\.[0-9]{18}e[+-][0-9]+"

# Missing values, in a column that otherwise holds no text. Among text, NA may be Namibia.
_MISSING = pa.array(["", "na", "n/a", "#n/a", "nan", "-nan", "null", "none", "<na>", "nat", "\\n"])
# A code such as 007, or one with more digits than a float keeps, is text.
_PATTERNS: dict[AttributeType, str] = {
    "int64": r"[+-]?(0|[1-9][0-9]*)",
    "float64": r"[+-]?((0|[1-9][0-9]{0,14})|((0|[1-9][0-9]*)\.[0-9]*|\.[0-9]+)(e[+-]?[0-9]+)?"
    r"|(0|[1-9][0-9]{0,14})e([+-][0-9]+|[0-9]{1,2})|inf|infinity)",
    "bool": "true|false",
    "date": ISO_DATE,
    "timestamp": ISO_TIME.lower(),
}
# The ways in which a column of integer IDs may be written, each with its test.
SPELLINGS: dict[str, Callable[[pa.Array], bool]] = {
    "plain": lambda cells: not integers_in_text(cells).null_count,
    "pandas": lambda cells: not pc.match_substring_regex(cells, WHOLE_FLOAT).false_count,
    "savetxt": lambda cells: exact_integers(saved_floats(cells)) is not None,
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


def long_integers(cells: pa.Array) -> pa.Array:
    """Those with more digits than a float keeps."""
    cells = cells.filter(pc.greater(pc.binary_length(cells), 15))
    return cells.filter(pc.match_substring_regex(cells, r"^\s*[+-]?[0-9]{16,}\s*$"))


def versions(cells: pa.Array, known: Set[str] = frozenset(), decimal_comma: bool = False) -> set[str] | None:
    """These cells' texts and the `known` ones, if they are few, and all may be versions such as 1.10."""
    texts = _values(cells.unique(), decimal_comma).drop_null()
    are_versions = max(len(texts), len(known)) <= _MOST_VERSIONS and _matches(texts, _VERSION) is not False
    return {*known, *texts.to_pylist()} if are_versions else None


def same_number(texts: Set[str]) -> list[str]:
    """Two of these versions that would be one float, if there are any."""
    pairs = ([text, text + zeros] for text in sorted(texts) if "." in text for zeros in ("0", "00"))
    return next((pair for pair in pairs if pair[1] in texts), [])


def padded_number(cells: pa.Array, decimal_comma: bool = False) -> str | None:
    """One such as 1.10 among others with fewer decimals, which no writer of floats would mix."""
    texts = _values(cells, decimal_comma)
    texts = texts.filter(pc.match_substring_regex(texts, r"^[0-9]+\.[0-9]+$"))
    decimals = pc.subtract(pc.binary_length(texts), pc.find_substring(texts, "."))
    padded = texts.filter(pc.and_(pc.ends_with(texts, "0"), pc.greater(decimals, pc.min(decimals))))
    twins = padded.filter(pc.is_in(pc.ascii_rtrim(padded, "0"), texts)) if len(padded) else padded
    return next((each[0].as_py() for each in (twins, padded) if len(each)), None)


def rounded(cells: pa.Array) -> pa.Array:
    """Those that show, by an exponent or a point, that a long integer has been a float."""
    return cells.filter(pc.match_substring_regex(cells, _ROUNDED))


def saved_floats(cells: pa.Array) -> pa.Array | None:
    """The cells as floats, if they are as numpy.savetxt writes even an integer."""
    are_saved = all(_matches(some, _SAVETXT) for some in (cells[:1], cells))
    return cells.cast(pa.float64()) if are_saved else None


def exact_integers(floats: pa.Array | None) -> pa.Array | None:
    """These floats as integers, if each can stand for only one."""
    if floats is None:
        return None
    values = floats.to_numpy(zero_copy_only=False)
    are_missing = np.isnan(values)
    most = 2.0 ** (np.finfo(values.dtype).nmant + 1)
    are_exact = (are_missing | ((np.abs(values) < most) & (np.floor(values) == values))).all()
    return pa.array(np.nan_to_num(values).astype(np.int64), mask=are_missing) if are_exact else None


def why_text(name: str, cells: pa.Array, decimal_comma: bool = False) -> dict[str, str]:
    """A note, if most cells of this column of text look like numbers or dates."""
    values = _values(cells, decimal_comma)
    others = cells.filter(pc.invert(pc.match_substring_regex(values, f"^{NUMBER}$")))
    if not len(others):  # digits alone are a code, but this is a number in a spelling that is not read
        others = cells.filter(
            pc.invert(pc.match_substring_regex(values, f"^([+-]?[0-9]+|{_PATTERNS['float64']})$"))
        )
    if len(others) and re.fullmatch(f"{_THOUSANDS}|{_LOCAL_DATE}", odd := others[0].as_py().strip()):
        return {name: f"column {name!r} is text, since {odd[:40]!r} is no plain number or ISO date"}
    if 0 < 2 * len(others) < len(values) - values.null_count:
        return {name: f"column {name!r} is text, since among its numbers is {others[0].as_py()[:40]!r}"}
    return {}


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
    if kind == "float64":  # refuse an integer that it would round
        pc.utf8_ltrim(long_integers(values), "+").cast(pa.int64()).cast(pa.float64())
    if kind == "timestamp":
        return times_in_text(pc.ascii_upper(values))
    return values.cast(ARROW_TYPES[kind])
