"""JSON Lines, and JSON files that hold rows in one value. A first pass over the file decides the types."""

import contextlib
import io
import json
import re
from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import islice
from typing import Any

import msgspec
import pyarrow as pa

from medoid.errors import BadRequest, TooLarge
from medoid.readers import cells
from medoid.readers.files import File, reading
from medoid.readers.json_shapes import Row, Spare, rows_in
from medoid.readers.reader import MATRIX_KEYS, Columns, Reader, widest
from medoid.rows.attributes import MAX_ATTRIBUTES, cast_attribute
from medoid.rows.columns import ID_NAMES, MOST_NESTED, is_result, listed
from medoid.rows.schema import ARROW_TYPES, ID, VECTOR, AttributeType
from medoid.rows.values import CONVERSION_ERRORS, column_of
from medoid.rows.vector_columns import FAULT, SAMPLE_ROWS, VectorColumns
from medoid.rows.vector_shapes import unwrapped
from medoid.rows.vectors import usual_length

MAX_DOCUMENT_BYTES = 1 << 28  # a line, or a whole file that is not one row a line

_BLOCK_ROWS = 1024
_OPEN_END = re.compile(rb"\s*(\[|\{.*[\[{,]\s*$|\{\s*$)", re.S)
_KINDS: dict[type, AttributeType] = {bool: "bool", int: "int64", float: "float64", str: "string"}
_VECTORS = pa.large_list(pa.float64())
_INFINITIES = ("inf", "-inf")  # as medoid writes them, since JSON has no such number


class _Infinity:
    """The type of such a text in a result. It is a float if the column holds only numbers besides."""


