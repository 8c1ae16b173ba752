"""What the user is told about how the files were read."""

from collections.abc import Collection, Sequence

from medoid.api.tables import TableVersion
from medoid.readers.shard import Shard
from medoid.rows.columns import is_frame_index, listed
from medoid.rows.schema import Schema


def summary(
    shards: Sequence[Shard],
    schema: Schema,
    id_column: str | None,
    prefix: str | None,
    tables: Sequence[TableVersion],
) -> str:
    first = next((shard for shard in shards if shard.rows), shards[0])
    files = first.name if len(shards) == 1 else f"{len(shards):,} files such as {first.name}"
    files = " and ".join(map(str, tables)) or files
    what = f"rows of {schema.dim:,} values" if schema.dim else "entries"
    facts = [f"reading {sum(shard.rows for shard in shards):,} {what} from {files}"]
    if first.vectors.vector is not None:
        facts.append(f"vectors: {first.vectors.vector!r}")
    if id_column is not None:
        facts.append(f"IDs: {id_column!r}")
    else:
        facts.append("IDs: row numbers" if prefix is None else "IDs: file names and rows")
    if first.metadata is not None:
        facts.append(f"metadata: {first.metadata.file.name}")
    if schema.attributes:
        facts.append(f"attributes: {listed(list(schema.attributes), 8)}")
    return "; ".join(facts)


def notes(
    shards: Sequence[Shard],
    kept: Collection[str | None],
    ignored: Sequence[str],
    wants_all: bool,
    numbered: bool,
) -> list[str]:
    """What may not be as the user expects. Each thing is said of the first file that has it."""
    readers = [reader for shard in shards for reader in shard.readers]
    by_topic = {
        topic: f"{reader.file.name}: {note}"
        for reader in reversed(readers)
        for topic, note in reader.notes.items()
        if topic.startswith("$") or topic in kept
    }
    said = list(by_topic.values())
    filled = {name for reader in readers for name in reader.names if name not in reader.all_null}
    if wants_all and (lost := [name for name in ignored if name in filled and not is_frame_index(name)]):
        said.append(f"not stored, as they are not scalar attributes: {listed(lost)}")
    if unnamed := [name for name in ignored if name in filled and is_frame_index(name)]:
        hint = "; if it holds the IDs, name it with --id-column" if numbered else ""
        said.append(f"not stored, as the column has no name of its own: {listed(unnamed)}{hint}")
    return said
