"""Files of raw arrays: .npy, .npz, .safetensors, .fvecs, .fbin and their kin."""

import json
import math
import re
import zipfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Any, NamedTuple

import msgspec
import numpy as np
import pyarrow as pa

from medoid.errors import BadRequest
from medoid.readers.files import File
from medoid.readers.joined_files import joined
from medoid.readers.reader import Columns, Reader
from medoid.rows.attributes import attribute_type
from medoid.rows.batches import vector_array
from medoid.rows.schema import VECTOR, AttributeType, from_matrix
from medoid.rows.values import column_of
from medoid.rows.vector_columns import NoVectors, VectorColumns
from medoid.rows.vectors import MAX_DIM, check_dim

# Each row is its length as an int32, then its values.
_VECS = {".fvecs": "<f4", ".ivecs": "<i4", ".bvecs": "u1"}
# Two uint32s or two uint64s, rows and length, then all the values.
_BINS = {".fbin": "<f4", ".f16bin": "<f2", ".u8bin": "u1", ".i8bin": "i1"}
_TENSOR_TYPES = {"F16": "<f2", "BF16": "<u2", "F32": "<f4", "F64": "<f8", "BOOL": "?"} | {
    f"{kind.upper()}{8 * size}": f"<{kind}{size}" for kind in "iu" for size in (1, 2, 4, 8)
}
_MAX_HEADER_BYTES = 1 << 24
# Where a Python literal differs from JSON. Texts come first, so that nothing within one is changed.
_PYTHON = re.compile(r"""'((?:[^'\\]|\\.)*)'|"((?:[^"\\]|\\.)*)"|True|False|[()L]|,\s*(?=[)\]}])""")
_AS_JSON = {"True": "true", "False": "false", "(": "[", ")": "]"}

SUFFIXES = {".npy", ".npz", ".safetensors", *_VECS, *_BINS}
_PICKLED = (
    "a pickled object array, which is never loaded, as it can run code; save it with astype(str) or np.stack"
)
_UINT16 = "uint16 may be token IDs or the bits of bfloat16; --vector-column '*' takes it as numbers"


class _Array(NamedTuple):
    shape: tuple[int, ...]
    dtype: np.dtype
    start: int  # of the values, in the file or member
    member: str | None = None  # of a zip file
    by_column: bool = False
    bfloat16: bool = False


class _Header(msgspec.Struct):
    descr: Any
    fortran_order: bool
    shape: tuple[int, ...]


class _Tensor(msgspec.Struct):
    dtype: str
    shape: tuple[int, ...]
    data_offsets: tuple[int, int]


