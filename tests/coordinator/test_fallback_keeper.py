"""A fallback is given up early only if repair cannot end it."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from medoid.catalog.data import File
from medoid.catalog.fallbacks import Base, Fallback
from medoid.catalog.layout import Layout, Segment, Tablet
from medoid.catalog.purges import PURGES
from medoid.catalog.tables import Stored
from medoid.coordinator.losses.fallbacks import FallbackKeeper, Kept
from medoid.coordinator.safety import Domains
from medoid.coordinator.upkeep.copying import Copying
from medoid.coordinator.upkeep.survey import Holdings, Listed, Listing, Survey
from medoid.protocol.files import Space
from medoid.protocol.nodes import NodeInfo
from medoid.rows.placement import Span

NODES = {name: NodeInfo(name=name, machine=name, box="", cores=1, url=name, algorithm=5) for name in "abc"}
BASE = Base(takers=("a", "b"), epoch=1, layout=None)


class Scene:
    """Node c is back, with 1,000 bytes of each collection's old files."""

    def __init__(self, monkeypatch, purged=""):
        purge = SimpleNamespace(uid=purged, info=SimpleNamespace(state="collecting"))
        monkeypatch.setattr(PURGES, "scan", AsyncMock(return_value=[Stored("", purge, 1, 1)]))
        self.survey, self.copying = Survey(*[None] * 5), Copying(None, 1)
        self.survey.nodes, self.survey.domains = NODES, Domains(NODES)
        self.keeper, self.revision = FallbackKeeper(None, None, self.survey, self.copying), 0

    async def given_up(self, sizes, repaired=(), free=10**6):
        """In one more round, after a seal that missed c. `sizes` has each collection's files."""
        self.revision += 1
        listing, known = Listing(0, "", set()), {}
        for uid, own in sizes.items():
            files = [File(n, size, "", tuple("abc" if n in repaired else "ab")) for n, size in own.items()]
            listing.collections[uid] = collection = SimpleNamespace(uid=uid, name=uid)
            listing.heads[uid] = Stored(uid, SimpleNamespace(layout=files[0]), self.revision + 1, 0)
            tablet = Tablet(Span(), (0,), segments=tuple(Segment(file, 1, 1) for file in files))
            listing.layouts.append((collection, Layout((tablet,))))
            listing.files += (Listed(file, collection) for file in files)
            known[uid] = Stored(uid, Fallback(bases=(BASE,), through=2, weakened=self.revision), 0, 0)
        names = {each.file.name for each in listing.files}
        self.survey._shown = {"a": names, "b": names, "c": {*repaired, *(f"old {uid}" for uid in sizes)}}
        self.survey.holdings = {
            node: Holdings(names=own, space=Space(0, free if node == "c" else 10**6))
            for node, own in self.survey._shown.items()
        }
        kept = [Kept(uid, BASE, {f"old {uid}": 1000}, False) for uid in sizes]
        return await self.keeper._served(known, kept, listing)


async def test_a_purge_waits_for_as_long_as_repair_gets_on(monkeypatch):
    scene, sizes = Scene(monkeypatch, purged="x"), {"x": dict.fromkeys("0123456789", 10)}
    for count in range(9):
        assert not await scene.given_up(sizes, repaired="0123456789"[:count])
    assert [await scene.given_up(sizes, repaired="01234567") for _ in range(3)] == [set(), set(), {"x"}]


async def test_it_waits_for_one_slow_copy_but_not_for_the_next_after_a_failure(monkeypatch):
    scene, sizes = Scene(monkeypatch, purged="x"), {"x": {"large": 10}}
    scene.copying.late["c"] = {"large"}
    for _ in range(9):
        assert not await scene.given_up(sizes)
    scene.copying._ended("c", "large", 1, SimpleNamespace(cancelled=lambda: True))
    scene.copying.late["c"] = {"large"}
    assert [await scene.given_up(sizes) for _ in range(3)] == [set(), set(), {"x"}]


@pytest.mark.parametrize("purged, given_up", [("x", set()), ("y", {"y"})])
async def test_a_file_that_fits_nowhere_counts_only_for_its_own_collection(monkeypatch, purged, given_up):
    sizes = {"x": {"small": 10}, "y": {"huge": 10**5}}
    assert await Scene(monkeypatch, purged).given_up(sizes, free=100) == given_up


async def test_a_full_disk_first_takes_the_copies_that_fit(monkeypatch):
    scene, sizes = Scene(monkeypatch), {"x": {"small": 10}, "y": {"large": 900}}
    assert not await scene.given_up(sizes, free=100)
    assert await scene.given_up(sizes, free=5) == {"x", "y"}
