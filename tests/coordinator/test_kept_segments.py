"""Which segments a fallback keeps beside its base, and which of them a replay lists."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from medoid.catalog.data import File
from medoid.catalog.fallbacks import STEPS, Base, Fallback, formers_of
from medoid.catalog.layout import Layout, Segment, Tablet
from medoid.coordinator.data.replicas.fallbacks import Fallbacks
from medoid.coordinator.losses.finding import Missing
from medoid.coordinator.losses.replaying import Replay
from medoid.rows.placement import Span

EPOCH, EMPTY = 9, Base(takers=("a", "b"), epoch=0, layout=None, weak_from=1)


def tablet(**first_epochs):
    segments = (Segment(File(name, 1, "", ("a",)), 1, first) for name, first in first_epochs.items())
    return Tablet(Span(), (0,), segments=tuple(segments))


def keeping(*tablets, base=EMPTY):
    fallback = Fallback(bases=(base,), through=EPOCH)
    for each in tablets:
        fallback = Fallbacks(None, Mock(**{"domains.machines": set}))._keeping(
            fallback, formers_of(each, EPOCH)
        )
    return fallback


@pytest.fixture
def listed_after(monkeypatch):
    """The names in a tablet once those called "lost" are made up for. None if the fallback is not used."""
    monkeypatch.setattr(STEPS, "scan", AsyncMock(return_value=[]))
    survey = SimpleNamespace(as_shown=lambda file: replace(file, holders=()) if file.name == "lost" else file)

    async def names(harmed, fallback):
        head = SimpleNamespace(record=SimpleNamespace(epoch=EPOCH))
        missing = Missing(Mock(uid="u"), head, Layout((harmed,)), True, segments={"lost"}, fallback=fallback)
        replay = await Replay.find(Mock(), survey, missing)
        return replay and [each.file.name for each in replay._tablets[0].tablet.segments]

    return names


async def test_a_segment_that_was_erased_whole_does_not_come_back(listed_after):
    fallback = keeping(tablet(old=1, kept=3), tablet(rewritten=1, kept=3, deletes=5), tablet(kept=3))
    assert await listed_after(tablet(lost=3), fallback) == ["kept"]


async def test_no_sound_segment_goes_for_a_base_that_is_gone(listed_after):
    fallback = keeping(tablet(old=1, lost=3), base=replace(EMPTY, epoch=4, layout=File("lost", 1, "", ())))
    assert await listed_after(tablet(lost=1, sound=3), fallback) == ["old", "sound"]
    assert await listed_after(tablet(lost=1, sound=3), replace(fallback, erased=5)) is None


async def test_a_segment_that_was_repaired_after_a_purge_stays(listed_after):
    fallback = replace(keeping(tablet(old=1, lost=3)), erased=5)
    assert await listed_after(tablet(lost=1, repaired=3), fallback) == ["old", "repaired"]
    assert await listed_after(tablet(lost=1, repaired=3), replace(fallback, unknown=4)) != ["old", "repaired"]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/rows-repaired-after-a-purge-are-given-up.md"
)
async def test_a_segment_that_was_repaired_after_a_purge_outlives_a_later_merge(listed_after):
    before = replace(keeping(tablet(old=1, lost=3)), erased=5)
    fallback = Fallbacks(None, Mock(**{"domains.machines": set}))._keeping(
        before, formers_of(tablet(lost=1, repaired=3), EPOCH)
    )
    assert await listed_after(tablet(lost=1), fallback) == ["old", "repaired"]


_GIVEN_UP = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/rows-repaired-after-a-purge-are-given-up.md"
)


@pytest.mark.parametrize("last_before", [2, pytest.param(3, marks=_GIVEN_UP)])
async def test_it_stays_though_it_has_epochs_from_before_the_outage(listed_after, last_before):
    fallback = keeping(tablet(old=1, lost=3), base=replace(EMPTY, epoch=last_before))
    assert await listed_after(tablet(lost=1, repaired=3), replace(fallback, erased=5)) == ["old", "repaired"]