class ArrayReader(Reader):
    """The one 2-D array is the vectors. Any 1-D arrays of the same length are columns."""

    is_array = True

    def __init__(self, file: File, vector_column: str | None) -> None:
        super().__init__(file)
        with file.open() as source:
            arrays = _infer_schema(source, file.suffix if file.suffix in SUFFIXES else ".npy")
        arrays = {name: _squeezed(array, len(arrays) > 1) for name, array in arrays.items()}
        if "" in arrays and len(shape := arrays[""].shape) == 1 and shape[0] and arrays[""].dtype.kind == "f":
            arrays[""] = arrays[""]._replace(shape=(1, *shape))  # a file for each point
            self.is_one_vector = True
        self._arrays = arrays
        vectors = arrays.pop(chosen := self._choose(vector_column))
        self.rows, self.vector = vectors.shape[0], None if chosen in ("", VECTOR) else chosen
        if self.rows:
            self.dim = check_dim(vectors.shape[1] if file.suffix not in _VECS else vectors.dtype[1].shape[0])
        self.vector_type = "float16" if vectors.dtype.char == "e" else "float32"
        if vectors.dtype.name == "uint16" and not (vectors.bfloat16 or vector_column or self.vector):
            raise NoVectors(_UINT16)
        self._arrays = {VECTOR: vectors}
        for name, array in arrays.items():
            self.names.append(name)
            # In a file of one row, a lone value is that row's or else a setting. Other files tell which.
            is_lone = self.rows == 1 and not array.shape
            if (
                (is_lone or array.shape == (self.rows,))
                and array.dtype.kind in "biufUSM"
                and array.dtype.itemsize
            ):
                self._arrays[name] = array._replace(shape=(self.rows,))
                (self.untyped if is_lone else self.kinds)[name] = self._kind(name)
            if name not in self.kinds:
                self.unusable[name] = f"{_described(array)}, beside vectors of shape {vectors.shape}"

    def tables(self, columns: Columns, rows: int, alone: bool = False) -> Iterator[pa.Table]:
        kinds, names = self.kinds | self.untyped, columns if alone else [VECTOR, *columns]
        with ExitStack() as stack:
            sources = {name: stack.enter_context(self._open(name)) for name in names}
            for start in range(0, self.rows, rows):
                count = min(rows, self.rows - start)
                blocks = {name: _read(src, self._arrays[name], start, count) for name, src in sources.items()}
                table = {name: as_column(blocks[name], kinds[name] == "string") for name in columns}
                if (matrix := blocks.get(VECTOR)) is not None:
                    table[VECTOR] = vector_array(
                        _vecs_values(matrix, start) if matrix.dtype.names else matrix
                    )
                yield pa.table(table)

    def _kind(self, name: str) -> AttributeType:
        array = self._arrays[name]
        if array.dtype == np.uint64:  # only the values tell whether int64 holds them
            with self._open(name) as source:
                if _read(source, array, 0, self.rows).max(initial=0) >= 2**63:
                    return "string"
        return (
            attribute_type(as_column(np.empty(0, "f4" if array.bfloat16 else array.dtype)).type) or "string"
        )

    def _choose(self, named: str | None) -> str:
        arrays, chosen = self._arrays, next(iter(self._arrays), "")
        if chosen in ("", VECTOR):  # its one array has no name, so a name can only be that of its series
            if named not in (None, "*") and str(named) not in "/".join(self.file.place.split("/")[-2:]):
                raise NoVectors(
                    f"it holds one array without a name, so --vector-column {named!r} does not apply"
                )
        elif any(map(_is_matrix, arrays.values())):
            chosen = VectorColumns({name: self._sample(name) for name in arrays}, named).name
            arrays = {chosen: arrays[chosen]}
        if chosen != VECTOR and not any(map(_is_matrix, arrays.values())):
            held = "; ".join(map(_described, list(arrays.values())[:5])) or "nothing"
            raise NoVectors(f"vectors must be a 2-D array of numbers, a row each, but it holds {held}")
        return chosen

    def _sample(self, name: str) -> pa.Array:
        """The first rows of a matrix. Anything else only shows whether it might be meant as vectors."""
        array = self._arrays[name]
        if len(array.shape) == 3 and array.dtype.kind == "f":  # a vector for each token
            return pa.array([[[0.5] * min(array.shape[2], MAX_DIM)] * 2])
        if not _is_matrix(array):
            return pa.array([True if len(array.shape) < 2 and not array.dtype.hasobject else b""])
        if 0 in array.shape:
            return pa.array([[0.5]])
        with self._open(name) as source:
            block = _read(source, array, 0, min(array.shape[0], 16))
        return from_matrix(np.ascontiguousarray(block, "f8" if block.dtype.kind == "f" else "i8"))

    @contextmanager
    def _open(self, name: str) -> Iterator[Any]:
        with self.file.open() as source:
            if (member := self._arrays[name].member) is None:
                yield source
            else:
                with zipfile.ZipFile(source) as archive, archive.open(member) as inner:
                    inner.read(self._arrays[name].start)  # from Python 3.12, a seek turns the checksum off
                    yield inner


def _squeezed(array: _Array, among_others: bool) -> _Array:
    """Without the axes of length 1 that a batch or a pooling layer leaves."""
    rest = [length for length in array.shape[1:] if length != 1]
    is_column = len(array.shape) < 2 or (among_others and not rest)
    return array._replace(shape=(*array.shape[:1], *(rest or [1] * (not is_column))))


def _is_matrix(array: _Array) -> bool:
    return (len(array.shape) == 2 or array.shape == (0,)) and array.dtype.kind in "fiu"


def _described(array: _Array) -> str:
    return _PICKLED if array.dtype.hasobject else f"{array.dtype} of shape {array.shape}"


