"""Core-sets as a table with a row for each bucket. A merger joins a thousand such rows in a few copies."""

from functools import cache, cached_property

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.kernels import coarse
from medoid.kernels.codes import Codes, Space
from medoid.rows.schema import ARROW_TYPES, ID, VECTOR, Schema, to_matrix
from medoid.tree.coreset import NO_TWIN, ROW, Candidates, Role, Sample

FLOAT_BITS = 32
_LARGE_CHUNK = 1 << 20
_SHORT = ("weight", "opening", "ceiling")
_ROLE_SHIFT = 14  # a loss is at most 1, so the top two bits of its short form are free


def _shorten(values: np.ndarray) -> np.ndarray:
    """The nearest bfloat16, as its bits."""
    return ((values.astype(np.float32).view(np.uint32) + np.uint32(0x8000)) >> 16).astype(np.uint16)


def _lengthen(bits: np.ndarray) -> np.ndarray:
    return np.left_shift(bits, 16, dtype=np.uint32).view(np.float32)


def blobs(values: np.ndarray, counts: np.ndarray) -> pa.Array:
    """The bytes of so many of the values for each row."""
    values = np.ascontiguousarray(values)
    offsets = np.append(0, counts).cumsum() * (values.nbytes // max(len(values), 1))
    buffers = [None, pa.py_buffer(offsets), pa.py_buffer(values.reshape(-1).view(np.uint8))]
    return pa.Array.from_buffers(pa.large_binary(), len(counts), buffers)


def unblob(column: pa.ChunkedArray, dtype: np.dtype | str) -> tuple[np.ndarray, np.ndarray]:
    """The inverse of `blobs`."""
    if column.num_chunks > 1 and column.chunk(0).nbytes > _LARGE_CHUNK:
        # Arrow would copy even a lone piece, and into small pages, which takes several times as long.
        pieces, counts = zip(
            *(unblob(pa.chunked_array([part]), dtype) for part in column.chunks), strict=True
        )
        filled = [piece for piece in pieces if len(piece)] or pieces[:1]
        return filled[0] if len(filled) == 1 else np.concatenate(filled), np.concatenate(counts)
    joined = column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()
    if not len(joined):
        return np.empty(0, dtype), np.empty(0, np.int64)
    _, offsets, data = joined.buffers()
    ends = np.frombuffer(offsets, np.int64)[joined.offset : joined.offset + len(joined) + 1]
    values = np.frombuffer(data[ends[0] : ends[-1]] if ends[-1] > ends[0] else b"", dtype)
    return values, np.diff(ends) // np.dtype(dtype).itemsize


class Packer:
    """Packs one task's buckets. The sample's rows are rounded once, however many buckets each goes to."""

    def __init__(
        self, candidates: Candidates, twins: np.ndarray | None, sample: Sample, bits: int, threads: int = 1
    ) -> None:
        self._candidates, self._twins, self._roles = candidates, twins, sample.rows["role"]
        self._bits = FLOAT_BITS if sample.space.centre is None else bits
        self._unit = float(np.ldexp(1.0, np.frexp(sample.rows["weight"].max(initial=0))[1]))
        size = sample.codes.values.shape[1] * self._bits // 8
        self._records = records = np.empty(len(sample), _record_type(size))
        records["scale"] = coarse.pack(sample.codes, self._bits, _bytes(records), threads)
        records["norm"] = sample.codes.norm
        records["number"] = sample.rows["number"]
        for name in _SHORT:
            records[name] = _shorten(sample.rows[name] / (self._unit if name == "weight" else 1))

    def size(self, picks: int, rows: int) -> int:
        return self._candidates.vectors[:1].nbytes * picks + self._records.itemsize * rows

    def routed(self, picks: np.ndarray, rows: np.ndarray, roles: np.ndarray, counts: np.ndarray) -> pa.Table:
        """For each row of `counts`, a bucket of so many picks and then one of so many rows of the sample."""
        pick_counts, row_counts = ((counts * part).ravel() for part in ([1, 0], [0, 1]))
        return self._table(picks, pick_counts, rows, roles, row_counts, None)

    def bucket(
        self, picks: np.ndarray | None, weight: np.ndarray | None = None, has_sample: bool = False
    ) -> pa.Table:
        """None is all the candidates. With a `weight` for each, they are demand too."""
        if picks is not None and not (len(picks) or has_sample):
            return self._empty
        rows = np.arange(len(self._roles) * has_sample)
        count = len(self._candidates if picks is None else picks)
        return self._table(picks, np.array([count]), rows, self._roles[rows], np.array([len(rows)]), weight)

    @cached_property
    def _empty(self) -> pa.Table:
        """Most of a leaf's buckets are, and making each anew was a tenth of a small leaf's time."""
        none, zero = np.empty(0, np.int64), np.zeros(1, np.int64)
        return self._table(none, zero, none, none, zero, None)

    def _table(
        self,
        picks: np.ndarray | None,
        pick_counts: np.ndarray,
        rows: np.ndarray,
        roles: np.ndarray,
        row_counts: np.ndarray,
        weight: np.ndarray | None,
    ) -> pa.Table:
        chosen = self._candidates if picks is None else self._candidates[picks]
        twins = np.empty(0, np.uint32) if self._twins is None or picks is None else self._twins[picks]
        records = self._records.take(rows)
        records["opening"] |= roles.astype(np.uint16) << _ROLE_SHIFT
        return pa.table(
            {
                "ids": pa.LargeListArray.from_arrays(np.append(0, pick_counts).cumsum(), chosen.ids),
                "vectors": blobs(chosen.vectors, pick_counts),
                "twins": blobs(twins, pick_counts * (len(twins) > 0)),
                "weights": blobs(
                    np.empty(0) if weight is None else weight, pick_counts * (weight is not None)
                ),
                "rows": blobs(records, row_counts),
                "bits": np.full(len(row_counts), self._bits, np.uint8),
                "unit": np.full(len(row_counts), self._unit),
            }
        )


def lossless_bits(sample: Sample) -> int:
    """Rows that came in two bits a number can go on so."""
    values = sample.codes.values
    return (
        2 if values.dtype == np.int8 and np.array_equal(coarse.rounded(sample.codes, 2).values, values) else 8
    )


def weighted(rows: pa.Table, weight: np.ndarray) -> pa.Table:
    """A bucket with the table's IDs and vectors, as `Packer` makes it, at far less fixed cost."""
    counts, (names, others) = np.array([len(rows)]), _empty_bucket()
    ids = pa.LargeListArray.from_arrays(np.array([0, len(rows)]), rows[ID].combine_chunks())
    own = {"ids": ids, "vectors": blobs(to_matrix(rows[VECTOR]), counts), "weights": blobs(weight, counts)}
    return pa.Table.from_arrays([*(others | own).values()], names)


@cache
def _empty_bucket() -> tuple[list[str], dict[str, pa.ChunkedArray]]:
    table = Packer(Candidates(pa.array([]), np.empty((0, 4))), None, Sample.none(4), 8).bucket(None)
    return table.column_names, {name: table[name] for name in table.column_names}


def candidates_in(table: pa.Table, schema: Schema) -> Candidates:
    ids = table["ids"].combine_chunks().flatten() if len(table) else pa.array([], ARROW_TYPES[schema.id_type])
    return Candidates(ids, unblob(table["vectors"], schema.vector_type)[0].reshape(-1, schema.dim))


def twins_in(table: pa.Table) -> np.ndarray:
    return unblob(table["twins"], "<u4")[0]


def weights_in(table: pa.Table) -> np.ndarray:
    return unblob(table["weights"], "<f8")[0]


def rows_in(table: pa.Table, dim: int) -> int:
    """How many rows of a sample."""
    bits, sizes = table["bits"].to_numpy(), pc.binary_length(table["rows"]).to_numpy()

    def each(kind: int) -> int:
        space = Space(False, None if kind == FLOAT_BITS else np.empty(0))
        return _record_type(space.row_bytes(dim, kind)).itemsize

    return sum(int(sizes[bits == kind].sum()) // each(kind) for kind in np.unique(bits).tolist())


class Numbering(msgspec.Struct, frozen=True, array_like=True):
    """Numbers sampled rows leaf by leaf, which is the order that they arrive in."""

    leaves: int
    most: int
    """The rows of any one."""

    @property
    def size(self) -> int:
        return self.leaves * self.most

    def __call__(self, numbers: np.ndarray) -> np.ndarray:
        place = numbers // np.uint32(self.leaves)
        leaf = numbers - place * np.uint32(self.leaves)
        return np.where(numbers == NO_TWIN, numbers, leaf * np.uint32(self.most) + place)


def sample_in(
    table: pa.Table, space: Space, dim: int, numbering: Numbering | None = None, threads: int = 1
) -> Sample:
    """`space` is the frame's. Each leaf has chosen its own number of bits.

    With a `numbering` the rows come in its order, and each only once, in its first role.
    """
    bits = table["bits"].to_numpy()
    kinds = np.unique(bits[pc.binary_length(table["rows"]).to_numpy() > 0]).tolist() or [FLOAT_BITS]
    table = table.select(["rows", "unit"])
    parts = [table if len(kinds) == 1 else table.filter(bits == kind) for kind in kinds]
    sample = Sample.join(
        [_sample(part, kind, space, dim, numbering, threads) for part, kind in zip(parts, kinds, strict=True)]
    )
    return (
        sample[first_roles(sample.rows["number"], sample.rows["role"])] if numbering and kinds[1:] else sample
    )


def _record_type(value_bytes: int) -> np.dtype:
    fields = [("number", "<u4"), ("scale", "<f4"), ("norm", "<f4"), *((name, "<u2") for name in _SHORT)]
    return np.dtype([("values", "u1", (value_bytes,)), *fields])


def _bytes(records: np.ndarray) -> np.ndarray:
    return records.view(np.uint8).reshape(len(records), records.itemsize)


def _sample(
    table: pa.Table, bits: int, space: Space, dim: int, numbering: Numbering | None, threads: int
) -> Sample:
    space = Space(space.unit, None) if bits == FLOAT_BITS else space
    records, counts = unblob(table["rows"], _record_type(space.row_bytes(dim, bits)))
    unit, number = np.repeat(table["unit"].to_numpy(), counts), records["number"].copy()
    if numbering and ((number := numbering(number))[1:] <= number[:-1]).any():
        # Now, while the rows are still packed.
        order = first_roles(number, records["opening"] >> _ROLE_SHIFT)
        records, unit, number = records.take(order), unit[order], number[order]
    rows = np.empty(len(records), ROW)
    rows["number"], rows["role"] = number, records["opening"] >> _ROLE_SHIFT
    rows["weight"] = _lengthen(records["weight"]) * unit
    rows["opening"] = _lengthen(records["opening"] & np.uint16((1 << _ROLE_SHIFT) - 1))
    rows["ceiling"] = _lengthen(records["ceiling"])
    values = coarse.unpack(_bytes(records), records["values"].shape[1], bits, threads)
    return Sample(Codes(values, records["scale"].copy(), records["norm"].copy()), space, rows)


def first_roles(number: np.ndarray, role: np.ndarray) -> np.ndarray:
    """Each number once and in order, not as a visitor if it has another role. A stable sort is far slower."""
    keys = number.astype(np.uint64) << 31 | (role == Role.VISITOR).astype(np.uint64) << 30
    keys = np.sort(keys | np.arange(len(number), dtype=np.uint64)).view(np.int64)
    return keys[np.diff(keys >> 31, prepend=-1) != 0] & (1 << 30) - 1
