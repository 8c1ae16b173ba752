"""Which rows pass a filter, by SQL's rules: a comparison with null is unknown, and only true passes."""

from collections.abc import Callable
from functools import partial, reduce
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.errors import BadRequest
from medoid.rows.filters import comparing
from medoid.rows.filters.doubts import check_one_meaning
from medoid.rows.filters.operands import Operand, column_name, literal_text, read_operand
from medoid.rows.filters.syntax import parse, unquote
from medoid.rows.schema import Schema

MAX_PATTERN_LENGTH = 256


def check_filter(where: str, schema: Schema) -> None:
    """Refuse a filter that cannot run on rows of this schema."""
    filter_mask(where, schema.arrow().empty_table(), schema)


def columns_in(where: str) -> set[str]:
    return {column_name(node.children) for node in parse(where).find_data("column")}


def filter_mask(where: str, share: pa.Table, schema: Schema) -> np.ndarray:
    """For each row, whether it passes."""
    truth = pc.fill_null(_truth(parse(where), partial(read_operand, rows=share, schema=schema)), False)
    if isinstance(truth, pa.Scalar):
        return np.full(share.num_rows, truth.as_py())
    return truth.to_numpy(zero_copy_only=False)


def _truth(node: Any, read: Callable[[Any], Operand]) -> Any:
    """True, false or null for each row; one scalar if no column matters."""
    match node.data, node.children:
        case "any", terms:
            return reduce(pc.or_kleene, (_truth(term, read) for term in terms))
        case "all", terms:
            return reduce(pc.and_kleene, (_truth(term, read) for term in terms))
        case "negation", [term]:
            return pc.invert(_truth(term, read))
        case "flag", [flag]:
            return _flag(read(flag))
        case "comparison", [left, operator, right]:
            return _decide(partial(comparing.compare, operator), [read(left), read(right)], operator)
    subject, negated, *arguments = node.children
    truth = _test(node.data, read(subject), arguments, read)
    return pc.invert(truth) if negated else truth


def _test(test: str, subject: Operand, arguments: list[Any], read: Callable[[Any], Operand]) -> Any:
    match test:
        case "is_null":
            _check_names_a_column([subject])
            return pa.scalar(subject.type == "null") if subject.is_literal else pc.is_null(subject.values)
        case "is_true" | "is_false":
            return pc.fill_null(pc.equal(_flag(subject), test == "is_true"), False)
        case "like":
            return _decide(comparing.like, [subject, _pattern(*arguments)], test)
    decide = comparing.between if test == "between" else comparing.is_in
    return _decide(decide, [subject, *map(read, arguments)], test)


def _decide(decide: Callable[[list[Operand]], Any], operands: list[Operand], test: str) -> Any:
    _check_names_a_column(operands)
    truth = decide(operands)
    check_one_meaning(truth, decide, operands, test)
    return truth


def _flag(operand: Operand) -> Any:
    if operand.type not in ("bool", "null"):
        _check_names_a_column([operand])
        raise BadRequest(f"in the filter, {operand} is not a condition; compare it with something")
    return pa.scalar(operand.values, pa.bool_()) if operand.is_literal else operand.values


def _check_names_a_column(operands: list[Operand]) -> None:
    """A column's name in single quotes is text, and would pass every row or none."""
    text = next((operand for operand in operands if operand.type == "text"), None)
    if text and all(operand.is_literal for operand in operands):
        raise BadRequest(
            f"in the filter, {text.label} is text, and its condition names no column; "
            "a column's name goes in double quotes"
        )


def _pattern(quoted: str, keyword: str | None, escape: str | None) -> Operand:
    """A `like` pattern with the backslash as its escape, as Arrow wants it."""
    pattern = unquote(quoted)
    if len(pattern) > MAX_PATTERN_LENGTH:
        raise BadRequest(f"in the filter, a `like` pattern has more than {MAX_PATTERN_LENGTH} characters")
    if keyword is None and "\\" in pattern:
        raise BadRequest(
            f"in the filter, the backslash in {quoted[:50]} has two readings: after the pattern write "
            "`escape '\\'` if it escapes the next character, or `escape ''` if it stands for itself"
        )
    escape = unquote(escape or "''")
    if (keyword or "escape").lower() != "escape" or len(escape.encode()) > 1:
        raise BadRequest("in the filter, only `escape` and one ASCII character may follow a `like` pattern")
    characters, pieces = iter(pattern), []
    for character in characters:
        escaped = next(characters, "") if character == escape else None
        if escaped == "":
            raise BadRequest(f"in the filter, the pattern {quoted[:50]} ends in its escape character")
        is_wildcard = escaped is None and character in "%_"
        character = escaped or character
        pieces.append(f"\\{character}" if character in "%_\\" and not is_wildcard else character)
    return literal_text("".join(pieces), quoted)