def _infer_schema(source: Any, suffix: str) -> dict[str, _Array]:
    size = source.size()
    if suffix == ".npy":
        return {"": _npy(source, size)}
    if suffix == ".npz":
        arrays = {}
        with zipfile.ZipFile(source) as archive:
            if min((member.header_offset for member in archive.infolist()), default=0):
                raise joined(".npz")
            for member in archive.infolist():
                if member.flag_bits & 1:
                    raise BadRequest("it is encrypted")
                if member.filename.endswith(".npy"):
                    with archive.open(member) as inner:
                        array = _npy(inner, member.file_size)
                    arrays[member.filename.removesuffix(".npy")] = array._replace(member=member.filename)
        return arrays
    if suffix == ".safetensors":
        return _safetensors(source, size)
    if suffix in _BINS:
        return {"": _bin(source, np.dtype(_BINS[suffix]), size)}
    dim = check_dim(int.from_bytes(_exactly(source, 4), "little")) if size else 1
    row = np.dtype([("dim", "<i4"), ("values", _VECS[suffix], (dim,))])
    return {VECTOR: _sized(_Array((-(-size // row.itemsize), 1), row, 0), size)}


def _bin(source: Any, dtype: np.dtype, size: int) -> _Array:
    """The file's size tells the two headers apart. Read as the short one, a long one mostly has no length."""
    head = bytes(_exactly(source, 16 if size >= 16 else 8))
    short, long = (
        _Array(tuple(np.frombuffer(head[:end], kind).tolist()), dtype, end)
        for kind, end in (("<u4", 8), ("<u8", 16))
    )
    is_long = size >= 16 and _end(short) != size and (_end(long) == size or not short.shape[1])
    return _sized(long if is_long else short, size)


def _npy(source: Any, size: int) -> _Array:
    """NumPy's own reader builds a syntax tree, which Python 3.11 cannot do on two threads (gh-106905)."""
    length = int.from_bytes(_exactly(source, 2 if np.lib.format.read_magic(source)[0] == 1 else 4), "little")
    text = str(_exactly(source, min(length, 1 << 14)), "latin-1")
    text = _PYTHON.sub(lambda m: json.dumps(m[m.lastindex]) if m.lastindex else _AS_JSON.get(m[0], ""), text)
    try:
        header = msgspec.json.decode(text, type=_Header)
        dtype = np.lib.format.descr_to_dtype(header.descr)
    except (SyntaxError, TypeError, ValueError) as error:
        raise BadRequest(f"its header is damaged: {error}") from None
    array = _Array(header.shape, dtype, source.tell(), by_column=header.fortran_order)
    # An object array is a pickle. It is never loaded, and no header says how long it is.
    return array if dtype.hasobject else _sized(array, size)


def read_npy(file: File) -> np.ndarray:
    with file.open() as source:
        array = _npy(source, source.size())
        if array.dtype.hasobject:
            raise BadRequest(f"it holds {_PICKLED}")
        return np.frombuffer(source.read(), array.dtype).reshape(array.shape)


def _safetensors(source: Any, size: int) -> dict[str, _Array]:
    length = int.from_bytes(_exactly(source, 8), "little")
    if length > _MAX_HEADER_BYTES:
        raise BadRequest("it does not start with a safetensors header")
    header = msgspec.json.decode(_exactly(source, length), type=dict[str, msgspec.Raw])
    header.pop("__metadata__", None)
    arrays, last = {}, 8 + length
    for name, raw in header.items():
        tensor = msgspec.json.decode(raw, type=_Tensor)
        start, end = (8 + length + offset for offset in tensor.data_offsets)
        last = max(last, end)
        if tensor.dtype in _TENSOR_TYPES:
            dtype = np.dtype(_TENSOR_TYPES[tensor.dtype])
            array = _Array(tensor.shape, dtype, start, bfloat16=tensor.dtype == "BF16")
            arrays[name] = _sized(array, min(end, size))
        else:  # such as float8, which NumPy lacks
            arrays[name] = _Array(tensor.shape, np.dtype("V1"), start)
    if last < size:
        raise joined(".safetensors")
    return arrays


def _end(array: _Array) -> int:
    return array.start + math.prod(array.shape) * array.dtype.itemsize


def _sized(array: _Array, size: int) -> _Array:
    needed = _end(array)
    if needed != size or min(array.shape, default=0) < 0:
        fault = "it is cut short" if size < needed else "it has bytes left over"
        raise BadRequest(f"{fault}: {array.shape[:1]} rows need {needed:,} bytes, and it has {size:,}")
    return array


def _read(source: Any, array: _Array, start: int, count: int) -> np.ndarray:
    width = math.prod(array.shape[1:])
    # Runs of values that lie together, as (first, how many).
    runs = [(start * width, count * width)]
    if by_column := array.by_column and width > 1:
        runs = [(column * array.shape[0] + start, count) for column in range(width)]
    blocks = []
    for first, length in runs:
        source.seek(array.start + first * array.dtype.itemsize)
        blocks.append(np.frombuffer(_exactly(source, length * array.dtype.itemsize), array.dtype))
    block = (np.stack(blocks, axis=1) if by_column else blocks[0]).reshape(count, *array.shape[1:])
    return (block.astype(np.uint32) << 16).view(np.float32) if array.bfloat16 else block


def _exactly(source: Any, size: int) -> Any:
    # Arrow's pool reuses its pages, where fresh bytes would fault in every one.
    data = source.read_buffer(size) if isinstance(source, pa.NativeFile) else source.read(size)
    if len(data) != size:
        raise BadRequest("it is cut short")
    return data


def _vecs_values(block: np.ndarray, start: int) -> np.ndarray:
    dims, values = block["dim"][:, 0], block["values"][:, 0]
    wrong = np.flatnonzero(dims != values.shape[1])
    if len(wrong):
        raise BadRequest(f"row {start + wrong[0]} has {dims[wrong[0]]:,} values, not {values.shape[1]:,}")
    return values


def as_column(block: np.ndarray, as_text: bool = False) -> pa.Array:
    if block.dtype.kind in "SU":
        return pa.array(block.tolist(), pa.large_string())
    column = column_of(block)
    return column.cast(pa.large_string()) if as_text else column
