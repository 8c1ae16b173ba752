"""The one schema that holds the rows of all the shards."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import Any, get_args

import numpy as np
import pyarrow as pa

from medoid.errors import BadRequest, Conflict
from medoid.readers import cells
from medoid.readers.files import reading
from medoid.readers.reader import Reader, widest
from medoid.readers.shard import Shard
from medoid.rows.attributes import convertible
from medoid.rows.columns import OtherIndex, find_id_column, listed
from medoid.rows.schema import AttributeType, IdType, Schema
from medoid.rows.vectors import check_dim

_UNNAMED = "__index_level_0__", "Unnamed: 0"


def common_id_column(shards: Sequence[Shard], named: str | None) -> str | None:
    found: dict[str | None, Shard] = {}
    for shard in shards:
        with reading(shard.readers[-1].file.name):
            stamp = shard.vectors.stamp
            name = find_id_column(list(shard.columns), named or (stamp.id_column if stamp else None))
        found.setdefault(name, shard)
    if len(found) > 1:
        cases = [f"{s.name} has {'none' if name is None else repr(name)}" for name, s in found.items()]
        raise BadRequest(f"the files differ in their ID column: {', '.join(cases)}")
    return next(iter(found), None)


def index_of_ids(shards: Sequence[Shard]) -> str | None:
    """pandas' index, as in Python: unnamed texts are IDs, and all else must be the rows' own numbers."""
    start = 0
    for shard in shards:
        named = [name for reader in shard.readers for name in reader.index if name in reader.kinds]
        for name in filter(shard.columns.get, dict.fromkeys([*_UNNAMED, *named])):
            if name in _UNNAMED and all(
                name in each.columns and each.columns[name].kinds.get(name) == "string" for each in shards
            ):
                return name
            with reading(shard.columns[name].file.name):
                index = shard.columns[name].texts(name).cast(pa.string())
                counts = (pa.array(np.arange(shard.rows) + first).cast(pa.string()) for first in (0, start))
                if index.null_count < len(index) and not any(map(index.equals, counts)):
                    raise OtherIndex(
                        "its index is not the row numbers, so the IDs could be either. Take the index with "
                        f"--id-column '{name}', or number the rows with --as-given"
                    )
        start += shard.rows
    return None


def common_id_type(shards: Sequence[Shard], column: str) -> IdType:
    types = set()
    for reader in (shard.columns[column] for shard in shards):
        with reading(reader.file.name):
            types.add(reader.id_type(column))
    return "string" if "string" in types else "int64"


def refuse_floats_as_text_ids(reader: Reader, name: str) -> None:
    """pandas writes the integer 20 as 20.0 once a value is missing. Among texts, either may be the ID."""
    if reader.is_text and reader.kinds.get(name) == "float64" and name not in reader.not_integers:
        first = next(reader.tables({name: "string"}, 1, alone=True))[name].drop_null()[:1].to_pylist()
        for text in (text for text in first if "." in text):
            raise BadRequest(
                f"{reader.file.name}: the rows' IDs are texts, so {text} may mean {text.partition('.')[0]!r} "
                f"or {text!r}; save column {name!r} as integers, or as texts in Parquet or JSON"
            )


def check_vector_columns(shards: Sequence[Shard]) -> None:
    found = {shard.vectors.vector: shard for shard in reversed(shards) if shard.vectors.vector is not None}
    if len(found) > 1:
        cases = ", ".join(f"{shard.name} has {name!r}" for name, shard in found.items())
        raise BadRequest(f"the files differ in their column of vectors: {cases}; import each kind by itself")


def common_dim(shards: Sequence[Shard], required: int | None) -> int:
    dim, owner = required, "the collection"
    for shard in shards:
        if dim is None:
            dim, owner = shard.vectors.dim, shard.name
        elif shard.vectors.dim not in (dim, None):
            raise BadRequest(f"{shard.name} has vectors of {shard.vectors.dim:,} values; {owner} has {dim:,}")
    if dim is None:
        raise BadRequest(f"there are no vectors in {listed([shard.name for shard in shards], 3)}")
    with reading(owner):
        return check_dim(dim)


def check_types(
    declared: Mapping[str, AttributeType], names: Sequence[str], id_column: str | None, into: Schema | None
) -> None:
    """`names` are the input's columns, but for its IDs and vectors."""
    if unknown := [name for name in declared if name not in (*names, id_column)]:
        raise BadRequest(f"there is no column {listed(unknown)} for --types; the choices are {listed(names)}")
    for name, kind in declared.items():
        if name == id_column and kind not in get_args(IdType):
            raise BadRequest(f"column {name!r} has the IDs, so its type is int64 or string, not {kind}")
        stored = into and (into.id_type if name == id_column else into.attributes.get(name))
        if stored not in (None, kind):
            raise Conflict(f"the collection has {name!r} as {stored}, and --types cannot make it {kind}")


