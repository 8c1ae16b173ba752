"""Several files are lost at once, among enough tablets for a tail, and the rest is compared with a model."""

import asyncio

import numpy as np
import pyarrow as pa
import pytest

from medoid.catalog import layout as layouts
from medoid.catalog.data import BLOBS, File
from medoid.catalog.layout import Layout, Segment, Tablet
from medoid.catalog.losses import lists_under, spare_name
from medoid.coordinator.data.replicas import spare_layouts
from medoid.coordinator.data.replicas.files import Replicas
from medoid.errors import Conflict, Unavailable
from medoid.protocol.fetching import fetch
from medoid.rows.ipc import decode_table
from medoid.rows.placement import Span, hash_ids
from medoid.storage.segment import KEYS_SECTION
from tests.data.helpers import Tracked, coordinator, copies
from tests.support.losses import (
    accept,
    blobs,
    check,
    forget,
    forget_fingerprints,
    layout_file,
    lose,
    lose_layout,
    seal,
    start_purge,
)

pytestmark = pytest.mark.simulated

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


def lose_and_check(points, *lost, with_layout=False):
    """Just the rows whose last versions were in the files go, and no earlier version comes back."""
    last = last_written_in(points, [each.file for each, _ in points.layout().stored()])
    gone = [one for one in points.rows if last[one] in lost]
    if with_layout:
        lose_layout(points, *lost, keep_spare=True)
    else:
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


def test_no_outdated_row_returns_if_a_layout_with_no_spare_is_lost_with_its_tail(points):
    points.insert(range(200))
    points.snapshot("second")
    lose_layout(points, points.layout().tail()[0].file)
    accept(points)
    left = set(points.export(points.call("POST", "/snapshots", {})["name"])["$id"].to_pylist())
    assert left.isdisjoint(range(200))
    forget(points, points.rows.keys() - left, "second")
    check(points)


def test_a_layout_that_is_lost_with_a_tail_that_replaced_rows(points):
    points.insert(range(200))
    points.snapshot("second")
    lose_and_check(points, points.layout().tail()[0].file, with_layout=True)
    assert len(points.rows) == ROWS - 200


@pytest.fixture
def little_room(monkeypatch):
    monkeypatch.setattr(layouts, "_OUTDATED_BYTES", (400, 0))
    monkeypatch.setattr(spare_layouts, "_MOST_IN_CATALOG", 0)


@pytest.fixture
def rewritten(points, steward, little_room):
    """The second segment of each tablet has its list in a file."""
    points.insert(range(LARGE))
    points.delete(range(LARGE, LARGE + 500))
    seal(points, steward)
    assert all(each.segments[1].outdated is None for each in points.layout().tablets)
    return points


def lists(points):
    return blobs(points, lists_under(points.info["uid"]))


@pytest.mark.parametrize("with_layout", [False, True])
def test_a_lost_segment_whose_fingerprints_found_no_room_takes_no_other_rows(rewritten, with_layout):
    first, second, *_ = rewritten.layout().tablets
    lose_and_check(rewritten, first.segments[1].file, second.segments[0].file, with_layout=with_layout)


@pytest.mark.parametrize("seed", range(2))
def test_lists_in_files_follow_folds_and_merges(points, steward, little_room, seed):
    random = np.random.default_rng(seed)
    for _ in range(6):
        ids = random.choice(ROWS + 10_000, random.choice([300, 6000, LARGE]), replace=False).tolist()
        (points.delete if random.random() < 0.3 else points.insert)(ids)
        seal(points, steward)
        steward.do(*["compact"] * (random.random() < 0.3))
    stored = [each.file for each, _ in points.layout().stored()]
    lose_and_check(points, *stored[seed::2], with_layout=bool(seed))


@pytest.mark.parametrize("with_layout", [False, True])
def test_the_steward_notes_what_release_5_did_not(points, steward, monkeypatch, with_layout):
    points.insert(range(LARGE))
    points.delete(range(LARGE, LARGE + 500))
    points.snapshot("second")
    points.insert(range(ROWS, ROWS + LARGE))
    points.snapshot("third")
    forget_fingerprints(points)
    assert not lists(points)
    steward.do("take_precautions")
    lose_and_check(points, points.layout().tablets[0].segments[1].file, with_layout=with_layout)


