"""IDs that do not tell rows apart, as when each shard counts from 0.

A later row replaces an earlier one, which suits corrections. Within one path, that much loss is a mistake.
"""

import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import Executor
from functools import partial
from itertools import chain

import numpy as np
import pyarrow as pa
import xxhash

from medoid.errors import BadRequest
from medoid.readers.files import File
from medoid.readers.questions import Question
from medoid.readers.recipe import Recipe
from medoid.readers.shard import Shard
from medoid.rows.attributes import as_list
from medoid.rows.placement import hash_ids
from medoid.rows.schema import ID, VECTOR, to_matrix

_SAMPLE = 1 << 22  # of more rows than this, a share of the IDs is compared, chosen by their hashes
_START = 8  # IDs
_SHARD = re.compile(r"(?i)(part|shard|chunk|batch|rank)[-_.]?[0-9]|[0-9]-of-[0-9]")
# What tells the files of one set apart. The first group, a version or a time, tells a correction instead.
_NUMBER = re.compile(
    r"(?i)((?<!\d)(?:19|20)\d\d(?:(?:[-_./]\d\d?){1,2}|(?:0[1-9]|1[0-2])(?!00)[0-3]\d)(?!\d)"
    r"|(?<![a-z0-9])(?:v|version|rev|try|day|week|month)[-_]?\d+(?:\.\d+)*)"
    r"|=[^/]*|[0-9a-f]{8}[0-9a-f-]*|[0-9]+|train|test|val(?:id(?:ation)?)?"
)
_LEAST_SAMPLE = 1 << 10  # of one path among very many


def by_path(shards: Sequence[Shard], paths: Sequence[Sequence[File]]) -> list[tuple[list[Shard], bool]]:
    """Each path's shards, and whether they surely are one path. A shell's pattern names them one by one."""
    places = {file: place for place, files in enumerate(paths) for file in files}
    series = [frozenset(_NUMBER.sub(r"\1", f"{file.folder}/{file.stem}") for file in own) for own in paths]
    sets = defaultdict[object, defaultdict[object, list[Shard]]](lambda: defaultdict(list))
    for shard, file in ((each, each.vectors.file) for each in shards if each.rows):
        is_named = len(paths[place := places[file]]) == 1
        path = re.sub("=[^/]*", "", file.folder) if is_named and _SHARD.search(file.stem) else place
        sets[is_named, series[place]][path].append(shard)
    sure = [(each, True) for own in sets.values() for each in own.values()]
    return sure + [(list(chain(*own.values())), False) for own in sets.values() if len(own) > 1]


class Sample(Question, frozen=True):
    recipe: Recipe
    step: int
    with_vectors: bool

    def __call__(self, shard: Shard) -> bytes:
        rows = (batch.rows for batch in self.recipe.batches(shard))
        return _sample(rows if self.with_vectors else self.recipe.ids_of(shard), self.step).tobytes()


def refuse_repeats(paths: Sequence[tuple[list[Shard], bool]], recipe: Recipe, pool: Executor) -> None:
    """The paths share the sample's size, and are read together, since each may be one file of thousands."""
    rows = [sum(shard.rows for shard in shards) for shards, _ in paths]
    most, steps, by_step = -(-recipe.rows // _SAMPLE), [], defaultdict[int, dict[Shard, None]](dict)
    for (shards, _), count in zip(paths, rows, strict=True):
        steps.append(min(most, 1 << (count // _LEAST_SAMPLE // 2).bit_length()))
        by_step[steps[-1]] |= dict.fromkeys(shards)
    ids = {
        step: dict(zip(shards, pool.map(Sample(recipe, step, False), shards), strict=True))
        for step, shards in by_step.items()
    }
    for (shards, is_sure), step in zip(paths, steps, strict=True):
        with_vectors = partial(pool.map, Sample(recipe, step, True), shards)
        if loss := _loss(shards, is_sure, step, [ids[step][shard] for shard in shards], with_vectors):
            what, other_way = ("vectors", " or --id-from-path") if recipe.schema.dim else ("values", "")
            raise BadRequest(
                f"{loss} to later ones with the same IDs and other {what}, as when each shard counts from 0. "
                f"Choose other IDs with --id-column{other_way}. "
                "If later rows are meant to win, add --as-given"
            )


def _loss(
    shards: Sequence[Shard], is_sure: bool, step: int, ids: list[bytes], rows: Callable[[], Iterable[bytes]]
) -> str | None:
    """A row is lost if a later one has its ID and another vector. Most inputs are cleared by `ids` alone."""
    for with_vectors in False, True:
        samples = [
            np.frombuffer(each, np.uint64).reshape(2, -1) for each in (rows() if with_vectors else ids)
        ]
        sizes, (hashes, vectors) = np.array([each.shape[1] for each in samples]), np.hstack(samples)
        _, last, places = np.unique(hashes[::-1], return_index=True, return_inverse=True)
        marks = vectors if with_vectors else np.arange(len(hashes))
        is_lost = marks != marks[::-1][last[places]][::-1]
        lost = np.bincount(np.repeat(np.arange(len(shards)), sizes)[is_lost], minlength=len(shards))
        # A short last shard takes only the start of the others.
        starts = [each[0, :_START].tobytes() if each.shape[1] >= _START else b"" for each in samples]
        lasts = {start: at for at, start in enumerate(starts) if start}
        restarts = [lasts.get(start, at) > at for at, start in enumerate(starts)]
        is_mistake = (4 * lost >= sizes if is_sure else 4 * lost > 3 * sizes) | restarts
        if not len(losers := np.flatnonzero(is_mistake & (lost >= min(step, 16)))):
            return None
    return f"{shards[losers[0]].name} would lose {lost[losers[0]] / sizes[losers[0]]:.0%} of its rows"


def _sample(tables: Iterable[pa.Table], step: int) -> np.ndarray:
    """The hashes of every `step`-th ID, and under them those of their vectors, or else of their values."""
    parts = [np.zeros((2, 0), np.uint64)]
    for table in tables:
        hashes = hash_ids(table[ID])
        taken = np.flatnonzero(hashes % np.uint64(step) == 0)
        parts.append(np.stack([hashes[taken]] * 2))
        if VECTOR in table.column_names:
            parts[-1][1] = [xxhash.xxh3_64_intdigest(row) for row in to_matrix(table[VECTOR])[taken]]
        elif table.num_columns > 1:
            values = zip(*map(as_list, table.take(taken).columns[1:]), strict=True)
            parts[-1][1] = [xxhash.xxh3_64_intdigest(ascii(row).encode()) for row in values]
    return np.hstack(parts)
