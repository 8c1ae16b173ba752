"""The rows that replaced files leave: those past the end of the new file, and where it has a bad row."""

import logging
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.api.collections import EVERY_FILE, MAX_DELETE
from medoid.client.collection import Collection
from medoid.readers.source import Source, ids_from_path
from medoid.rows.checks import BadRow
from medoid.rows.schema import ID

_log = logging.getLogger(__name__)


def outdated_ids(
    source: Source, collection: Collection, outdated: Mapping[str, int | None], skipped: Sequence[BadRow]
) -> Iterator[pa.Array]:
    """`outdated` is as in ImportInfo. None of these IDs is one that the source writes."""
    prefix, bad = source.options.id_from_path or "", defaultdict(list)
    for row in skipped:
        bad[row.file].append(row.row)
    uncounted = {}
    for shard in source.files:
        stem = shard.vectors.file.stem
        had = outdated.get(stem, outdated.get(EVERY_FILE, 0))
        if had == 0 or shard.rows < source.rows_by_stem[stem]:  # an empty file may have another's name
            continue
        yield ids_from_path(prefix, stem, np.array(bad[shard.name], np.int64))
        if had is None:
            uncounted[f"{prefix}/{stem}"] = shard.rows
        elif had > shard.rows:
            _log.warning(
                f"{shard.name} has {shard.rows:,} rows, and an earlier file of its name had {had:,}: "
                "deleting any that are left past its end"
            )
        for start in range(shard.rows, had or 0, MAX_DELETE):
            yield ids_from_path(prefix, stem, np.arange(start, min(start + MAX_DELETE, had or 0)))
    if uncounted:
        yield from _found_past(collection, uncounted)


def _found_past(collection: Collection, ends: Mapping[str, int]) -> Iterator[pa.Array]:
    """Where no count was recorded, only the rows themselves tell. `ends` is by PREFIX/FILE."""
    snapshot = collection.snapshot(partial=True)
    files, counts = pa.array(list(ends), pa.large_string()), pa.array(list(ends.values()))
    total = Counter[str]()
    for partition in range(snapshot.partitions):
        found = []
        for table in collection.read_rows(snapshot.name, partition):
            parts = pc.extract_regex(table[ID], r"(?s)^(?P<file>.*)/(?P<row>0|[1-9][0-9]{0,17})$")
            end = counts.take(pc.index_in(pc.struct_field(parts, "file"), files))
            found += (
                table[ID].filter(pc.greater_equal(pc.struct_field(parts, "row").cast("int64"), end)).chunks
            )
        ids = pa.chunked_array(found, pa.large_string()).combine_chunks()
        total.update(each.rpartition("/")[0] for each in ids.to_pylist())
        yield ids
    for file, count in sorted(total.items()):
        _log.warning(
            f"deleting {count:,} rows of an earlier file, past the {ends[file]:,} that {file} now has"
        )
