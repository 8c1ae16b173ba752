"""Conditions that have a second plausible reading. One that would change some row's answer is refused.

A cast says which reading is meant, and so ends the doubt.
"""

import math
import re
import unicodedata
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.errors import BadRequest
from medoid.rows.attributes import as_list
from medoid.rows.filters.operands import NUMBERS, Operand, moment_in
from medoid.rows.times import ISO_TIME, times_in_text

_DATE_LITERAL = r"[0-9]{4}-[0-9]{2}|[0-9]{1,2}[/.-][0-9]{1,2}[/.-][0-9]{4}"
_OTHER_DATE = (
    r"^([0-9]{4}[/.][0-9]{1,2}[/.][0-9]"
    r"|[0-9]{1,2}[-/. ]\w{1,9}[-/. ][0-9]{2}|\pL{3,9} [0-9]{1,2},? [0-9]{4})"
)
_ORDERINGS = ("<", "<=", ">", ">=", "between")


class _Reading(NamedTuple):
    column: Operand
    literals: dict[int, Operand]
    """By position, those that are read differently too."""
    choices: str


def check_one_meaning(
    truth: Any, decide: Callable[[list[Operand]], Any], operands: list[Operand], test: str
) -> None:
    """`truth` is what `decide` made of the operands as they are stored."""
    if isinstance(truth, pa.Scalar) or not len(truth):
        return
    literals = {place: each for place, each in enumerate(operands) if each.is_literal and each.type != "null"}
    for place, column in enumerate(operands):
        if column.is_literal or column.settled:
            continue
        for reading in _other_readings(column, literals, test):
            changed = reading.literals | {place: reading.column}
            other = decide([changed.get(index, each) for index, each in enumerate(operands)])
            # A second reading has nothing to say of the rows that it makes null.
            differs = pc.and_(
                pc.is_valid(reading.column.values), pc.not_equal(_three_ways(truth), _three_ways(other))
            )
            if len(rows := column.values.filter(differs)):
                (value,) = as_list(rows[:1])
                shown = repr(value[:50]) if isinstance(value, str) else value
                raise BadRequest(f"the filter is ambiguous where {column} holds {shown}: {reading.choices}")


def _three_ways(truth: Any) -> Any:
    return pc.fill_null(truth.cast(pa.int8()), 2)


def _other_readings(column: Operand, literals: dict[int, Operand], test: str) -> Iterator[_Reading]:
    name = '"' + column.label[1:-1] + '"'
    if column.origin == "rounded":
        yield from _before_rounding(column, name, literals)
    if column.origin in ("unknown", "rounded") and column.type in NUMBERS:
        yield from _as_narrower(column, name, [float(each.values) for each in literals.values()])
    if column.type == "text" and literals:
        yield from _spelled_alike(column, name, literals)
        if test in _ORDERINGS:
            _check_sorts_by_date(column, literals)
        if test != "like":
            yield from _as_times(column, name, literals)


def _before_rounding(column: Operand, name: str, literals: dict[int, Operand]) -> Iterator[_Reading]:
    """Long decimals and nanoseconds lost digits, so a value that ties may have been on either side."""
    values, is_number = column.values, column.type in NUMBERS
    choices = (
        "its last digits were lost when it was stored. "
        f"Write {name}::{'double' if is_number else 'timestamp'} to compare what is stored"
    )
    if is_number:
        doubles = {
            place: each._replace(values=float(each.values), type="double") for place, each in literals.items()
        }
        yield _Reading(column, doubles, choices)
    for step in (-1, 1):
        if is_number:
            moved = pa.array(np.nextafter(values.to_numpy(), step * math.inf), from_pandas=True)
        else:
            moved = pc.add(values, pa.scalar(step, pa.duration("us")))
        yield _Reading(column._replace(values=moved), {}, choices)


def _as_narrower(column: Operand, name: str, numbers: list[float]) -> Iterator[_Reading]:
    """With no record of the type that was written, 0.699999988079071 may be float32's 0.7."""
    choices = f"Write {name}::float to compare as float32, or {name}::double to compare what is stored"
    meant = {twin: number for number in numbers for twin in _twins(number)}
    place = pc.index_in(column.values, pa.array(list(meant), pa.float64()))
    if place.null_count < len(place):
        values = pc.coalesce(pa.array(meant.values(), pa.float64()).take(place), column.values)
        yield _Reading(
            column._replace(values=values),
            {},
            f"that may be the filter's number, written as a float32 or a decimal. {choices}",
        )
    # A float32 column rounds what it is compared with, even a whole number.
    narrow = column.values.cast(pa.float32(), safe=False)
    if column.origin == "unknown" and pc.all(pc.equal(narrow, column.values)).as_py():
        yield _Reading(column._replace(type="float"), {}, f"it may have been written as a float32. {choices}")


def _twins(number: float) -> Iterator[float]:
    with np.errstate(over="ignore"):
        narrow = np.float32(number)
    if not narrow.is_integer() and float(str(narrow)) != float(narrow):  # 0.5 is nobody's rounding error
        yield float(narrow)
    if number and float(f"{number:.15g}") == number:  # Arrow's cast of a decimal may miss by one step
        yield from (math.nextafter(number, end) for end in (-math.inf, math.inf))


def _spelled_alike(column: Operand, name: str, literals: dict[int, Operand]) -> Iterator[_Reading]:
    """Unicode has two spellings of "é", which look the same."""
    if not all(each.values.isascii() for each in literals.values()):
        yield _Reading(
            column._replace(values=pc.utf8_normalize(column.values, "NFC")),
            {
                place: each._replace(values=unicodedata.normalize("NFC", each.values))
                for place, each in literals.items()
            },
            "Unicode spells an accented letter as one character or as two, and the filter has the other. "
            f"List both spellings with `in`, or write {name}::varchar to compare characters as they are",
        )


def _check_sorts_by_date(column: Operand, literals: dict[int, Operand]) -> None:
    if any(re.match(_DATE_LITERAL, each.values) for each in literals.values()):
        unsortable = column.values.filter(pc.match_substring_regex(column.values, _OTHER_DATE))
        if len(unsortable):
            raise BadRequest(
                f"the filter orders column {column.label} by date, but it holds text such as "
                f"{unsortable[0].as_py()[:50]!r}; import it with dates written as 2024-01-31"
            )


def _as_times(column: Operand, name: str, literals: dict[int, Operand]) -> Iterator[_Reading]:
    """JSON has only text for times, and as text "03-02T06:00" comes after "03-02 12:00"."""
    moments = {place: moment_in(each.values) for place, each in literals.items()}
    if None in moments.values():
        return
    texts = pc.unique(column.values)
    texts = texts.filter(pc.match_substring_regex(texts, f"^{ISO_TIME}$"))
    try:
        times = times_in_text(texts).take(pc.index_in(column.values, texts))
    except pa.ArrowInvalid:  # such as MySQL's 0000-00-00
        texts = pa.array([text for text in texts.to_pylist() if moment_in(text)], texts.type)
        times = times_in_text(texts).take(pc.index_in(column.values, texts))
    yield _Reading(
        column._replace(values=times, type="timestamptz"),
        {place: each._replace(values=moments[place], type="timestamptz") for place, each in literals.items()},
        f"as text it compares differently than as a time. Write {name}::timestamptz to compare times, "
        f"or {name}::varchar to compare text",
    )
