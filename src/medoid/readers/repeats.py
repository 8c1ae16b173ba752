"""IDs that do not tell rows apart, as when each shard counts from 0.

A later row replaces an earlier one, which suits corrections. Within one path, that much loss is a mistake.
"""

import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Executor
from functools import partial

import numpy as np
import pyarrow as pa
import xxhash

from medoid.errors import BadRequest
from medoid.readers.files import File
from medoid.readers.questions import Question
from medoid.readers.recipe import Recipe
from medoid.readers.shard import Shard
from medoid.rows.placement import hash_ids
from medoid.rows.schema import ID, VECTOR, to_matrix

_SAMPLE = 1 << 22  # of more rows than this, a share of the IDs is compared, chosen by their hashes
_START = 8  # IDs
_SHARD = re.compile(r"(?i)(part|shard|chunk|batch|rank)[-_.]?[0-9]|[0-9]-of-[0-9]")
_NUMBER = re.compile("=[^/]*|[0-9a-f-]{8,}|[0-9]")
_FIRST = re.compile(r"(?i)((?<![0-9])(0|0+[01])|(?<![a-z0-9])1)(?![0-9])")
_DATE_OR_VERSION = re.compile(r"(?i)(?<!\d)(19|20)\d\d([-_./]\d\d?)+|(?<![a-z])v\d+(\.\d+)*")
_LEAST_SAMPLE = 1 << 10  # of one path among very many


def by_path(shards: Sequence[Shard], paths: Sequence[Sequence[File]]) -> Iterator[tuple[list[Shard], bool]]:
    """Each path's shards, and whether they surely are one path. A shell's pattern names them one by one."""
    places = {file: place for place, files in enumerate(paths) for file in files}
    groups = defaultdict[object, list[Shard]](list)
    for shard, file in ((each, each.vectors.file) for each in shards if each.rows):
        series = _NUMBER.sub("", f"{file.folder}/{file.stem}")
        groups[series if len(paths[places[file]]) == 1 else places[file]].append(shard)
    for key, group in groups.items():
        sure = defaultdict[object, list[Shard]](list)
        for shard, file in ((each, each.vectors.file) for each in group):
            is_shard = isinstance(key, str) and _SHARD.search(file.stem)
            sure[re.sub("=[^/]*", "", file.folder) if is_shard else places[file]].append(shard)
        yield from ((each, True) for each in sure.values())
        if len(sure) > 1 and _are_counted([each.vectors.file for each in group]):
            yield group, False


def _are_counted(files: Sequence[File]) -> bool:
    """As a program counts: from 0, or from a 1 that stands apart. `v1`, `day1` and dates are names."""
    names = (_DATE_OR_VERSION.sub("", f"{file.folder}/{file.stem}") for file in files)
    return len({tuple(_FIRST.findall(name)) for name in names}) > 1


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
        _refuse(shards, is_sure, step, [ids[step][shard] for shard in shards], with_vectors)


def _refuse(
    shards: Sequence[Shard], is_sure: bool, step: int, ids: list[bytes], rows: Callable[[], Iterable[bytes]]
) -> None:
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
        is_mistake = ((4 * lost >= sizes) & is_sure) | restarts
        if not len(losers := np.flatnonzero(is_mistake & (lost >= min(step, 16)))):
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
