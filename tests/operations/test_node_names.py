"""One name, one disk: nodes that are relabelled, renamed, twinned, or whose folders are copied."""

import asyncio
import shutil
import socket

import pytest
from msgspec.structs import replace

from medoid.catalog.clock import TIME
from medoid.cli.launcher.names import take_folders
from medoid.coordinator.members import NODES, REFUSED
from medoid.net.peers import Peers
from medoid.net.security import load_security
from medoid.node import config
from medoid.protocol.generations import GENERATIONS, Generation
from medoid.protocol.nodes import Join, NodeInfo
from tests.operations.load import answer, fill
from tests.support.cluster import eventually
from tests.support.foreground import Machines
from tests.support.site import THREE, Site


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    with Machines(tmp_path_factory.mktemp("machines"), count=5) as machines:
        machines.start("coordinator", 0)
        for i in range(3):
            machines.start("etcd", i)
            machines.start("node", i)
        site = Site(machines)
        site.run("status", "--wait", "--nodes", 3)
        site.expected = answer(fill(site.client, "rows", rows=500))
        yield site


@pytest.fixture
def site(shared):
    yield shared
    for i in (3, 4):
        if ("node", i) in shared.machines.processes:
            shared.machines.kill("node", i)
        shutil.rmtree(shared.machines.data_dir("node", i), ignore_errors=True)
        (shared.machines.folder / f"node-{i}.log").write_text("")

    async def forget_refusals():  # or the next test could take them for its own
        async with shared.machines.etcd() as store:
            await store.txn((), [REFUSED.delete_under("")])

    asyncio.run(forget_refusals())
    if others := shared.nodes().keys() - THREE.keys():
        shared.run("nodes", "remove", *others)
    shared.wait_for(THREE)
    assert answer(shared.client.collection("rows")) == shared.expected


def test_a_new_label_keeps_the_name_and_the_files(site):
    site.restart(0, "--machine", "rack0")
    site.wait_for(THREE | {"m0-0": "rack0"})
    assert not (site.machines.data_dir("node", 0) / "rack0-0").exists()
    site.restart(0)


def test_an_emptied_disk_gets_its_name_back_whatever_the_label_has_become(site):
    site.machines.start("node", 3)
    site.wait_for(THREE | {"m3-0": "m3"})
    site.restart(3, "--machine", "rack3")
    site.wait_for(THREE | {"m3-0": "rack3"})
    site.machines.kill("node", 3)
    shutil.rmtree(site.machines.data_dir("node", 3))
    site.machines.start("node", 3, "--machine", "rack3")
    site.wait_for(THREE | {"m3-0": "rack3"})


def test_a_new_name_does_not_strand_a_folder(site):
    assert site.restart(0, "--name", "other").wait(60) == 2
    assert "holds the files of m0-0" in site.machines.log("node", 0)
    site.restart(0)


def test_a_lower_count_does_not_strand_a_folder(tmp_path):
    for number in range(4):
        (tmp_path / f"m-{number}/files").mkdir(parents=True)
    (tmp_path / "m-2/files/segment").touch()
    assert [path.name for path in take_folders(tmp_path, 1, "m", "m", str).paths] == ["m-0", "m-1", "m-2"]


def test_a_node_does_not_answer_for_the_one_whose_address_it_has(site):
    site.machines.start("node", 3)
    site.wait_for(THREE | {"m3-0": "m3"})
    site.restart(3, "--machine", "m4", "--data-dir", site.machines.data_dir("node", 4))
    site.wait_for(THREE | {"m3-0": None, "m4-0": "m4"})


def test_hosts_with_one_label_get_names_of_their_own_and_keep_them(site):
    own = f"m0-127.0.0.1-{site.machines.ports['node', 3]}-0"
    site.machines.start("node", 3, "--machine", "m0")
    site.wait_for(THREE | {own: "m0"})
    for wiped in (False, True):
        site.machines.kill("node", 3)
        site.wait_for(THREE | {own: None})
        if wiped:
            shutil.rmtree(site.machines.data_dir("node", 3))
        site.machines.start("node", 3, "--machine", "m0")
        site.wait_for(THREE | {own: "m0"})


