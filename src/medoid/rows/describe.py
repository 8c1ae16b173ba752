"""Statistics of a snapshot's attributes: taken for each share, merged, then shown."""

import math
from collections import Counter
from collections.abc import Sequence

import msgspec
import pyarrow as pa
import pyarrow.compute as pc

from medoid.rows.attributes import attributes_of
from medoid.rows.schema import AttributeType, IdType, Schema, VectorType

KEPT_VALUES = 1000
SHOWN_VALUES = 10
LONGEST_TEXT = 200

# Dates, times and infinities are text, as JSON has nothing else for them.
Value = bool | int | float | str


class ValueCount(msgspec.Struct, frozen=True):
    value: Value
    count: int


class AttributeSummary(msgspec.Struct, frozen=True, kw_only=True):
    type: AttributeType
    nulls: int
    min: Value | None = None
    max: Value | None = None
    common: list[ValueCount] = []  # most common first
    distinct: int | None = None  # None if there are too many to count
    approximate: bool = False  # whether the counts in `common` are only lower bounds
    count_error: int = 0  # the most that any count, of a value listed or not, falls short by


class Statistics(msgspec.Struct, frozen=True, kw_only=True):
    """Of some shares of one snapshot."""

    rows: int
    attributes: dict[str, AttributeSummary]


class Description(msgspec.Struct, frozen=True, kw_only=True):
    """Of a whole snapshot. Rows, nulls, minima and maxima are exact, though long text is cut."""

    rows: int
    dim: int
    id_type: IdType
    vector_type: VectorType
    attributes: dict[str, AttributeSummary]


def describe_share(share: pa.Table) -> Statistics:
    # A column at a time: with its annotations, a share may have more than one collection can.
    kinds = (each for field in share.schema for each in attributes_of(pa.schema([field])).items())
    attributes = {name: _summarise(share[name], kind) for name, kind in kinds}
    return Statistics(rows=share.num_rows, attributes=attributes)


def merge_statistics(parts: Sequence[Statistics]) -> Statistics:
    """The statistics of all the parts' rows. There is at least one part."""
    attributes = {name: _merge([part.attributes[name] for part in parts]) for name in parts[0].attributes}
    return Statistics(rows=sum(part.rows for part in parts), attributes=attributes)


def describe(statistics: Statistics, schema: Schema) -> Description:
    return Description(
        rows=statistics.rows,
        dim=schema.dim,
        id_type=schema.id_type,
        vector_type=schema.vector_type,
        attributes={
            name: msgspec.structs.replace(summary, common=summary.common[:SHOWN_VALUES])
            for name, summary in statistics.attributes.items()
        },
    )


def _summarise(column: pa.ChunkedArray, kind: AttributeType) -> AttributeSummary:
    present = column.drop_null()
    if kind == "float64":
        present = pc.add(present, 0.0)  # -0.0 is 0.0
    values, counts = pc.value_counts(present).flatten()
    error = _cut_off(counts.to_numpy().tolist())
    kept = pc.greater(counts, error)
    if kind == "string":
        long = pc.greater(pc.utf8_length(values), LONGEST_TEXT)
        error = max(error, pc.max(counts.filter(long)).as_py() or 0)
        kept = pc.and_not(kept, long)
    common = dict(zip(_plain(values.filter(kept), kind), counts.filter(kept).to_pylist(), strict=True))
    ends = _plain(pa.array(list(pc.min_max(values).values()), values.type).drop_null(), kind)
    return _summary(kind, column.null_count, ends, common, error)


def _merge(parts: Sequence[AttributeSummary]) -> AttributeSummary:
    counts: Counter[Value] = Counter()
    for part in parts:
        for entry in part.common:
            counts[entry.value] += entry.count
    cut_off = _cut_off(list(counts.values()))
    return _summary(
        parts[0].type,
        sum(part.nulls for part in parts),
        [end for part in parts for end in (part.min, part.max) if end is not None],
        {value: count for value, count in counts.items() if count > cut_off},
        sum(part.count_error for part in parts) + cut_off,
    )


def _summary(
    kind: AttributeType, nulls: int, ends: list[Value], counts: dict[Value, int], error: int
) -> AttributeSummary:
    def rank(value: Value) -> Value:
        return float(value) if kind == "float64" else value

    common = sorted(counts, key=lambda value: (-counts[value], rank(value)))
    return AttributeSummary(
        type=kind,
        nulls=nulls,
        min=min(ends, key=rank, default=None),
        max=max(ends, key=rank, default=None),
        common=[ValueCount(value, counts[value]) for value in common],
        distinct=None if error else len(counts),
        approximate=error > 0,
        count_error=error,
    )


def _cut_off(counts: list[int]) -> int:
    """The count that a value must beat to be kept. Ties all go, so a column of unique values keeps none."""
    return sorted(counts, reverse=True)[KEPT_VALUES] if len(counts) > KEPT_VALUES else 0


def _plain(values: pa.Array, kind: AttributeType) -> list[Value]:
    if kind in ("date", "timestamp"):
        return values.cast(pa.string()).to_pylist()
    if kind == "string":
        return [text[:LONGEST_TEXT] for text in values.to_pylist()]
    return [value if math.isfinite(value) else str(value) for value in values.to_pylist()]
