"""The top of a CSV file: its delimiter, and whether its first line names the columns or is a row."""

import csv
import io
import re
from itertools import count, takewhile
from typing import NamedTuple

import pyarrow as pa

from medoid.errors import BadRequest
from medoid.readers.files import File
from medoid.readers.reader import column_names
from medoid.rows import vector_text
from medoid.rows.columns import ID_NAMES, check_distinct
from medoid.rows.vector_columns import ADD_A_HEADER
from medoid.rows.vector_shapes import all_whole

_TOP_CHARACTERS = 1 << 20
_DELIMITERS = ",;\t|"
_DECIMAL_COMMA = re.compile(r"[+-]?(?![1-9][0-9]{0,2},[0-9]{3}$)[0-9]+(\.[0-9]{3})*,[0-9]+([eE][+-]?[0-9]+)?")


class FirstLine(NamedTuple):
    delimiter: str
    cells: list[str]
    skipped: int  # empty lines and comments before it
    lines: int  # up to its end
    gaps: int = 0  # of the skipped lines, the last that are rows of empty cells
    has_empty_rows: bool = False  # an empty line is a row, as in a lone column
    has_quotes: bool = True  # else a quote is a character like any other

    @property
    def padded(self) -> bool:
        """Whether spaces follow the delimiters."""
        return len(self.cells) > 1 and all(cell.startswith(" ") for cell in self.cells[1:])


def read_first_line(file: File, has_quotes: bool) -> FirstLine:
    with file.text() as text:
        top = text.read(_TOP_CHARACTERS)
    lines = list(io.StringIO(top, newline=""))
    for skipped, line in enumerate(lines):
        if not line.strip(_DELIMITERS + ' "\r\n'):
            continue
        delimiter = _delimiter(line)
        delimiter = "\t" if file.suffix == ".tsv" and ("\t" in line or delimiter not in line) else delimiter
        # numpy.savetxt writes the header as a comment too, but that is as wide as the rows.
        is_comment = (
            line.startswith("# ") and skipped + 1 < len(lines) and not _same_width(line, lines[skipped + 1])
        )
        if not is_comment and not re.fullmatch(r"sep=\W+", line):
            reader = csv.reader(lines[skipped:], delimiter=delimiter, quotechar='"' if has_quotes else None)
            first = next(reader)
            end = skipped + reader.line_num
            # Python on Windows may double the line ends.
            is_lone = len(first) == 1 and "\r\r\n" not in top
            empty = [delimiter * (len(first) - 1) or '""']
            gaps = len(
                list(takewhile(empty.__contains__, (each.rstrip("\r\n") for each in lines[:skipped][::-1])))
            )
            return FirstLine(delimiter, first, skipped, end, gaps, is_lone, has_quotes)
    if len(top) == _TOP_CHARACTERS:
        raise BadRequest(f"its first {len(lines):,} lines hold no value; add a header")
    gaps = sum(bool(re.fullmatch(f"[{_DELIMITERS}]+", line.rstrip("\r\n"))) for line in lines)
    return FirstLine(",", [], len(lines), len(lines), gaps)


def has_decimal_comma(first: FirstLine, sample: list[pa.Array]) -> bool:
    """Whether some cell, such as 0,25, shows that the comma is the decimal mark. 1,250 does not."""
    texts = [*first.cells, *(cell for column in sample for cell in column[:20].drop_null().to_pylist())]
    return first.delimiter != "," and any(_DECIMAL_COMMA.fullmatch(text.strip()) for text in texts)


def header_names(first: FirstLine) -> list[str]:
    """A column without a name gets the one that pandas gives it."""
    names = [re.sub("^# ", "", first.cells[0]), *first.cells[1:]] if first.cells else []
    names = [name.strip() for name in names]
    for place in (place for place, name in enumerate(names) if not name):
        spellings = (f"Unnamed: {place}{f'.{again}' if again else ''}" for again in count())
        names[place] = next(name for name in spellings if name not in names)
    check_distinct(names)
    return names


def made_names(first: FirstLine, sample: list[pa.Array], decimal_comma: bool) -> list[str] | None:
    """Names for the columns if the first line is a row, which it is if it holds a vector. Else None."""
    texts = [cell.strip() for cell in first.cells]
    if any(vector_text.are_vectors(pa.array([text])) for text in texts):
        return column_names(len(texts))
    # Columns of names may come before the numbers, and a delimiter may end each line.
    filled = [
        [cell for cell in (text, *column[:20].to_pylist()) if cell]
        for text, column in zip(texts, sample, strict=True)
    ]
    start = int(2 * sum(map(vector_text.is_number, filled[0])) <= len(filled[0]))
    end = len(texts) - (not filled[-1])
    numbers = texts[start:end]
    numeric = list(filter(vector_text.is_number, numbers))
    # Beside other names, inf and nan are names too.
    figures = [cell for cell in numeric if not cell.isalpha()]
    has_names = any(cell and cell not in numeric for cell in numbers)
    if len(numbers) <= start or (
        numeric != numbers and all(map(str.isdigit, figures if has_names else numeric))
    ):
        return None
    counted = figures if len(figures) > 1 and numeric == numbers and texts[0].lower() in ID_NAMES else numbers
    if any(counted == list(map(str, range(low, low + len(counted)))) for low in (0, 1)):
        return None  # as pandas numbers the columns of an array
    whole = all(all_whole(vector_text.numbers(column, decimal_comma)[0]) for column in sample[start:end])
    if all(map(str.isdigit, numbers)) and not whole:
        raise BadRequest(f"its first line holds only integers, and may be a header or a row; {ADD_A_HEADER}")
    return [*column_names(start), *map(str, range(len(numbers))), f"Unnamed: {end}"][: len(texts)]


def _delimiter(line: str) -> str:
    for delimiter in ";\t":  # without a header, decimal commas outnumber these
        if delimiter in line and all(map(vector_text.is_number, line.split(delimiter)[1:])):
            return delimiter
    return max(_DELIMITERS, key=re.sub(r'"[^"]*"|\[[^]]*]|\{[^}]*}', "", line).count)


def _same_width(line: str, following: str) -> bool:
    delimiter = _delimiter(following)
    return line.count(delimiter) == re.sub('"[^"]*"', "", following).count(delimiter) > 0
