"""The top of a CSV file: its delimiter, its column names, and which columns make the vector."""

import csv
import io
import re
from collections.abc import Sequence
from itertools import islice
from typing import NamedTuple

from medoid.client.readers.cells import NUMBER
from medoid.client.readers.files import File
from medoid.errors import BadRequest
from medoid.rows.batches import check_distinct, listed

_SAMPLE_CHARACTERS = 1 << 20
_SAMPLE_ROWS = 20
_DELIMITERS = ",;\t|"
_NUMBER = re.compile(NUMBER)
_DECIMAL_COMMA = re.compile(r"(?![+-]?[1-9][0-9]{0,2},[0-9]{3}$)[+-]?[0-9]+,[0-9]+([eE][+-]?[0-9]+)?")
_NUMBERED = re.compile(r"(.*?)([0-9]{1,6})")
_ONE_CELL = re.compile(
    rf"[\[{{]\s*{NUMBER}[\s,\]}}]|\(\s*{NUMBER}\s*,"
    rf"|{NUMBER}(?:\s*,\s*|\s+){NUMBER}(?:\s*,\s*|\s+){NUMBER}"
)


class Header(NamedTuple):
    delimiter: str
    names: list[str]  # a column without a name has ""
    lines: int  # before the first row
    padded: bool  # whether spaces follow the delimiters
    sample: list[list[str]]
    has_rows: bool

    @property
    def decimal_comma(self) -> bool:
        """Whether some cell, such as 0,25, shows that the comma is the decimal mark. 1,250 does not."""
        return any(_DECIMAL_COMMA.fullmatch(cell.strip()) for row in self.sample for cell in row)


def read_header(file: File) -> Header:
    with file.text() as text:
        top = text.read(_SAMPLE_CHARACTERS)
    if "\0" in top:
        raise BadRequest("it holds NUL bytes, so it is not UTF-8 text; save it as UTF-8")
    lines = list(islice(io.StringIO(top, newline=""), 10 * _SAMPLE_ROWS))
    skipped = next((n for n, line in enumerate(lines) if line.strip(_DELIMITERS + ' "\r\n')), len(lines))
    if skipped == len(lines):
        return Header(",", [], skipped, False, [], False)
    first = lines[skipped]
    delimiter = max(_DELIMITERS, key=re.sub('"[^"]*"', "", first).count)
    reader = csv.reader(lines[skipped:], delimiter=delimiter)
    cells = next(reader)
    names = [cell.strip() for cell in cells]
    header_lines = skipped + reader.line_num
    sample = [row for row in islice(reader, _SAMPLE_ROWS) if len(row) == len(names)]
    if all(_is_number(name) and not name.isdigit() for name in names):  # as numpy.savetxt writes
        names, header_lines, sample = [str(n) for n in range(len(names))], skipped, [cells, *sample]
    check_distinct([name for name in names if name])
    padded = len(cells) > 1 and all(cell.startswith(" ") for cell in cells[1:])
    return Header(delimiter, names, header_lines, padded, sample, len(lines) > header_lines)


def find_vector_cells(header: Header, named: str | None) -> list[int]:
    """The positions of the vector's columns: one that holds it all, or a numbered run such as e0, e1, e2."""
    if named in header.names:
        return [header.names.index(named)]
    choices: dict[str, list[int]] = {}
    runs: dict[str, list[tuple[int, int]]] = {}
    for position, name in enumerate(header.names):
        cells = [row[position].strip() for row in header.sample]
        if name and any(_ONE_CELL.match(cell) for cell in cells) and _are_vectors(cells):
            choices[name] = [position]
        elif match := _NUMBERED.fullmatch(name):
            runs.setdefault(match[1].rstrip("_-. ").lower(), []).append((int(match[2]), position))
    for prefix, run in runs.items():
        cells = [row[position].strip() for row in header.sample for _, position in run[:8]]
        if len(run) > 1 and (not cells or any(map(_is_number, cells))):
            choices[f"{prefix}*"] = [position for _, position in sorted(run)]
    chosen = _choose(list(choices), named, header.names)
    if chosen.removesuffix("*") in runs and len(choices[chosen]) > 1:
        _check_run([number for number, _ in sorted(runs[chosen[:-1]])], chosen)
    return choices[chosen]


def _choose(choices: list[str], named: str | None, names: Sequence[str]) -> str:
    if not choices:
        raise BadRequest(
            'no column holds vectors such as "[0.5, 1]", and none are numbered like e0, e1, e2. '
            f"The first line must name the columns, and it has {listed(names)}"
        )
    if named is not None and (run := named.rstrip("*").rstrip("_-. ").lower() + "*") in choices:
        return run
    if named is not None or len(choices) > 1:
        raise BadRequest(f"the vectors could be in {listed(choices)}; name one of these with --vector-column")
    return choices[0]


def _check_run(numbers: list[int], name: str) -> None:
    first = min(numbers[0], 1)
    for expected, number in enumerate(numbers, first):
        if number != expected:
            raise BadRequest(f"the vector's columns {name!r} have number {number} where {expected} should be")


def _are_vectors(cells: list[str]) -> bool:
    """A caption may start like a vector, but most do not go on like one."""
    return 2 * sum(not re.search(r"[^\s0-9eE+\-.,\[\](){}]", cell) for cell in cells) >= len(cells)


def _is_number(cell: str) -> bool:
    return _NUMBER.fullmatch(cell.replace(",", ".")) is not None
