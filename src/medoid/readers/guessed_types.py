"""A type lasts as long as its collection, so one must not come from a row that the import then refuses.

A line of units or of totals makes text of every column, and is a bad row too.
"""

import math
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import Executor
from itertools import accumulate, islice

import pyarrow as pa
import pyarrow.compute as pc

from medoid.readers.files import reading
from medoid.readers.questions import Question
from medoid.readers.recipe import Recipe
from medoid.readers.shard import Shard
from medoid.rows.schema import Schema

_NARROWER = {
    "string": r"(?i)^\s*([-+]?\.?[0-9][-+0-9.:etz ]*|true|false)$",
    "float64": r"^\s*[-+]?[0-9]+\s*$",
}
_ROWS_LOOKED_AT = 1000
_SHARDS_LOOKED_AT = 16
_ROWS_AT_ONCE = 1 << 16
_TYPED_ROWS_CHECKED = 1 << 20


class LooksNarrower(Question, frozen=True):
    """Those of these columns, most of whose first values would do with a narrower type."""

    kinds: dict[str, str]

    def __call__(self, shard: Shard) -> list[str]:
        found = []
        for name, values, _ in _columns(shard, self.kinds, _ROWS_LOOKED_AT, tables=1):
            narrower, others = _counted(values[:_ROWS_LOOKED_AT], self.kinds[name])
            found += [name] if narrower >= others - 1 else []
        return found


class FirstOdd(Question, frozen=True):
    """For each of these columns, the end of the first batch that needs its type, or that lacks an ID."""

    kinds: dict[str, str]
    id_column: str | None

    def __call__(self, shard: Shard) -> dict[str, int]:
        found: dict[str, int] = {}
        for name, values, end in _columns(shard, self.kinds, _ROWS_AT_ONCE):
            narrower, others = _counted(values, self.kinds[name])
            if others or (name == self.id_column and narrower < len(values)):
                found.setdefault(name, end)
            if len(found) == len(self.kinds):
                break
        return found


class Check(Question, frozen=True):
    """It raises what the import would."""

    recipe: Recipe
    rows: int
    """It may stop after so many."""

    def __call__(self, shard: Shard) -> None:
        for done in accumulate(len(batch.rows) for batch in self.recipe.batches(shard)):
            if done >= self.rows:
                break


def _columns(
    shard: Shard, wanted: Iterable[str], rows: int, tables: int | None = None
) -> Iterator[tuple[str, pa.ChunkedArray, int]]:
    """They are read without the vectors. Each batch comes with the row before which it ends."""
    for reader in shard.readers:
        if names := [name for name in wanted if name in reader.kinds]:
            end = 0
            with reading(reader.file.name):
                for table in islice(reader.tables(dict.fromkeys(names, "string"), rows, alone=True), tables):
                    end += len(table)
                    yield from ((name, table[name], end) for name in names)


def _counted(values: pa.ChunkedArray, kind: str) -> tuple[int, float]:
    """Those that would do with a narrower type, and those that would not."""
    try:
        texts = values.drop_null().cast(pa.large_string())
    except pa.ArrowException:  # bytes, as of a UUID
        return 0, math.inf
    matches = pc.match_substring_regex(texts.filter(pc.not_equal(texts, "")), _NARROWER[kind])
    narrower = pc.sum(matches).as_py() or 0
    return narrower, len(matches) - narrower


def refuse_types_of_bad_rows(
    shards: Sequence[Shard], recipe: Recipe, into: Schema | None, pool: Executor
) -> None:
    """If a few rows may have widened a type that is new to the collection, look for bad rows beforehand."""
    shards, schema = [shard for shard in shards if shard.rows], recipe.schema
    is_text = any(shard.vectors.is_text for shard in shards)
    new: dict[str, str] = {recipe.id_column: schema.id_type} if recipe.id_column and not into else {}
    new |= {name: kind for name, kind in schema.attributes.items() if not (into and name in into.attributes)}
    kinds = {name: kind for name, kind in new.items() if kind == "string" or (kind == "float64" and is_text)}
    if not kinds or recipe.skip_bad_rows:
        return
    found = pool.map(LooksNarrower(kinds), shards[:_SHARDS_LOOKED_AT])
    if doubted := {name: kinds[name] for names in found for name in names}:
        # Keys of digits are usual in large inputs that state their types, whose vectors are not read twice.
        is_whole = is_text or recipe.rows <= _TYPED_ROWS_CHECKED
        some, rows = (shards, recipe.rows) if is_whole else _first_odd(shards, doubted, recipe, pool)
        if some:
            list(pool.map(Check(recipe, rows), some))


def _first_odd(
    shards: Sequence[Shard], kinds: dict[str, str], recipe: Recipe, pool: Executor
) -> tuple[list[Shard], int]:
    """The shards to check, and how far. One sound row that needs a type settles it."""
    first: dict[str, tuple[Shard, int]] = {}
    for shard, ends in zip(shards, pool.map(FirstOdd(kinds, recipe.id_column), shards), strict=True):
        for name, end in ends.items():
            first.setdefault(name, (shard, end))
    some = list(dict.fromkeys(shard for shard, _ in first.values()))
    return some, max((end for _, end in first.values()), default=0)