class JsonReader(Reader):
    is_text = True

    def __init__(
        self,
        file: File,
        vector_column: str | None,
        has_vectors: bool,
        is_metadata: bool,
        attributes: Sequence[str] | None,
    ) -> None:
        """`attributes` are those that the user has named."""
        super().__init__(file)
        self._has_vectors, self._is_metadata = has_vectors, is_metadata
        self._vectors: VectorColumns | None = None
        self._types: dict[str, set[type]] = {}
        self._too_wide: set[str] = set()
        self._spare = Spare(attributes or ())
        self._is_result = False
        for block in self._blocks():
            if not self.rows and all(FAULT in row for row in block):
                raise BadRequest(block[0][FAULT])
            if has_vectors and not self.rows:
                self._find_vectors(block, vector_column)
            if is_metadata and (fault := next((row[FAULT] for row in block if FAULT in row), None)):
                raise BadRequest(fault)
            self.rows += len(block)
            if self._vectors and self.dim is None:
                self.dim = usual_length(pa.chunked_array([self._read_vectors(self._vectors, block)]))
                if self.dim is None and all(FAULT in row for row in block):
                    raise BadRequest(block[0][FAULT])
            self._infer_schema(block)
        if self._spare.settings and attributes is None:
            names = listed(sorted(self._spare.settings))
            self.notes["$settings"] = (
                f"not stored, as a batch has one value for all its rows: {names}. "
                "If it holds for each of them, name it in --attributes"
            )
        self.is_one_vector = self.rows == 1 and file.suffix == ".json"
        self.names = [*self._types, *sorted({*self._too_wide, *self._spare.others} - self._types.keys())]
        self.all_null = {name for name, seen in self._types.items() if not seen}
        for name in self.names:
            seen = self._types.get(name, {dict})
            self.respelled |= {name} if float in seen else set()
            if _Infinity in seen:
                seen = seen - {_Infinity} | {float if seen == {_Infinity, float} else str}
            if seen & _KINDS.keys():
                self.kinds[name] = widest(_KINDS.get(kind, "string") for kind in seen)
            elif seen:
                self.unusable[name] = "lists or objects"
                if name in self._types and name not in self._too_wide:  # other files may make it text
                    self.untyped[name] = "string"

    def tables(self, columns: Columns, rows: int, alone: bool = False) -> Iterator[pa.Table]:
        for name in {*columns, *(name.partition(".")[0] for name in columns)} & self._spare.others.keys():
            raise BadRequest(
                f"in some batches {name!r} has no entry for each row; use --attributes without it"
            )
        for block in self._blocks():
            table = {name: _column(name, [row.get(name) for row in block], columns[name]) for name in columns}
            if self._vectors and not alone:
                table[VECTOR] = self._read_vectors(self._vectors, block)
            if not (alone or self._is_metadata):
                table[FAULT] = pa.array([row.get(FAULT) for row in block], pa.string())
            yield pa.table(table)

    def _find_vectors(self, block: list[Row], named: str | None) -> None:
        sound = [row for row in block if FAULT not in row][:SAMPLE_ROWS]
        sample = {name: _sample([row.get(name) for row in sound]) for name in _names(sound)}
        if named == "*":
            named = next(filter(sample.__contains__, MATRIX_KEYS), named)
        self._vectors = VectorColumns(sample, named)
        self.vector = self._vectors.name

    def _read_vectors(self, vectors: VectorColumns, block: list[Row]) -> pa.Array:
        """A row whose value is no vector gets a FAULT."""
        columns = {name: [row.get(name) for row in block] for name in vectors.columns}
        if vectors.name in columns and not vectors.in_text:
            return _lists(columns[vectors.name], block)
        read = vectors.read(pa.table({name: _column(name, columns[name], "string") for name in columns}))
        for row, fault in zip(block, read[FAULT].to_pylist(), strict=True):
            if fault:
                row[FAULT] = fault
        return read[VECTOR]

    def _infer_schema(self, block: list[Row]) -> None:
        taken = {FAULT, *(self._vectors.columns if self._vectors else ())}
        names = [name for name in _names(block) if name not in taken]
        self._is_result |= is_result(names) or ID in names or {"gains", "represents"} <= {*names}
        # An object whose keys are data, such as counts of words, does not become columns.
        parents = Counter(name.partition(".")[0] for name in {*self._types, *names} if "." in name)
        self._too_wide |= {parent for parent, count in parents.items() if count > MOST_NESTED}
        for name in dict.fromkeys([*self._types, *names]):
            if "." in name and name.partition(".")[0] in self._too_wide:
                self._types.pop(name, None)
            elif len(self._types) > 4 * MAX_ATTRIBUTES:
                raise TooLarge(f"its rows have more than {4 * MAX_ATTRIBUTES:,} different keys")
            else:
                self._types.setdefault(name, set()).update(
                    self._types_of(name, [row.get(name) for row in block])
                )

    def _types_of(self, name: str, values: list[Any]) -> set[type]:
        present = [value for value in values if value is not None and value == value]  # NaN is missing
        types = set(map(type, present))
        if str in types and self._is_result:
            types = {_Infinity if value in _INFINITIES else type(value) for value in present}
        if int in types and not all(-(2**63) <= value < 2**63 for value in present if type(value) is int):
            types.add(str)
        if int in types and any(abs(value) > 2**53 for value in present if type(value) is int):
            self.long_integers.add(name)
        if float in types:
            self.note_rounded(name, (one for one in present if type(one) is float and abs(one) >= 2**53))
        if types - {int, float} or (float in types and not all(map(_is_whole, present))):
            self.not_integers.add(name)
        if str in types and types & {int, float} and name not in self.notes:
            self.notes |= cells.why_text(name, _column(name, present, "string"))
        return types

    def _blocks(self) -> Iterator[list[Row]]:
        rows = self._rows()
        while block := list(islice(rows, _BLOCK_ROWS)):
            yield block

    def _rows(self) -> Iterator[Row]:
        for value, number, alone in _values(self.file):
            if isinstance(value, json.JSONDecodeError):
                yield {FAULT: f"line {number} is not JSON: {value.msg} at character {value.pos + 1}"}
            else:
                keys = value if alone and isinstance(value, dict) else {}
                self.is_one_object = any(
                    n.lower() in ID_NAMES and isinstance(keys[n], int | str) for n in keys
                )
                yield from rows_in(value, f"line {number}", alone, self._has_vectors, self._spare)


