"""A writer that quotes nothing lets a caption's quote run on to the next one, over whole rows.

The result is valid CSV. Where no vector gives it away, only the shapes of the swallowed lines do.
"""

import re
from collections import Counter

import pyarrow as pa
import pyarrow.compute as pc

from medoid.readers.csv_blocks import BadQuotes, quoting
from medoid.readers.csv_header import FirstLine
from medoid.rows.vector_text import NUMBER

_LEAST_CODES = 8  # fewer say too little about the cells that a quote may have swallowed


class RunawayQuotes:
    """A file's quoted lines that look like rows, weighed against the cells that show a writer that quotes."""

    def __init__(self, first: FirstLine) -> None:
        self._first = first
        self._gap = re.escape(first.delimiter).replace("\\\t", "\t")
        self._space = " *" * first.padded
        self._suspects, self._sound = Counter[int](), Counter[int]()
        self._examples: dict[int, str] = {}

    def weigh(self, columns: list[pa.Array], text: memoryview) -> None:
        for place, column in enumerate(columns):
            spans = pc.match_substring(column, "\n")
            if len(cells := column.filter(spans)):
                breaks = pc.count_substring_regex(cells, self._between_rows(columns, place))
                lines = pc.count_substring_regex(cells, r"\n[\r\n]*")
                cells = cells.filter(pc.greater(pc.multiply(breaks, 2), lines))
            for example in cells[:1].to_pylist():
                self._examples.setdefault(place, example)
            self._suspects[place] += pc.sum(pc.count_substring(cells, "\n"), min_count=0).as_py()
            quoted = pc.or_(spans, pc.match_substring(column, self._first.delimiter))
            if len(cells) and (place, False) not in quoting(text, self._first):
                quoted = pc.not_equal(column, "")
            self._sound[place] += quoted.true_count - len(cells)

    def refuse(self) -> None:
        for place, example in self._examples.items():
            if self._suspects[place] >= self._sound[place]:
                raise BadQuotes.at(example)

    def _between_rows(self, columns: list[pa.Array], place: int) -> str:
        """The cells after this place, a line's end, and those before it. In prose a space follows a comma."""
        after = "".join(self._gap + self._space + self._shape(each) for each in columns[place + 1 :])
        before = "".join(self._shape(each) + self._gap + self._space for each in columns[:place])
        return rf"{after}\r*\n[\r\n]*{before}(?:[^ ]|$)"

    def _shape(self, column: pa.Array) -> str:
        """A number, a code such as img7, or a word, if the column has only those."""
        cells = pc.ascii_trim_whitespace(column)
        cells = cells.filter(pc.not_equal(cells, ""))
        sign = rf"[^\s{self._gap}]"
        code = rf"{sign}*(?:[A-Za-z]{sign}*[0-9]|[0-9]{sign}*[A-Za-z]){sign}*"
        for shape in NUMBER, *([code] if len(cells) >= _LEAST_CODES else []), f"{sign}+":
            if len(cells) and not pc.match_substring_regex(cells, f"^{shape}$").false_count:
                return shape if len(cells) == len(column) else f"(?:{shape})?"
        return rf"(?:[^ \r\n{self._gap}][^\r\n{self._gap}]*)?"
