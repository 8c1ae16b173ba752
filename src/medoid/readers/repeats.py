"""IDs that do not tell rows apart, as when each shard counts from 0.

A later row replaces an earlier one, which suits corrections. A file that loses much is likelier a mistake,
and so is one that begins with the first IDs of another. A file's name or length cannot tell.
"""

from collections.abc import Iterable, Sequence
from concurrent.futures import Executor

import numpy as np
import pyarrow as pa
import xxhash

from medoid.api.importing import no_order
from medoid.errors import BadRequest
from medoid.readers.questions import Question
from medoid.readers.recipe import Recipe
from medoid.readers.shard import Shard
from medoid.rows.attributes import as_list
from medoid.rows.placement import hash_ids
from medoid.rows.schema import ID, VECTOR, to_matrix

_SAMPLE = 1 << 22  # of more rows than this, a share of the IDs is compared, chosen by their hashes
_START = 8  # IDs
_ENOUGH = 64  # sampled rows, to judge a file by


class Sample(Question, frozen=True):
    recipe: Recipe
    step: int
    with_vectors: bool
    with_values: bool = False
    start: int = 0
    """So many of the first rows are taken whatever their hashes."""

    def __call__(self, shard: Shard) -> bytes:
        rows = (batch.rows for batch in self.recipe.batches(shard))
        tables = rows if self.with_vectors else self.recipe.ids_of(shard)
        return _sample(tables, self.step, self.with_values, self.start).tobytes()


def refuse_repeats(shards: Sequence[Shard], recipe: Recipe, pool: Executor, has_order: bool = True) -> None:
    """Files that are too small for the sample of all are compared again, among themselves."""
    shards = [shard for shard in shards if shard.rows]
    while shards:
        step = -(-sum(shard.rows for shard in shards) // _SAMPLE)
        if loss := _loss(shards, step, recipe, pool, has_order):
            what, other_way = ("vectors", " or --id-from-path") if recipe.schema.dim else ("values", "")
            if not has_order:
                raise no_order(loss)
            raise BadRequest(
                f"{loss} to later ones with the same IDs and other {what}, as when each shard counts from 0. "
                f"Choose other IDs with --id-column{other_way}. "
                "If later rows are meant to win, add --as-given"
            )
        small = [shard for shard in shards if shard.rows < _ENOUGH * step]
        shards = small if step > 1 and len(small) < len(shards) else []


def _loss(shards: Sequence[Shard], step: int, recipe: Recipe, pool: Executor, has_order: bool) -> str | None:
    """A row is lost if a later one has its ID and another vector. Most inputs are cleared by IDs alone.

    Without an order, other attributes count too, since nothing shows which row corrects which.
    """
    for with_vectors in False, True:
        taken = pool.map(Sample(recipe, step, with_vectors, not has_order, _START), shards)
        samples = [np.frombuffer(each, np.uint64).reshape(2, -1) for each in taken]
        hashes, vectors = np.hstack(samples)
        owners = np.repeat(np.arange(len(shards)), [each.shape[1] for each in samples])
        _, last, places = np.unique(hashes[::-1], return_index=True, return_inverse=True)
        marks = vectors if with_vectors else np.arange(len(hashes))
        is_lost, is_drawn = marks != marks[::-1][last[places]][::-1], hashes % np.uint64(step) == 0
        sizes, lost, any_lost = (
            np.bincount(owners[some], minlength=len(shards))
            for some in (is_drawn, is_drawn & is_lost, is_lost)
        )
        restarts = _restarts([each[0, :_START] for each in samples]) & (any_lost > 0)
        is_mistake = restarts | ((4 * lost >= sizes) & (lost >= min(step, 16)))
        if not len(losers := np.flatnonzero(is_mistake if has_order else any_lost)):
            return None
    share = lost[losers[0]] / max(sizes[losers[0]], 1)
    return f"{shards[losers[0]].name} would lose {f'{share:.0%}' if share >= 0.01 else 'some'} of its rows"


def _restarts(starts: Sequence[np.ndarray]) -> np.ndarray:
    """Marks the files that begin with the same IDs as a later one, as far as the shorter of them goes."""
    marks, whole, begun = np.zeros(len(starts), bool), set[bytes](), set[bytes]()
    for at in reversed(range(len(starts))):
        if firsts := [starts[at][: end + 1].tobytes() for end in range(len(starts[at]))]:
            marks[at] = firsts[-1] in begun or not whole.isdisjoint(firsts)
            whole.add(firsts[-1])
            begun.update(firsts)
    return marks


def _sample(tables: Iterable[pa.Table], step: int, with_values: bool, start: int) -> np.ndarray:
    """The hashes of every `step`-th ID, and under them those of their vectors, their values, or both."""
    parts = [np.zeros((2, 0), np.uint64)]
    for table in tables:
        hashes = hash_ids(table[ID])
        taken = np.flatnonzero((hashes % np.uint64(step) == 0) | (np.arange(len(hashes)) < start))
        start -= len(hashes)
        parts.append(np.stack([hashes[taken]] * 2))
        if VECTOR in table.column_names:
            parts[-1][1] = [xxhash.xxh3_64_intdigest(row) for row in to_matrix(table[VECTOR])[taken]]
        names = [name for name in table.column_names if name not in (ID, VECTOR)]
        if names and (with_values or VECTOR not in table.column_names):
            values = zip(*map(as_list, table.select(names).take(taken).columns), strict=True)
            marks = [xxhash.xxh3_64_intdigest(ascii(row).encode()) for row in values]
            parts[-1][1] ^= np.array(marks, np.uint64)
    return np.hstack(parts)
