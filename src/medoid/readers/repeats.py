"""IDs that do not tell rows apart, as when each shard counts from 0.

A later row replaces an earlier one, which suits corrections. Within one path, that much loss is a mistake.
"""

import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import Executor

import numpy as np
import pyarrow as pa
import xxhash

from medoid.errors import BadRequest
from medoid.readers.files import File
from medoid.readers.shard import Shard
from medoid.rows.placement import hash_ids
from medoid.rows.schema import ID, VECTOR, to_matrix

_SAMPLE = 1 << 22  # of more rows than this, a share of the IDs is compared, chosen by their hashes
_START = 8  # IDs
_SHARD = re.compile(r"(?i)(part|shard|chunk|batch|rank)[-_.]?[0-9]|[0-9]-of-[0-9]")
Tables = Callable[[Shard], Iterable[pa.Table]]


def by_path(shards: Sequence[Shard], paths: Sequence[Sequence[File]]) -> Iterable[list[Shard]]:
    """Shards that are named one by one, as a shell's pattern gives them, count as one path."""
    places = {file: place for place, files in enumerate(paths) for file in files}
    groups = defaultdict[object, list[Shard]](list)
    for shard, file in ((each, each.vectors.file) for each in shards if each.rows):
        is_named_shard = len(paths[places[file]]) == 1 and _SHARD.search(file.stem)
        series = re.sub("=[^/]*", "", file.folder), re.sub("[0-9a-f-]{8,}|[0-9]", "", file.stem)
        groups[series if is_named_shard else places[file]].append(shard)
    return groups.values()


def refuse_repeats(shards: Sequence[Shard], ids: Tables, rows: Tables, pool: Executor) -> None:
    """A row is lost if a later one has its ID and another vector. Most inputs are cleared by `ids` alone."""
    step = -(-sum(shard.rows for shard in shards) // _SAMPLE)
    for tables in ids, rows:
        samples = list(pool.map(_sample, map(tables, shards), [step] * len(shards)))
        sizes, (hashes, vectors) = np.array([each.shape[1] for each in samples]), np.hstack(samples)
        _, last, places = np.unique(hashes[::-1], return_index=True, return_inverse=True)
        marks = vectors if tables is rows else np.arange(len(hashes))
        is_lost = marks != marks[::-1][last[places]][::-1]
        lost = np.bincount(np.repeat(np.arange(len(shards)), sizes)[is_lost], minlength=len(shards))
        # A short last shard takes only the start of the others.
        starts = [each[0, :_START].tobytes() if each.shape[1] >= _START else b"" for each in samples]
        lasts = {start: at for at, start in enumerate(starts) if start}
        restarts = [lasts.get(start, at) > at for at, start in enumerate(starts)]
        if not len(losers := np.flatnonzero(((4 * lost >= sizes) | restarts) & (lost >= min(step, 16)))):
            return
    raise BadRequest(
        f"{shards[losers[0]].name} would lose {lost[losers[0]] / sizes[losers[0]]:.0%} of its rows to later "
        "ones with the same IDs and other vectors, as when each shard counts from 0. Choose other IDs with "
        "--id-column or --id-from-path. If later rows are meant to win, add --as-given"
    )


def _sample(tables: Iterable[pa.Table], step: int) -> np.ndarray:
    """The hashes of every `step`-th ID, and under them those of their vectors, if the tables have any."""
    parts = [np.zeros((2, 0), np.uint64)]
    for table in tables:
        hashes = hash_ids(table[ID])
        taken = np.flatnonzero(hashes % np.uint64(step) == 0)
        parts.append(np.stack([hashes[taken]] * 2))
        if VECTOR in table.column_names:
            parts[-1][1] = [xxhash.xxh3_64_intdigest(row) for row in to_matrix(table[VECTOR])[taken]]
    return np.hstack(parts)
