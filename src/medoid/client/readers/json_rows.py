"""JSON Lines, and JSON files that hold a list of rows. A first pass over the file decides the types."""

import io
import json
import re
from collections import Counter
from collections.abc import Iterator, Mapping
from itertools import islice
from typing import Any

import msgspec
import pyarrow as pa

from medoid.client.readers.files import File
from medoid.client.readers.reader import FAULT, Reader, widest
from medoid.errors import BadRequest, TooLarge
from medoid.rows.attributes import MAX_ATTRIBUTES, cast_attribute
from medoid.rows.batches import find_vector_column
from medoid.rows.schema import ARROW_TYPES, VECTOR, AttributeType, IdType

MAX_DOCUMENT_BYTES = 1 << 28  # a line, or a whole file that is not one row a line

_BLOCK_ROWS = 1024
_DOCUMENT_START = re.compile(rb'\s*(\[|\{\s*$|\{\s*"rows"\s*:\s*\[\s*(\{|$))')
_KINDS: dict[type, AttributeType] = {bool: "bool", int: "int64", float: "float64", str: "string"}
_VECTORS = pa.large_list(pa.float64())

Row = dict[str, Any]


class JsonReader(Reader):
    is_text = True

    def __init__(self, file: File, vector_column: str | None, has_vectors: bool) -> None:
        super().__init__(file)
        self._vector: str | None = None
        self._not_integers: set[str] = set()
        types: dict[str, set[type]] = {}
        lengths: Counter[int] = Counter()
        for block in self._blocks():
            if has_vectors and self._vector is None:
                self._vector = _find_vector(block, vector_column)
            if not has_vectors and (fault := next((row[FAULT] for row in block if FAULT in row), None)):
                raise BadRequest(fault)
            self.rows += len(block)
            for name in dict.fromkeys(name for row in block for name in row):
                values = [row.get(name) for row in block]
                if name == self._vector:
                    lengths.update(len(value) for value in values if isinstance(value, list) and value)
                elif name != FAULT:
                    types.setdefault(name, set()).update(self._types(name, values))
                if len(types) > 4 * MAX_ATTRIBUTES:
                    raise TooLarge(f"its rows have more than {4 * MAX_ATTRIBUTES:,} different keys")
        self.dim = lengths.most_common(1)[0][0] if lengths else None
        self.names = list(types)
        self.all_null = {name for name, seen in types.items() if not seen}
        for name, seen in types.items():
            if seen & _KINDS.keys():
                self.kinds[name] = widest(_KINDS.get(kind, "string") for kind in seen)

    def id_type(self, name: str) -> IdType:
        return "string" if name in self._not_integers else "int64"

    def tables(self, columns: Mapping[str, AttributeType], rows: int) -> Iterator[pa.Table]:
        for block in self._blocks():
            table = {name: _column(name, [row.get(name) for row in block], columns[name]) for name in columns}
            if self._vector is not None:
                table[VECTOR] = _vectors(block, self._vector)
                table[FAULT] = pa.array([row.get(FAULT) for row in block], pa.string())
            yield pa.table(table)

    def _types(self, name: str, values: list[Any]) -> set[type]:
        present = [value for value in values if value is not None and value == value]  # NaN is missing
        types = set(map(type, present))
        if int in types and not all(-(2**63) <= value < 2**63 for value in present if type(value) is int):
            types.add(str)
        if types - {int, float} or (float in types and not all(map(_is_whole, present))):
            self._not_integers.add(name)
        return types

    def _blocks(self) -> Iterator[list[Row]]:
        rows = self._rows()
        while block := list(islice(rows, _BLOCK_ROWS)):
            yield block

    def _rows(self) -> Iterator[Row]:
        with io.BufferedReader(self.file.stream(), 1 << 20) as source:
            first = True
            for number, line in enumerate(iter(lambda: source.readline(MAX_DOCUMENT_BYTES + 1), b""), 1):
                _check_size(line)
                line = line.removeprefix(b"\xef\xbb\xbf")
                if not line or line.isspace():
                    continue
                if first:
                    first = False
                    if b"\0" in line:
                        raise UnicodeError
                    if _DOCUMENT_START.match(line):
                        yield from _document(line + source.read(MAX_DOCUMENT_BYTES + 1))
                        return
                try:
                    yield _row(_decode(line), f"line {number}")
                except json.JSONDecodeError as error:
                    yield {FAULT: f"line {number} is not JSON: {error.msg} at character {error.pos + 1}"}


def _decode(data: bytes) -> Any:
    try:
        try:
            return msgspec.json.decode(data)
        except msgspec.DecodeError:
            # Python writes NaN, which is not JSON; such a row still has an ID to name.
            return json.loads(data.decode())
    except RecursionError:
        raise BadRequest("its JSON is nested too deeply") from None


def _document(data: bytes) -> Iterator[Row]:
    _check_size(data)
    document = _decode(data)
    rows = document.get("rows") if isinstance(document, dict) else document
    if not isinstance(rows, list):
        raise BadRequest('JSON must be one object a line, a list of objects, or {"rows": [...]}')
    return (_row(row, "it") for row in rows)


def _row(value: Any, place: str) -> Row:
    if not isinstance(value, dict):
        return {FAULT: f"{place} is not a JSON object"}
    value.pop(FAULT, None)
    return value


def _check_size(data: bytes) -> None:
    if len(data) > MAX_DOCUMENT_BYTES:
        raise TooLarge(f"one JSON value takes more than {MAX_DOCUMENT_BYTES >> 20} MiB; write one row a line")


def _find_vector(block: list[Row], named: str | None) -> str:
    if all(FAULT in row for row in block):
        raise BadRequest(block[0][FAULT])
    types: dict[str, pa.DataType] = {}
    for row in block:
        for name, value in row.items():
            kinds = (
                set(map(type, value)) if isinstance(value, list) and types.get(name) != _VECTORS else set()
            )
            if kinds and kinds <= {int, float}:
                types[name] = _VECTORS if float in kinds else pa.large_list(pa.int64())
            elif name != FAULT:
                types.setdefault(name, pa.null())
    return find_vector_column(pa.schema(types), named)


def _vectors(block: list[Row], name: str) -> pa.Array:
    """The rows' vectors. A row whose value is no list of numbers gets a FAULT."""
    vectors = [row.get(name) for row in block]
    try:
        return pa.array(msgspec.convert(vectors, list[list[float | None] | None]), _VECTORS)
    except msgspec.ValidationError:
        pass
    for index, row in enumerate(block):
        try:
            vectors[index] = msgspec.convert(vectors[index], list[float | None] | None)
        except msgspec.ValidationError as error:
            vectors[index], row[FAULT] = None, f"the vector is not a list of numbers: {error}"
    return pa.array(vectors, _VECTORS)


def _column(name: str, values: list[Any], kind: AttributeType) -> pa.Array:
    if kind == "string":
        return pa.array(
            [value if type(value) is str else _text(value) for value in values], ARROW_TYPES[kind]
        )
    try:
        return cast_attribute(name, pa.array(values, from_pandas=True), kind)
    except (pa.ArrowException, OverflowError) as error:
        raise BadRequest(f"attribute {name!r} is {kind}: {error}") from None


def _text(value: Any) -> str | None:
    if value is None or value != value:
        return None
    return str(int(value)) if type(value) in (int, float) and _is_whole(value) else json.dumps(value)


def _is_whole(number: int | float) -> bool:
    return isinstance(number, int) or (number.is_integer() and abs(number) < 2**53)
