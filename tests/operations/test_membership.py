"""Nodes come and go while jobs run."""

from tests.operations.load import answer, under_load


def files_of(cluster, name):
    return [path for path in (cluster.data_dir(name) / "files").rglob("*") if path.is_file()]


def test_every_first_node_is_drained_and_removed_under_load(start_cluster):
    cluster = start_cluster(nodes=3)
    with under_load(cluster.client()):
        assert "fewer than 3 machines" in cluster.run("nodes", "drain", "node-0", code=2).stderr
        assert "not yet drained" in cluster.run("nodes", "remove", "node-0", code=2).stderr
        assert "no node or machine 'm9'" in cluster.run("nodes", "drain", "m9", code=2).stderr
        cluster.up(nodes=6)
        cluster.run("nodes", "drain", "node-0", "m1", "node-2", "--timeout", 120)
        assert "draining: node-0, node-1, node-2" in cluster.run("status", code=None).stdout
        cluster.run("nodes", "remove", "node-0", "m1", "node-2")
        assert [node["name"] for node in cluster.json("nodes", "list")] == ["node-3", "node-4", "node-5"]
    cluster.wait_healthy()

    expected = answer(cluster.client().collection("fixed"))
    cluster.down()
    cluster.up()  # without the removed nodes, and without any cache of what they held
    assert len(cluster.slots("node")) == 3
    assert answer(cluster.client().collection("fixed")) == expected


def test_a_drain_outlasts_a_restart_and_can_be_undone(start_cluster):
    cluster = start_cluster(nodes=4)
    with under_load(cluster.client()):
        cluster.run("nodes", "drain", "node-3", "--timeout", 120)
        cluster.restart("node-3")
        cluster.up()
        assert "up, drained" in cluster.run("nodes", "list").stdout
        cluster.run("nodes", "undrain", "node-3")
        assert not any(node["draining"] for node in cluster.json("nodes", "list"))


def test_a_machine_with_a_new_disk_comes_back_under_load(start_cluster):
    cluster = start_cluster(nodes=6, machines=3)
    with under_load(cluster.client()):
        for machine in ("m0", "m1"):
            cluster.wipe(machine)
            cluster.up()
            cluster.wait_healthy()
    assert files_of(cluster, "node-0") and files_of(cluster, "node-4")