def test_a_lost_list_or_spare_is_made_again(rewritten, steward):
    lose(rewritten, *lists(rewritten), *blobs(rewritten, spare_name(rewritten.info["uid"])))
    steward.do("mend", "take_precautions")
    lose_and_check(rewritten, rewritten.layout().tablets[0].segments[1].file, with_layout=True)


def test_a_seal_goes_on_without_a_spare_that_cannot_be_written(rewritten, steward, monkeypatch):
    async def only_layouts(replicas, kind, *arguments, write=Replicas.write, **named):
        if kind == "prints":
            raise Unavailable("its disk is full")
        return await write(replicas, kind, *arguments, **named)

    rewritten.insert([-1])
    with monkeypatch.context() as patch:
        patch.setattr(Replicas, "write", only_layouts)
        seal(rewritten, steward)
    assert not blobs(rewritten, name := spare_name(rewritten.info["uid"]))
    steward.do("take_precautions")
    assert [each.digest for each in blobs(rewritten, name)] == [layout_file(rewritten).digest]


def test_a_loss_is_not_accepted_while_a_list_is_on_a_silent_node(cluster, rewritten):
    lost = rewritten.layout().tablets[0].segments[1].file
    (own,) = blobs(rewritten, lists_under(rewritten.info["uid"], lost.name))
    last = next(name for name in own.holders if name not in lost.holders)
    cluster.kill("node")
    for path in copies(cluster):
        if path.stem == lost.name or (path.stem == own.name and last not in path.parts):
            path.unlink()
    cluster.up()
    cluster.kill(last)
    try:
        with pytest.raises(Conflict, match=f"silent {last}"):
            accept(rewritten)
    finally:
        cluster.up()
    assert accept(rewritten).rows < LARGE / 5


def test_a_purge_takes_its_fingerprints_out_of_the_lists(rewritten, steward):
    async def noted():
        async with coordinator(rewritten.cluster) as data:
            found = await BLOBS.scan(data.context.etcd, lists_under(rewritten.info["uid"]))
            return {
                n for e in found for n in np.frombuffer(await data.replicas.read(e.record), "<u4").tolist()
            }

    ids, before = [1, 2, LARGE + 1], asyncio.run(noted())
    purged = set((hash_ids(pa.array(ids), rewritten.info["placement_key"]) >> 32).tolist())
    assert purged < before
    start_purge(rewritten, ids)
    steward.until("done")
    assert asyncio.run(noted()) == before - purged


def test_lists_and_spares_go_with_their_collection(cluster, steward, little_room):
    points = Tracked(cluster, partitions=2)
    for count in ROWS, 1000:
        points.insert(range(count))
        seal(points, steward)
    files = lists(points) + blobs(points, spare_name(points.info["uid"]))
    assert len(files) == 3

    def on_disk():
        return {each.name for each in files} & {path.stem for path in copies(cluster)}

    steward.run_until(lambda: steward.seconds > 60, within=120)
    assert len(on_disk()) == 3
    points.call("DELETE")
    steward.run_until(lambda: not on_disk(), within=240)


def test_a_layout_forgets_the_longest_lists_that_it_has_no_room_for(monkeypatch):
    monkeypatch.setattr(layouts, "_OUTDATED_BYTES", (16, 4))
    sizes = [0, 8, 16, 12]
    segments = (Segment(File(str(n), 1, "", ()), 1, n, outdated=bytes(size)) for n, size in enumerate(sizes))
    layout = Layout((Tablet(Span(0, 1, 1), (1,), (1,), segments=tuple(segments)),)).within_room()
    assert [each.outdated for each, _ in layout.stored()] == [b"", bytes(8), None, bytes(12)]
    assert layouts.decode_layout(layouts.encode_layout(layout)) == layout
