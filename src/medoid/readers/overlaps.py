"""Which files share IDs. A later file's row wins, also if that file is known and so is not written again."""

from collections.abc import Iterator, Sequence
from concurrent.futures import Executor

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import xxhash
from msgspec.structs import replace

from medoid.readers.questions import Question
from medoid.readers.recipe import Recipe
from medoid.readers.repeats import Sample
from medoid.readers.shard import Shard
from medoid.rows.placement import hash_ids
from medoid.rows.schema import ID

_ASKED_AT_ONCE = 1 << 21  # rows
_HASHES_HELD = 1 << 23
_KEY = pa.binary(16)


class Hashes(Question, frozen=True):
    """Of a shard's IDs, sorted."""

    recipe: Recipe

    def __call__(self, shard: Shard) -> bytes:
        hashes = [hash_ids(table[ID]) for table in self.recipe.ids_of(shard)]
        return np.sort(np.concatenate(hashes)).tobytes()


class Keys(Question, frozen=True):
    """For each row, a digest of its ID that is long enough to stand for it."""

    recipe: Recipe
    only_sound: bool

    def __call__(self, shard: Shard) -> bytes:
        if self.only_sound:
            ids = (batch.rows[ID] for batch in replace(self.recipe, skip_bad_rows=True).batches(shard))
        else:
            ids = (table[ID] for table in self.recipe.every_id_of(shard))
        return b"".join(
            b"".join(xxhash.xxh3_128_digest(ascii(one).encode()) for one in some.to_pylist()) for some in ids
        )


class Overlaps:
    """Shards are given by their places."""

    def __init__(self, shards: Sequence[Shard], recipe: Recipe, pool: Executor) -> None:
        self._shards, self._recipe, self._pool = shards, recipe, pool

    def rivals(self, earlier: Sequence[int], later: Sequence[int]) -> list[int]:
        """Those of `later` that have an ID of one of `earlier` before them, as far as hashes tell."""
        found, question = set[int](), Hashes(self._recipe)
        for group in self._groups([each for each in earlier if later and each < later[-1]], _HASHES_HELD):
            hashes, owners = self._held(group)
            open_ones = [each for each in later if each > group[0] and each not in found and len(hashes)]
            for place, answer in self._answers(question, open_ones):
                at = np.minimum(hashes.searchsorted(own := np.frombuffer(answer, np.uint64)), len(hashes) - 1)
                if np.any((hashes[at] == own) & (owners[at] < place)):
                    found.add(place)
        return sorted(found)

    def outranked(self, earlier: Sequence[int], later: Sequence[int]) -> Iterator[tuple[int, np.ndarray]]:
        """Those of `earlier` that lose rows to sound ones of `later`, each with a mask of these rows."""
        rivals = self.rivals(earlier, later)
        for group in self._groups([each for each in earlier if rivals and each < rivals[-1]], _ASKED_AT_ONCE):
            keys = [_keys(answer) for _, answer in self._answers(Keys(self._recipe, False), group)]
            owners = np.repeat(group, list(map(len, keys)))
            is_lost = np.zeros(len(owners), bool)
            after = [each for each in rivals if each > group[0]]
            for place, answer in self._answers(Keys(self._recipe, True), after):
                is_lost |= pc.is_in(pa.chunked_array(keys), _keys(answer)).to_numpy() & (owners < place)
            for place in map(int, np.unique(owners[is_lost])):
                yield place, is_lost[slice(*owners.searchsorted([place, place + 1]))]

    def hashes_of(self, place: int) -> np.ndarray:
        """In the order of its rows."""
        return Sample(self._recipe, 1, False).of([self._shards[place]], self._pool)[0][0]

    def are_before(self, hashes: np.ndarray, place: int) -> np.ndarray:
        """For each, whether a shard before that one has it."""
        found = np.zeros(len(hashes), bool)
        for _, answer in self._answers(Hashes(self._recipe), range(place)):
            if len(others := np.frombuffer(answer, np.uint64)):
                found |= others[np.minimum(others.searchsorted(hashes), len(others) - 1)] == hashes
        return found

    def _held(self, group: Sequence[int]) -> tuple[np.ndarray, np.ndarray]:
        """Their hashes in order, and the shard of each. Of equal ones, the earliest shard's comes first."""
        answers = [np.frombuffer(each, np.uint64) for _, each in self._answers(Hashes(self._recipe), group)]
        owners = np.repeat(np.array(group, np.int32), list(map(len, answers)))
        hashes = np.concatenate(answers)
        answers.clear()
        owners = owners[np.argsort(hashes, kind="stable")]
        hashes.sort()
        return hashes, owners

    def _answers(self, question: Question, places: Sequence[int]) -> Iterator[tuple[int, bytes]]:
        for some in self._groups(places, _ASKED_AT_ONCE):
            yield from zip(some, self._pool.map(question, [self._shards[each] for each in some]), strict=True)

    def _groups(self, places: Sequence[int], most_rows: int) -> Iterator[list[int]]:
        group, rows = list[int](), 0
        for place in (each for each in places if self._shards[each].rows):
            if group and rows + self._shards[place].rows > most_rows:
                yield group
                group, rows = [], 0
            group.append(place)
            rows += self._shards[place].rows
        if group:
            yield group


def _keys(answer: bytes) -> pa.Array:
    return pa.Array.from_buffers(_KEY, len(answer) // _KEY.byte_width, [None, pa.py_buffer(answer)])