def is_json(file: File) -> bool:
    """Whether it can be parsed. Of one that is cut short, nobody knows what it held."""
    with contextlib.suppress(BadRequest), reading(file.name):
        return {isinstance(value, json.JSONDecodeError) for value, _, _ in _values(file)} == {False}
    return False


def _values(file: File) -> Iterator[tuple[Any, int, bool]]:
    """Each value or the reason that it is none, its line, and whether it is the whole file."""
    with io.BufferedReader(file.stream(), 1 << 20) as source:
        lines = enumerate(iter(lambda: source.readline(MAX_DOCUMENT_BYTES + 1), b""), 1)
        first = True
        for number, line in lines:
            _check_size(line)
            line = line.removeprefix(b"\xef\xbb\xbf")
            if not line or line.isspace():
                continue
            try:
                value = _decode(line)
            except json.JSONDecodeError as error:
                if not (first and _OPEN_END.match(line)):
                    first = False
                    yield error, number, False
                    continue
                _check_size(whole := line + source.read(MAX_DOCUMENT_BYTES + 1))
                value = _document(whole)
            alone, first = first and not source.peek(1).strip(), False
            yield value, number, alone


def _decode(data: bytes) -> Any:
    try:
        try:
            return msgspec.json.decode(data)
        except msgspec.DecodeError:
            # Python writes NaN, which is not JSON; such a row still has an ID to name.
            return json.loads(data.decode())
    except RecursionError:
        raise BadRequest("its JSON is nested too deeply") from None


def _document(data: bytes) -> Any:
    try:
        return _decode(data)
    except json.JSONDecodeError as error:
        raise BadRequest(
            f"it is neither one JSON value nor one on each line, as `jq -c` writes: {error}"
        ) from None


def _check_size(data: bytes) -> None:
    if len(data) > MAX_DOCUMENT_BYTES:
        raise TooLarge(f"one JSON value takes more than {MAX_DOCUMENT_BYTES >> 20} MiB; write one row a line")


def _names(rows: list[Row]) -> list[str]:
    return list(dict.fromkeys(name for row in rows for name in row))


def _sample(values: list[Any]) -> pa.Array:
    """The values as Arrow; where they mix types, the first that Arrow takes."""
    for some in values, *([value] for value in values if value):
        with contextlib.suppress(*CONVERSION_ERRORS):
            return pa.array(some)
    return pa.nulls(1)


def _lists(vectors: list[Any], block: list[Row]) -> pa.Array:
    with contextlib.suppress(msgspec.ValidationError):
        return pa.array(msgspec.convert(vectors, list[list[float | None] | None]), _VECTORS)
    for index, row in enumerate(block):
        try:
            vector = vectors[index]
            if isinstance(vector, dict) or (
                isinstance(vector, list) and vector and isinstance(vector[0], list)
            ):
                vector = unwrapped(_sample([vector]))[0].as_py() or vector
            vectors[index] = msgspec.convert(vector, list[float | None] | None)
        except (msgspec.ValidationError, BadRequest) as error:
            vectors[index], row[FAULT] = None, f"the vector is not a list of numbers: {error}"
    return pa.array(vectors, _VECTORS)


def _column(name: str, values: list[Any], kind: AttributeType) -> pa.Array:
    if kind == "string":
        return pa.array(
            [value if type(value) is str else _text(value) for value in values], ARROW_TYPES[kind]
        )
    if kind == "float64" and str in set(map(type, values)):
        values = [float(value) if value in _INFINITIES else value for value in values]
    try:
        return cast_attribute(name, column_of([one if one == one else None for one in values]), kind)
    except CONVERSION_ERRORS as error:
        raise BadRequest(f"attribute {name!r} is {kind}: {error}") from None


def _text(value: Any) -> str | None:
    if value is None or value != value:
        return None
    return str(int(value)) if type(value) in (int, float) and _is_whole(value) else json.dumps(value)


def _is_whole(number: int | float) -> bool:
    return isinstance(number, int) or (number.is_integer() and abs(number) < 2**53)
