"""Lost, old, damaged and full disks, and nodes that stop."""

import asyncio
import contextlib
import resource
import shutil

import pytest

from medoid.coordinator.steward import STEWARD
from medoid.errors import Unavailable
from tests.data.helpers import Tracked, copies, flip
from tests.support.cluster import eventually
from tests.support.stepping import Stepper

pytestmark = pytest.mark.simulated


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=6, machines=3)


@pytest.fixture
def points(cluster):
    points = Tracked(cluster, partitions=6)
    points.insert(range(20_000))
    points.snapshot("v1")
    points.insert(range(19_990, 20_010))
    yield points
    cluster.resume("node", "coordinator")
    cluster.up().wait_healthy()
    points.check()
    points.call("DELETE")


def select(points):
    return points.cluster.json("select", f"{points.name}@v1", "-k", 20, "--recompute")["ids"]


def segment_copies(points, partition=0):
    name = points.layout().tablets[partition].segments[0].file.name
    return [path for path in copies(points.cluster, "segment") if path.stem == name]


def wait_until_mended(points, sound):
    def mended():
        with contextlib.suppress(FileNotFoundError):  # a mended copy gets a new stamp
            return [path.read_bytes() for path in segment_copies(points)] == [sound] * 3

    eventually(mended, what="the scrub")


def test_a_wiped_machine_is_refilled_and_can_then_stand_alone(cluster, points):
    cluster.wipe("node-0", "node-3")
    cluster.up().wait_healthy()
    cluster.kill("node-1", "node-2", "node-4", "node-5")
    points.check("v1")


def test_an_old_disk_catches_up(cluster, points, tmp_path):
    cluster.kill("node-1")
    shutil.copytree(cluster.data_dir("node-1"), tmp_path / "old")
    cluster.up()
    points.insert(range(10_000, 30_000))
    points.delete(range(100))
    points.snapshot()
    cluster.wipe("node-1")
    shutil.copytree(tmp_path / "old", cluster.data_dir("node-1"))
    cluster.up()
    points.check()


def test_flipped_bytes_never_reach_a_job_and_are_mended(points):
    expected, (sound, *rotten) = select(points), segment_copies(points)
    for path in rotten:
        flip(path)
    assert select(points) == expected
    wait_until_mended(points, sound.read_bytes())


def test_the_scrub_finds_rot_that_nobody_reads(points):
    points.snapshot()
    rotten = segment_copies(points)[0]
    sound = rotten.read_bytes()
    flip(rotten)
    wait_until_mended(points, sound)


def test_a_partition_with_no_sound_copy_is_refused(cluster, points):
    paths = segment_copies(points)
    for path in paths:
        flip(path)
    with pytest.raises(Unavailable, match="damaged"):
        points.export("v1", patience=0)
    assert any("no copy" in problem for problem in cluster.whole_status()["problems"])
    flip(paths[0])
    cluster.restart(paths[0].parts[-3])


@pytest.mark.parametrize("fault", ["pause", "kill"])
@pytest.mark.parametrize("target", ["node-2", "m1"])
def test_writes_and_snapshots_go_on_without_a_node_or_machine(cluster, points, fault, target):
    getattr(cluster, fault)(target)
    for start in range(0, 30_000, 10_000):
        points.insert(range(start, start + 12_000))
        points.insert([start])
        points.snapshot()
    points.check()
    cluster.resume(target)


def test_a_paused_steward_is_replaced_and_does_no_harm_when_it_wakes(cluster, points):
    async def steward():
        async with cluster.etcd() as store:
            return (found := await STEWARD.get(store, "")) and found.record

    first = asyncio.run(steward())
    cluster.wipe("node-4")
    cluster.start("node-4")
    cluster.pause(first)
    points.insert(range(15_000))
    points.snapshot()
    eventually(lambda: asyncio.run(steward()) not in (None, first))


def test_a_seal_that_cannot_finish_does_not_fill_the_disks(cluster, points):
    steward = Stepper(cluster).take_over()  # a live one may see the loss first, and the write is then refused
    points.snapshot()
    paths = segment_copies(points, partition=5)
    for path in paths:
        path.rename(path.with_suffix(".away"))
    points.insert(range(20_000))

    def attempt():
        for _ in cluster.urls:
            with pytest.raises(Unavailable, match="partition 5"):
                points.call("POST", "/snapshots", {}, patience=0)
        return set(copies(cluster, "segment"))

    attempt()
    assert attempt() >= attempt()
    for path in paths:
        path.with_suffix(".away").rename(path)
    steward.hand_back()


def test_full_disks_refuse_writes_and_lose_nothing(cluster, points):
    def limit(size, *nodes):
        for node in nodes:
            resource.prlimit(cluster.pid(node), resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    nodes = [f"node-{number}" for number in range(6)]
    limit(10, *nodes[:3])
    points.insert(range(5_000, 25_000))
    points.snapshot()
    limit(10, *nodes[3:])
    with pytest.raises(Unavailable, match="disk refused"):
        points.send([77], points.vectors(1), patience=0)
    points.check("v1")
    limit(resource.RLIM_INFINITY, *nodes)


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_large_writes_are_passed_on_around_a_machine_that_has_stopped(cluster, fault):
    points = Tracked(cluster, dim=64)
    getattr(cluster, fault)("m2")
    for start in range(0, 60_000, 10_000):
        points.insert(range(start, start + 10_000))
    points.check()
    cluster.resume("m2")
    cluster.up().wait_healthy()
