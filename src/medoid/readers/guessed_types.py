"""A type lasts as long as its collection, so one must not come from a row that the import then refuses.

A line of units or of totals makes text of every column, and is a bad row too.
"""

from collections.abc import Sequence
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
_TYPED_ROWS_CHECKED = 1 << 20


class LooksNarrower(Question, frozen=True):
    """Whether most of the first values of any of these columns would do with a narrower type."""

    kinds: dict[str, str]

    def __call__(self, shard: Shard) -> bool:
        for reader in shard.readers:
            names = [name for name in self.kinds if name in reader.kinds]
            with reading(reader.file.name):
                tables = reader.tables(dict.fromkeys(names, "string"), _ROWS_LOOKED_AT, alone=True)
                for table in islice(tables, bool(names)):
                    if any(self._is_narrower(name, table[name][:_ROWS_LOOKED_AT]) for name in names):
                        return True
        return False

    def _is_narrower(self, name: str, values: pa.ChunkedArray) -> bool:
        try:
            texts = values.drop_null().cast(pa.large_string())
        except pa.ArrowException:  # bytes, as of a UUID
            return False
        matches = pc.match_substring_regex(texts.filter(pc.not_equal(texts, "")), _NARROWER[self.kinds[name]])
        return 2 * (pc.sum(matches).as_py() or 0) >= len(matches) - 1


class Check(Question, frozen=True):
    """It raises what the import would."""

    recipe: Recipe
    batches: int | None

    def __call__(self, shard: Shard) -> None:
        for _ in islice(self.recipe.batches(shard), self.batches):
            pass


def refuse_types_of_bad_rows(
    shards: Sequence[Shard], recipe: Recipe, into: Schema | None, pool: Executor
) -> None:
    """If a few rows may have widened a type that is new to the collection, look for bad rows beforehand."""
    shards, schema = [shard for shard in shards if shard.rows], recipe.schema
    is_text = any(shard.vectors.is_text for shard in shards)
    new: dict[str, str] = {recipe.id_column: schema.id_type} if recipe.id_column and not into else {}
    new |= {name: kind for name, kind in schema.attributes.items() if not (into and name in into.attributes)}
    kinds = {name: kind for name, kind in new.items() if kind == "string" or (kind == "float64" and is_text)}
    first = shards[:_SHARDS_LOOKED_AT]
    if kinds and not recipe.skip_bad_rows and any(list(pool.map(LooksNarrower(kinds), first))):
        # Those who write types have more likely meant them, so a large input of that kind is not read twice.
        is_whole = is_text or recipe.rows <= _TYPED_ROWS_CHECKED
        list(pool.map(Check(recipe, None if is_whole else 1), shards if is_whole else first))
