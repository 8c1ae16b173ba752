"""IDs that do not tell rows apart, as when each shard counts from 0.

A later row replaces an earlier one, which suits corrections. A file that loses much is likelier a mistake,
and so is one that begins with the first IDs of another. A file's name or length cannot tell.
"""

from collections.abc import Iterable, Sequence
from concurrent.futures import Executor
from itertools import accumulate, compress
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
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
_WHOLE = 1 << 14  # rows of the smallest files, whose IDs are looked for in all the others
_ENOUGH = 64  # sampled rows, to judge a file by


class Sample(Question, frozen=True):
    recipe: Recipe
    step: int
    with_vectors: bool
    with_values: bool = False
    start: int = 0
    """So many of the first rows are taken whatever their hashes."""
    also: bytes = b""
    """And so are the rows with these hashes."""

    def __call__(self, shard: Shard) -> bytes:
        rows = (batch.rows for batch in self.recipe.batches(shard))
        tables = rows if self.with_vectors else self.recipe.ids_of(shard)
        return _sample(tables, self).tobytes()

    def of(self, shards: Sequence[Shard], pool: Executor) -> list[np.ndarray]:
        return [np.frombuffer(each, np.uint64).reshape(2, -1) for each in pool.map(self, shards)]


class Drawn(NamedTuple):
    """A sample of the IDs of the shards that have rows."""

    shards: list[Shard]
    step: int
    samples: list[np.ndarray]
    whole: set[Shard]


def draw(shards: Sequence[Shard], recipe: Recipe, pool: Executor) -> Drawn:
    shards = [shard for shard in shards if shard.rows]
    step = -(-sum(shard.rows for shard in shards) // _SAMPLE)
    by_size = sorted(shards, key=lambda shard: shard.rows) if step > 1 else []
    whole = list(compress(by_size, (rows <= _WHOLE for rows in accumulate(each.rows for each in by_size))))
    also = b"".join(each[0].tobytes() for each in Sample(recipe, 1, False).of(whole, pool)) if whole else b""
    return Drawn(shards, step, Sample(recipe, step, False, False, _START, also).of(shards, pool), set(whole))


def refuse_repeats(drawn: Drawn, recipe: Recipe, pool: Executor, has_order: bool = True) -> None:
    """Files that are too small for the sample of all are compared again, among themselves."""
    while drawn.shards:
        if loss := _loss(drawn, recipe, pool, has_order):
            what, other_way = ("vectors", " or --id-from-path") if recipe.schema.dim else ("values", "")
            if not has_order:
                raise no_order(loss)
            raise BadRequest(
                f"{loss} to later ones with the same IDs and other {what}, as when each shard counts from 0. "
                f"Choose other IDs with --id-column{other_way}. "
                "If later rows are meant to win, add --as-given"
            )
        small = [shard for shard in drawn.shards if shard.rows < _ENOUGH * drawn.step]
        if drawn.step == 1 or len(small) in (0, len(drawn.shards)):
            return
        drawn = draw(small, recipe, pool)


def _loss(drawn: Drawn, recipe: Recipe, pool: Executor, has_order: bool) -> str | None:
    """A row is lost if a later one has its ID and another vector. Most inputs are cleared by IDs alone.

    Without an order, other attributes count too, since nothing shows which row corrects which.
    """
    shards, step, samples, _ = drawn
    for with_vectors in False, True:
        if with_vectors:
            samples = Sample(recipe, step, True, not has_order, _START).of(shards, pool)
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


def _sample(tables: Iterable[pa.Table], asked: Sample) -> np.ndarray:
    """The hashes of every `step`-th ID, and under them those of their vectors, their values, or both."""
    parts, start, also = [np.zeros((2, 0), np.uint64)], asked.start, np.frombuffer(asked.also, np.uint64)
    for table in tables:
        hashes = hash_ids(table[ID])
        is_taken = hashes % np.uint64(asked.step) == 0
        is_taken[:start] = True
        if len(also):
            is_taken |= pc.is_in(pa.array(hashes), pa.array(also)).to_numpy(zero_copy_only=False)
        taken, start = np.flatnonzero(is_taken), max(start - len(hashes), 0)
        parts.append(np.stack([hashes[taken]] * 2))
        if VECTOR in table.column_names:
            parts[-1][1] = [xxhash.xxh3_64_intdigest(row) for row in to_matrix(table[VECTOR])[taken]]
        names = [name for name in table.column_names if name not in (ID, VECTOR)]
        if names and (asked.with_values or VECTOR not in table.column_names):
            values = zip(*map(as_list, table.select(names).take(taken).columns), strict=True)
            marks = [xxhash.xxh3_64_intdigest(ascii(row).encode()) for row in values]
            parts[-1][1] ^= np.array(marks, np.uint64)
    return np.hstack(parts)
