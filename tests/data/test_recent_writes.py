"""A coordinator never denies a write that it has made."""

import numpy as np

from medoid.coordinator.data.writes import recent_writes
from medoid.coordinator.data.writes.recent_writes import RecentWrites


def hashes(*ids):
    return np.array(ids, np.uint64).tobytes()


def ask(recent, *pairs):
    return recent.written_since("a", [(hashes(*ids), seen) for ids, seen in pairs])


async def test_only_later_writes_of_the_same_collection_count():
    recent = RecentWrites()
    recent.add("a", hashes(1, 2), 10)
    recent.add("b", hashes(3), 11)
    assert await ask(recent, ([2, 9], 9), ([2, 9], 10), ([3], 0)) == [True, False, False]


async def test_what_is_forgotten_counts_as_written(monkeypatch):
    monkeypatch.setattr(recent_writes, "_MOST_IDS", 40)
    recent = RecentWrites()
    for revision in range(1, 101):
        recent.add("a", hashes(revision, 1000 + revision), revision)
    asked = ([7777], 79), ([7777], 86), ([90], 89), ([90], 90)
    assert await ask(recent, *asked) == [True, False, True, False]
