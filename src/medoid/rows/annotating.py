"""An *annotation* is a collection with no vectors. Its *entries* add columns to its parent's rows."""

import math
from collections import Counter
from collections.abc import Iterable, Mapping

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from medoid.errors import BadRequest
from medoid.rows.ids import spelled_alike
from medoid.rows.schema import HASH, ID, Schema
from medoid.rows.times import ISO_TIME, times_in_text

REPRESENTATIVE, NEAREST = "representative", "nearest"
"""The columns whose values are IDs too."""
CHANGED, UNCHANGED = "$changed", "$unchanged"
"""Columns that are true for the rows that have, or have not, been written since some epoch, and else null."""

_DECIMAL = r"[+-]?((0|[1-9][0-9]*)(\.[0-9]*)?|\.[0-9]+)(e[+-]?[0-9]+)?"  # 007 is a code, and no number

Names = dict[str, str]
"""For each name that a job knows a column by, the column's own."""


def within_epochs(column: str, since: int, until: int) -> str:
    """Stands for a linked column's cells in the versions of those epochs. An `until` of 0 is none."""
    return f"{column}@{since}-{until}" if since or until else column


def epochs_of(column: str) -> tuple[str, int, float]:
    """The other way round."""
    name, _, span = column.partition("@")
    since, until = map(int, (span or "0-0").split("-"))
    return name, since, until or math.inf


def bare_columns(columns: Iterable[str]) -> list[str]:
    return list(dict.fromkeys(epochs_of(each)[0] for each in columns))


def open_columns(columns: Iterable[str]) -> list[str]:
    """Those of them, bare, that count in a version which is written now."""
    return bare_columns(each for each in columns if epochs_of(each)[2] == math.inf)


def names_of(schemas: Mapping[str, Schema]) -> dict[str, Names]:
    """By collection. A name that several have is given to none of them: each gets COLLECTION.NAME."""
    having = Counter(name for schema in schemas.values() for name in schema.attributes)
    names = {
        owner: {(name if having[name] == 1 else f"{owner}.{name}"): name for name in schema.attributes}
        for owner, schema in schemas.items()
    }
    for name, count in Counter(name for own in names.values() for name in own).items():
        if count > 1:
            raise BadRequest(f"two of the columns would be named {name!r}")
    return names


def short_names(schemas: Mapping[str, Schema]) -> Names:
    """For each COLLECTION.NAME that needs no collection's name, the name that the column goes by."""
    names = names_of(schemas)
    taken = {name for its in names.values() for name in its}
    long = {f"{owner}.{own}": name for owner, its in names.items() for name, own in its.items()}
    return {name: short for name, short in long.items() if name not in taken}


def joined_schema(schemas: Mapping[str, Schema]) -> Schema:
    """The parent's is the first."""
    columns = sorted(
        (name, own, owner) for owner, its in names_of(schemas).items() for name, own in its.items()
    )
    return replace(
        next(iter(schemas.values())),
        attributes={name: schemas[owner].attributes[own] for name, own, owner in columns},
        origins={name: origin for name, own, owner in columns if (origin := schemas[owner].origins.get(own))},
    )


def filled(rows: pa.Table, entries: pa.Table, names: Names) -> pa.Table:
    """The rows with their entries' values in those of the named columns that they have. Both are sorted."""
    wanted = {name: own for name, own in names.items() if name in rows.column_names}
    if not (wanted and len(rows) and len(entries)):
        return rows
    places = _places(rows, entries)
    for name, own in wanted.items():
        values = entries[own][places] if isinstance(places, slice) else entries[own].take(places)
        rows = rows.set_column(rows.column_names.index(name), name, values)
    return rows


def _places(rows: pa.Table, entries: pa.Table) -> pa.Array | slice:
    """Of each row's entry, or null."""
    hashes, known = rows[HASH].to_numpy(), entries[HASH].to_numpy()
    run = slice(first := int(known.searchsorted(hashes[0])), first + len(rows))
    if entries[ID][run].equals(rows[ID]):
        return run
    at = np.minimum(known.searchsorted(hashes), len(known) - 1)
    places = pa.array(at, mask=known[at] != hashes)
    # Two texts may share a hash, though two numbers cannot.
    if (
        pa.types.is_integer(rows[ID].type)
        or not pc.any(pc.not_equal(entries[ID].take(places), rows[ID])).as_py()
    ):
        return places
    return pc.index_in(rows[ID], entries[ID].combine_chunks())


def is_among(values: pa.ChunkedArray, ids: pa.ChunkedArray) -> pa.ChunkedArray:
    """A column of IDs has whatever type their spelling suggested, so the IDs are read as that type too."""
    wanted = _read_as(values.type, ids)
    return pc.is_in(values.cast(wanted.type), wanted)


def spelled(values: pa.Array | pa.ChunkedArray) -> pa.Array | pa.ChunkedArray:
    """A text for each value of a stored column, which is among the `spellings` of any ID that it names."""
    if pa.types.is_floating(values.type):
        mark, values = "\0float", pc.add(values, 0.0)  # which has no sign at zero
    elif pa.types.is_timestamp(values.type):
        mark, values = "\0time", values.cast(pa.int64())
    else:
        mark = "\0bool" * pa.types.is_boolean(values.type)
    start, nothing = (pa.scalar(each, pa.large_string()) for each in (mark, ""))
    return pc.binary_join_element_wise(start, values.cast(pa.large_string()), nothing)


def spellings(ids: pa.ChunkedArray) -> pa.Array:
    truths = _read_as(pa.bool_(), ids)
    found = [_read_as(kind, ids) for kind in (pa.large_string(), pa.float64(), pa.timestamp("us"))]
    found.append(truths.filter(pc.is_in(truths, pa.array(["true", "false"], truths.type))).cast(pa.bool_()))
    return pa.concat_arrays(list(map(spelled, found)))


def _read_as(kind: pa.DataType, ids: pa.ChunkedArray) -> pa.Array:
    """In that type, or as texts for a type that prints in only one way."""
    if pa.types.is_integer(kind):
        return spelled_alike(ids, "int64").cast(kind, safe=False)
    texts = ids.cast(pa.large_string()).combine_chunks()
    if pa.types.is_floating(kind):
        return _spelled_as(_DECIMAL, texts).cast(kind)
    if pa.types.is_timestamp(kind):
        return _times(pc.ascii_upper(_spelled_as(ISO_TIME, texts))).cast(kind)
    return pc.ascii_lower(texts) if pa.types.is_boolean(kind) else texts


def _spelled_as(pattern: str, texts: pa.Array) -> pa.Array:
    return texts.filter(pc.match_substring_regex(texts, f"^({pattern})$", ignore_case=True))


def _times(texts: pa.Array) -> pa.Array:
    """Less those that are no time, such as February 30. Arrow does not say which that is."""
    try:
        return times_in_text(texts)
    except pa.ArrowInvalid:
        half = len(texts) // 2
        return pa.concat_arrays([_times(texts[:half]), _times(texts[half:])]) if half else _times(texts[:0])