def common_attributes(
    shards: Sequence[Shard],
    names: Sequence[str],
    stored: Mapping[str, AttributeType],
    declared: Mapping[str, AttributeType],
) -> dict[str, AttributeType]:
    """The type of each of the named columns that can be an attribute. The collection has those `stored`."""
    required = {**stored, **declared}
    attributes = {}
    for name in names:
        readers = [shard.columns[name] for shard in shards if name in shard.columns]
        # Where a column of lists is empty, its writer has only guessed a type.
        holds_lists = name not in required and any(name in each.unusable for each in readers)
        if holds_lists and all(each.is_empty(name) for each in readers if name in each.kinds):
            continue
        is_typed = any(name in each.kinds or (name in required and name in each.untyped) for each in readers)
        if is_typed or name in declared:
            attributes[name] = _common_kind(name, readers, required.get(name), name in declared)
    return attributes


def _common_kind(
    name: str, readers: list[Reader], required: AttributeType | None, is_declared: bool
) -> AttributeType:
    """Every file that has values in this column must be able to give them."""
    held = {
        reader: reader.kinds.get(name) or reader.untyped.get(name) or reader.unusable.get(name)
        for reader in readers
    }
    typed = [reader.kinds[name] for reader in readers if name in reader.kinds]
    agree = len({*held.values(), required} - {None}) == 1
    senders: dict[Any, list[Reader]] = defaultdict(list)
    for reader, sent in held.items():
        if sent and (agree or not reader.is_empty(name)):
            senders[sent].append(reader)
    kind = required or widest([sent for sent in senders if sent in get_args(AttributeType)] or typed[:1])
    if kind == "float64" and not required and any(name in reader.long_integers for reader in readers):
        kind = "string"
    floats = senders.get("float64", [])
    if kind == "float64" and not required and all(name in each.versions for each in floats):
        pair = cells.same_number({text for each in floats for text in each.versions[name]})
        if pair and all(each.is_text for each in readers):
            raise BadRequest(
                f"{floats[0].file.name}: column {name!r} has {listed(pair)}, which may be one number or two "
                f"versions; say which with --types {name}=float64 or --types {name}=string"
            )
    for sent, some in senders.items():
        for reader in some:
            is_readable = name in reader.kinds or name in reader.untyped
            if is_declared and kind == "string" and name in reader.respelled:
                raise BadRequest(
                    f"{reader.file.name} has numbers in {name!r}, and in JSON 1.50 is 1.5, so --types cannot "
                    "tell how they were spelled; put them in quotes"
                )
            is_parsed = reader.is_text and (is_declared or kind == "string")
            is_numbered = name in reader.class_labels and kind == "int64"
            if not (is_readable and (convertible(sent, kind) or is_parsed or is_numbered)):
                others = (f"{rs[0].file.name} as {k}" for k, rs in senders.items() if k != sent)
                owner = "--types" if is_declared else "the collection"
                other = f"{owner} as {kind}" if required else next(others, f"other files as {kind}")
                raise Conflict(
                    f"{reader.file.name} has column {name!r} as {sent}, and {other}; "
                    "use --attributes to leave it out"
                )
    return kind
