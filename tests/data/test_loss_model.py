"""Several files are lost at once, among enough tablets for a tail, and the rest is compared with a model."""

import asyncio

import numpy as np
import pytest

from medoid.catalog import layout as layouts
from medoid.catalog.data import File
from medoid.catalog.layout import Layout, Segment, Tablet
from medoid.protocol.fetching import fetch
from medoid.rows.ipc import decode_table
from medoid.rows.placement import Span
from medoid.storage.segment import KEYS_SECTION
from tests.data.helpers import Tracked, coordinator
from tests.support.losses import accept, check, forget, forget_fingerprints, lose, lose_layout

ROWS = 60_000
LARGE = 14_000  # rows, too many for the tail


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=10, coordinators=1)


@pytest.fixture
def points(cluster, steward):
    points = Tracked(cluster, partitions=10)
    points.insert(range(ROWS))
    points.snapshot("first")
    yield points
    points.call("DELETE")
    steward.do("expire")


def last_written_in(points, files):
    """The file with the last version of each ID."""

    async def read():
        async with coordinator(points.cluster) as data:
            for file in files:
                (keys,) = await fetch(data.context.peers, data.replicas.ref(file), (KEYS_SECTION,))
                keys = decode_table(keys).select(["$epoch", "$id"]).to_pydict()
                versions.extend((*each, file) for each in zip(*keys.values(), strict=True))

    versions = []
    asyncio.run(read())
    return {one: file for _, one, file in sorted(versions, key=lambda each: each[0])}


def lose_and_check(points, *lost):
    """Just the rows whose last versions were in the files go, and no earlier version comes back."""
    last = last_written_in(points, [each.file for each, _ in points.layout().stored()])
    gone = [one for one in points.rows if last[one] in lost]
    lose(points, *lost)
    went = accept(points)
    assert went.rows == len(gone)
    forget(points, gone, *went.snapshots, *(name for name in points.snapshots if name.startswith("auto")))
    check(points)


@pytest.mark.parametrize("seed", range(4))
def test_just_the_rows_go_whose_last_versions_are_lost(points, steward, seed):
    random = np.random.default_rng(seed)
    for loss in range(2):
        for step in range(6):
            ids = random.choice(ROWS + 10_000, random.choice([3, 300, 6000, LARGE]), replace=False).tolist()
            (points.delete if random.random() < 0.3 else points.insert)(ids)
            points.snapshot(f"v{loss}-{step}")
            if random.random() < 0.3:
                steward.do("compact")
        stored = [each for each, _ in points.layout().stored()]
        lose_and_check(points, *(s.file for s in stored if random.random() < (0.6 if s.is_tail else 0.3)))


def add_a_large_and_a_small_write(points):
    points.insert(range(ROWS, ROWS + LARGE))
    points.snapshot("large")
    points.insert(range(-200, 0))
    points.snapshot("small")


@pytest.mark.parametrize("which", [0, 1])
def test_a_segment_of_release_5_that_is_lost_with_the_tail_takes_no_other_rows(points, which):
    add_a_large_and_a_small_write(points)
    forget_fingerprints(points)
    segments = points.layout().tablets[0].segments
    assert [each.is_tail for each in segments] == [False, False, True]
    lose_and_check(points, segments[which].file, segments[2].file)


def test_rows_between_two_lost_segments_of_the_tail_stay(points):
    for name, ids in ("a", range(12_500)), ("b", range(7600)), ("c", range(-200, 0)):  # too unequal to fold
        points.insert(ids)
        points.snapshot(name)
    oldest, _, newest = points.layout().tail()
    lose_and_check(points, oldest.file, newest.file)


def test_a_layout_that_is_lost_with_a_tail_of_new_rows_takes_only_those(points):
    add_a_large_and_a_small_write(points)
    points.call("DELETE", "/snapshots/large")
    lose_layout(points, points.layout().tail()[0].file)
    went = accept(points)
    assert (went.rows, went.snapshots) == (200, ["small"])
    forget(points, range(-200, 0), "large", "small")
    check(points)


@pytest.mark.parametrize(
    "wanted",
    [
        "no outdated row",
        pytest.param("every sound row", marks=pytest.mark.xfail(strict=True, reason="its IDs are lost too")),
    ],
)
def test_a_layout_that_is_lost_with_a_tail_that_replaced_rows(points, wanted):
    points.insert(range(200))
    points.snapshot("second")
    lose_layout(points, points.layout().tail()[0].file)
    accept(points)
    left = set(points.export(points.call("POST", "/snapshots", {})["name"])["$id"].to_pylist())
    assert left.isdisjoint(range(200))
    forget(points, points.rows.keys() - left, "second")
    check(points)
    if wanted == "every sound row":
        assert len(left) == ROWS - 200


@pytest.mark.xfail(strict=True, reason="the older rows of its tablet go too")
def test_a_lost_segment_whose_fingerprints_found_no_room_takes_no_other_rows(points, steward, monkeypatch):
    async def seal():
        async with steward.steward() as (data, _):
            await data.sealer.seal((await data.collections.get(points.name)).record)

    monkeypatch.setattr(layouts, "_OUTDATED_BYTES", (400, 0))
    points.insert(range(LARGE))
    asyncio.run(seal())
    lose_and_check(points, points.layout().tablets[0].segments[1].file)


def test_a_layout_forgets_the_longest_lists_that_it_has_no_room_for(monkeypatch):
    monkeypatch.setattr(layouts, "_OUTDATED_BYTES", (16, 4))
    sizes = [0, 8, 16, 12]
    segments = (Segment(File(str(n), 1, "", ()), 1, n, outdated=bytes(size)) for n, size in enumerate(sizes))
    layout = Layout((Tablet(Span(0, 1, 1), (1,), (1,), segments=tuple(segments)),)).within_room()
    assert [each.outdated for each, _ in layout.stored()] == [b"", bytes(8), None, bytes(12)]
    assert layouts.decode_layout(layouts.encode_layout(layout)) == layout
