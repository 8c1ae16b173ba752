"""A coordinator never denies a write that it may have made."""

from types import SimpleNamespace

import numpy as np
import pytest

from medoid.coordinator.data import recent_writes
from medoid.coordinator.data.recent_writes import Asked, Question, RecentWrites, Written


def write(*ids, uid="a"):
    return Written(uid, np.array(ids, np.uint64).tobytes())


@pytest.fixture
def recent():
    async def txn(*_):
        return SimpleNamespace(revision=50)

    return RecentWrites(SimpleNamespace(txn=txn))


def ask(recent, *pairs, process=None):
    writes = [Asked(write(*ids).hashes, seen) for ids, seen in pairs]
    return recent.answer(Question(process or recent.process, "a", writes))


async def test_only_later_writes_of_the_same_collection_count(recent):
    recent.add(write(1, 2), 10)
    recent.add(write(3, uid="b"), 11)
    assert await ask(recent, ([2, 9], 9), ([2, 9], 10), ([3], 0)) == [True, False, False]
    assert await ask(recent, ([3], 0), process="before a restart") == [True]


async def test_what_is_forgotten_counts_as_written(recent, monkeypatch):
    monkeypatch.setattr(recent_writes, "_MOST_IDS", 40)
    for revision in range(1, 101):
        recent.add(write(revision, 1000 + revision), revision)
    asked = ([7777], 79), ([7777], 86), ([90], 89), ([90], 90)
    assert await ask(recent, *asked) == [True, False, True, False]


async def test_a_commit_counts_while_it_has_no_answer(recent):
    with pytest.raises(TimeoutError), recent.committing([write(1, 2)]):
        assert await ask(recent, ([2], 5), ([3], 5)) == [True, False]
        raise TimeoutError
    assert await ask(recent, ([2], 49), ([2], 50)) == [True, False]
