"""Which IDs this process has committed lately. It is all in memory: what is forgotten counts as written."""

import asyncio
import bisect
from array import array
from collections.abc import Sequence

import numpy as np
from xxhash import xxh3_64_intdigest

_MOST_IDS = 4 << 20
_SEARCHED_INLINE = 1 << 15  # IDs


class RecentWrites:
    """IDs are given as from `id_set_of`."""

    def __init__(self) -> None:
        self._keys = array("Q")
        self._starts, self._revisions = array("q"), array("q")  # of each write, in order
        self._dropped = 0  # keys
        self._forgotten_through = 0

    def add(self, uid: str, hashes: bytes, revision: int) -> None:
        self._starts.append(self._dropped + len(self._keys))
        self._revisions.append(max([revision, *self._revisions[-1:]]))
        self._keys.frombytes(_keys_of(uid, hashes).tobytes())
        while len(self._keys) > _MOST_IDS:
            count = bisect.bisect_right(self._starts, self._dropped + _MOST_IDS // 4)
            self._forgotten_through = max(self._forgotten_through, self._revisions[count - 1])
            keys = self._place_of(count)
            del self._keys[:keys], self._starts[:count], self._revisions[:count]
            self._dropped += keys

    async def written_since(self, uid: str, asked: Sequence[tuple[bytes, int]]) -> list[bool]:
        """For each set of IDs, whether any of them may have been written after the revision beside it."""
        if not asked:
            return []
        forgotten = [seen < self._forgotten_through for _, seen in asked]
        places = [
            len(self._keys) if is_lost else self._place_of(bisect.bisect_right(self._revisions, seen))
            for (_, seen), is_lost in zip(asked, forgotten, strict=True)
        ]
        first, own = min(places), [_keys_of(uid, hashes) for hashes, _ in asked]
        since = np.frombuffer(self._keys[first:], np.uint64)
        search, size = (own, since, [at - first for at in places]), len(since) + sum(map(len, own))
        found = _search(*search) if size <= _SEARCHED_INLINE else await asyncio.to_thread(_search, *search)
        return [one or other for one, other in zip(forgotten, found, strict=True)]

    def _place_of(self, write: int) -> int:
        return self._starts[write] - self._dropped if write < len(self._starts) else len(self._keys)


def _keys_of(uid: str, hashes: bytes) -> np.ndarray:
    """They differ between collections."""
    return np.frombuffer(hashes, np.uint64) ^ np.uint64(xxh3_64_intdigest(uid.encode()))


def _search(asked: list[np.ndarray], log: np.ndarray, starts: list[int]) -> list[bool]:
    """Whether each shares a key with the log from its start on."""
    hits = np.flatnonzero(_is_in(log, np.concatenate(asked)))
    if not len(hits):
        return [False] * len(asked)
    return [
        bool(_is_in(log[hits[hits >= start]], own).any()) for own, start in zip(asked, starts, strict=True)
    ]


def _is_in(keys: np.ndarray, others: np.ndarray) -> np.ndarray:
    """A write's keys lie nearly in order, so this beats a hash table, and `np.isin` would sort them all."""
    others = np.sort(others)
    return others.take(others.searchsorted(keys), mode="clip") == keys