def test_a_twin_waits_until_its_name_is_free(site):
    site.machines.start("node", 3, "--name", "twin")
    site.wait_for(THREE | {"twin-0": "m3"})
    site.machines.kill("node", 3)  # as when it reboots
    site.machines.start("node", 4, "--name", "twin")
    assert "medoid nodes remove twin-0" in site.problem("twin-0 at")
    assert site.nodes() == THREE | {"twin-0": None}
    site.run("nodes", "remove", "twin-0")
    site.wait_for(THREE | {"twin-0": "m4"})


def test_a_copy_of_a_folder_is_not_let_in_beside_the_original(site):
    site.copy_folder()
    site.machines.start("node", 4)
    assert "m3-0 at" in site.problem("Stop one of them")
    site.machines.kill("node", 3)  # so the folder has merely moved
    site.wait_for(THREE | {"m3-0": "m4"})


def test_a_waiting_copy_does_not_take_the_name_of_a_paused_original(site):
    site.copy_folder()
    site.machines.start("node", 4)
    site.problem("Stop one of them")
    with site.paused(3):
        eventually(lambda: "It is silent" in site.machines.log("node", 4) or site.nodes()["m3-0"] == "m4")
    assert site.nodes()["m3-0"] != "m4"
    site.wait_for(THREE | {"m3-0": "m3"})


def test_a_copy_gets_a_silent_nodes_name_only_when_that_is_removed_and_until_it_stops(site):
    site.copy_folder()
    with site.paused(3):
        site.machines.start("node", 4)
        assert "medoid nodes remove m3-0" in site.problem("It is silent")
        assert site.nodes()["m3-0"] is None
        site.run("nodes", "remove", "m3-0")
        site.wait_for(THREE | {"m3-0": "m4"})
    original, copy = (site.machines.address("node", i) for i in (3, 4))
    site.problem(f"{original} is not let in, since the node at http://{copy} has that name")
    site.machines.kill("node", 4)
    site.wait_for(THREE | {"m3-0": "m3"})


def test_two_processes_never_serve_one_folder(site):
    second = site.machines.start("node", 3, "--name", "m0", "--data-dir", site.machines.data_dir("node", 0))
    assert second.wait(60) == 2
    assert "another `medoid node` serves" in site.machines.log("node", 3)


def test_a_node_waits_for_a_folder_that_was_moved_away(site):
    folder = site.machines.data_dir("node", 0)
    moved = folder.rename(folder.with_name("moved"))
    eventually(lambda: "put it back" in site.machines.log("node", 0), what="the node to stop")
    assert not folder.exists()
    moved.rename(folder)


def test_a_disk_may_move_once_another_node_has_its_address(site):
    site.copy_folder()
    site.restart(3, "--machine", "other", "--data-dir", site.machines.data_dir("node", 3) / "other")
    site.wait_for(THREE | {"m3-0": None, "other-0": "other"})
    site.machines.start("node", 4)
    site.wait_for(THREE | {"m3-0": "m4", "other-0": "other"})


def test_an_unmounted_path_is_not_taken_for_a_new_disk(site):
    site.machines.start("node", 3)
    site.wait_for(THREE | {"m3-0": "m3"})
    site.machines.kill("node", 3)
    path = site.machines.data_dir("node", 3).resolve()

    async def as_if_it_was_mounted():
        async with site.machines.etcd() as store:
            node = (await NODES.get(store, "m3-0")).record
            assert path.is_relative_to(node.mount) and node.mount
            await store.txn((), [NODES.put(node.name, replace(node, mount=str(path)))])

    asyncio.run(as_if_it_was_mounted())
    disk = path.rename(path.with_name("unmounted"))
    site.machines.start("node", 3)
    site.problem(f"its disk is not mounted at {path}")
    with pytest.raises(ConnectionRefusedError):  # so it is sent no file
        socket.create_connection((site.machines.host, site.machines.ports["node", 3]))
    site.machines.kill("node", 3)
    shutil.rmtree(path)
    disk.rename(path)
    site.machines.start("node", 3)
    site.wait_for(THREE | {"m3-0": "m3"})


