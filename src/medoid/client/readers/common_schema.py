"""The one schema that holds the rows of all the shards."""

from collections import defaultdict
from collections.abc import Sequence

from medoid.client.readers.files import reading
from medoid.client.readers.reader import Reader, widest
from medoid.client.readers.shard import Shard
from medoid.errors import BadRequest, Conflict
from medoid.rows.attributes import convertible
from medoid.rows.columns import find_id_column, listed
from medoid.rows.schema import AttributeType, IdType
from medoid.rows.vectors import check_dim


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


def common_id_type(shards: Sequence[Shard], column: str) -> IdType:
    types = set()
    for reader in (shard.columns[column] for shard in shards):
        with reading(reader.file.name):
            types.add(reader.id_type(column))
    return "string" if "string" in types else "int64"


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


def common_attributes(
    shards: Sequence[Shard], names: Sequence[str], required: dict[str, AttributeType]
) -> dict[str, AttributeType]:
    """The type of each of the named columns that can be an attribute."""
    attributes = {}
    for name in names:
        readers = [shard.columns[name] for shard in shards if name in shard.columns]
        typed = [reader for reader in readers if name in reader.kinds]
        by_kind: dict[AttributeType, list[Reader]] = defaultdict(list)
        agree = len({reader.kinds[name] for reader in typed} | {required.get(name)} - {None}) == 1
        for reader in [reader for reader in typed if agree or not reader.is_empty(name)]:
            by_kind[reader.kinds[name]].append(reader)
        if not typed:
            continue
        kind = attributes[name] = required.get(name) or widest(by_kind or [typed[0].kinds[name]])
        for sent, senders in by_kind.items():
            for reader in senders:
                if not convertible(sent, kind) and not (reader.is_text and kind == "string"):
                    others = (f"{rs[0].file.name} as {k}" for k, rs in by_kind.items() if k != sent)
                    other = f"the collection as {kind}" if name in required else next(others)
                    raise Conflict(
                        f"{reader.file.name} has column {name!r} as {sent}, and {other}; "
                        "use --attributes to leave it out"
                    )
    return attributes
