"""A type lasts as long as its collection, so one must not come from a row that the import then refuses.

A line of units or of totals makes text of every column, and is a bad row too.
"""

import math
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import Executor
from itertools import islice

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
        for name, values in _columns(shard, self.kinds, _ROWS_LOOKED_AT, tables=1):
            narrower, others = _counted(values[:_ROWS_LOOKED_AT], self.kinds[name])
            found += [name] if narrower >= others - 1 else []
        return found


class Check(Question, frozen=True):
    """It raises what the import would."""

    recipe: Recipe
    only_if_odd: dict[str, str] | None
    """Columns, of which one must lack an ID or have a value that needs its type."""

    def __call__(self, shard: Shard) -> None:
        if self.only_if_odd is None or self._is_odd(shard, self.only_if_odd):
            for _ in self.recipe.batches(shard):
                pass

    def _is_odd(self, shard: Shard, kinds: dict[str, str]) -> bool:
        for name, values in _columns(shard, kinds, _ROWS_AT_ONCE):
            narrower, others = _counted(values, kinds[name])
            if others or (name == self.recipe.id_column and narrower < len(values)):
                return True
        return False


def _columns(
    shard: Shard, wanted: Iterable[str], rows: int, tables: int | None = None
) -> Iterator[tuple[str, pa.ChunkedArray]]:
    """They are read without the vectors."""
    for reader in shard.readers:
        if names := [name for name in wanted if name in reader.kinds]:
            with reading(reader.file.name):
                for table in islice(reader.tables(dict.fromkeys(names, "string"), rows, alone=True), tables):
                    yield from ((name, table[name]) for name in names)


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
        list(pool.map(Check(recipe, None if is_whole else doubted), shards))