def test_one_disk_that_takes_the_catalog_for_replaced_does_not_stop_it(site):
    site.machines.start("node", 3)
    site.wait_for(THREE | {"m3-0": "m3"})

    async def tell():
        async with site.machines.etcd() as store:
            url, name = (
                (await NODES.get(store, "m3-0")).record.url,
                (await TIME.get(store, "")).record.catalog,
            )
        async with Peers(load_security(site.machines.credentials, tls=False)) as peers:
            await peers.call(url, GENERATIONS, {name: Generation(1, "a drill")})

    asyncio.run(tell())
    eventually(lambda: "m3-0 alone takes" in site.machines.log("coordinator", 0), timeout=180)
    site.client.create_collection("more", dim=2).insert([1], [[1, 2]])
    site.client.drop_collection("more")


def test_a_killed_coordinator_is_down_though_another_has_its_address(site):
    def coordinators():
        return {each.name: each.up for each in site.client.status().processes if each.role == "coordinator"}

    site.machines.start("coordinator", 1, "--name", "before")
    eventually(lambda: coordinators().get("before"))
    site.machines.kill("coordinator", 1)
    site.machines.start("coordinator", 1, "--name", "after")
    eventually(lambda: coordinators().get("after"))
    assert coordinators()["before"] is False
    site.run("nodes", "remove", "before")
    assert "before" not in coordinators()
    site.machines.kill("coordinator", 1)
    site.run("nodes", "remove", "after")


def test_machines_with_one_hostname_are_different_boxes(tmp_path, monkeypatch):
    """Or their free disk and their cores would count once."""
    monkeypatch.setattr(config, "_BOOT_ID", boot_id := tmp_path / "boot_id")

    def box(boot, name):
        boot_id.write_text(boot)
        place = {"name": name, "machine": "m", "origin": "", "data_dir": tmp_path / name, "box_dir": tmp_path}
        return config.NodeConfig(**place, coordinators=(), security=None, cores=1, memory=1).box

    assert box("one", "a-0") == box("one", "a-1") != box("other", "b-0")


@pytest.mark.parametrize(
    ("was", "mount", "folder"),
    [
        ("/data", "/data", "/data/n-0"),
        ("/", "/data", "/data/n-0"),
        ("/data", "/", "/other/n-0"),
        ("", "/", "/n-0"),
    ],
)
def test_a_new_disk_may_be_mounted_anywhere(was, mount, folder):
    fields = {"name": "n-0", "machine": "m", "box": "b", "cores": 1, "url": "", "algorithm": 4}
    join = Join(**fields, disk="new", mount=mount, folder=folder, as_of=0)
    assert not join.lies_under_mount_of(NodeInfo(**fields, disk="old", mount=was))


def test_disks_that_start_elsewhere_after_their_emptied_hosts_lose_nothing(tmp_path):
    with Machines(tmp_path, count=6) as machines:
        machines.start("coordinator", 0)
        for i in range(3):
            machines.start("etcd", i)
            machines.start("node", i)
        site = Site(machines)
        site.run("status", "--wait", "--nodes", 3)
        expected = answer(fill(site.client, "rows", rows=500))
        for i in range(3):
            machines.kill("node", i)
        for i in range(3):
            machines.data_dir("node", i).rename(machines.data_dir("node", i + 3))
            machines.start("node", i)
        site.wait_for(THREE)
        site.problem("no copy within reach")
        machines.start("node", 3)
        assert "rename this one's folder" in site.problem("m0-0 at")
        machines.kill("node", 3)
        for i in range(3, 6):
            (machines.data_dir("node", i) / f"m{i - 3}-0").rename(machines.data_dir("node", i) / f"m{i}-0")
            machines.start("node", i)
        site.run("status", "--wait", "--nodes", 6)
        assert answer(site.client.collection("rows")) == expected
