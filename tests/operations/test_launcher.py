"""`up`, `down` and `status` on one box."""

import socket
import stat
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import msgspec
import psutil
import pytest

from medoid.api.operations import Process, Status
from medoid.cli.launcher import lifecycle, pids
from medoid.cli.launcher.planning import Wishes, plan, record
from medoid.cli.status import describe
from medoid.client.layout import Home, Layout, Slot
from tests.support.cluster import Cluster


def by_name(cluster):
    return {process["name"]: process for process in cluster.status()["processes"]}


def is_alive(pid):
    return psutil.pid_exists(pid) and psutil.Process(pid).status() != psutil.STATUS_ZOMBIE


def test_each_process_has_its_own_pid_port_and_folder_on_loopback(cluster):
    cluster.wait_healthy()
    processes = cluster.json("status")["processes"]
    assert [each["role"] for each in processes] == ["etcd"] * 3 + ["coordinator"] * 3 + ["node"] * 4 + [
        "etcd"
    ]
    assert [each["name"] for each in processes if each["spare"]] == ["etcd-3"]
    for field in ("pid", "url", "data_dir"):
        assert len({each[field] for each in processes}) == 11
    for role, count in (("etcd", 4), ("coordinator", 3)):
        assert len({each["machine"] for each in processes if each["role"] == role}) == count
    for each in processes:
        listening = [c.laddr for c in psutil.Process(each["pid"]).net_connections() if c.status == "LISTEN"]
        assert {address.ip for address in listening} == {"127.0.0.1"}
        keeper_only = 2 * each["spare"]
        assert int(each["url"].rpartition(":")[2]) + keeper_only in {address.port for address in listening}


def test_no_other_user_can_read_anything(cluster):
    for path in [cluster.dir, *cluster.dir.rglob("*")]:
        if path.parent == cluster.dir or "credentials" in path.parts:
            assert not path.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO), path
    assert all(
        cluster.token not in " ".join(psutil.Process(p["pid"]).cmdline()) for p in by_name(cluster).values()
    )


def test_git_leaves_the_secrets_out(tmp_path):
    subprocess.run(["git", "init", "-q", tmp_path], check=True)
    with Cluster(tmp_path / ".medoid") as cluster:
        cluster.up(nodes=3)
        cluster.run("certs", tmp_path / "certs", "host1")
        seen = subprocess.run(["git", "status", "--porcelain"], cwd=tmp_path, check=True, capture_output=True)
    assert seen.stdout == b""


def test_up_restarts_only_what_is_dead_and_adds_what_is_asked(start_cluster):
    cluster = start_cluster(nodes=6, machines=3)
    before = by_name(cluster)
    cluster.kill("m1")
    assert "machines on which nothing answers: m1" in cluster.run("status", code=3).stdout
    cluster.up(nodes=8)
    after = by_name(cluster)
    for name, old in before.items():
        assert after[name]["url"] == old["url"]
        assert (after[name]["pid"] == old["pid"]) == (old["machine"] != "m1")
    assert [after[f"node-{i}"]["machine"] for i in (6, 7)] == ["m0", "m1"]
    assert all(process["up"] for process in after.values())
    assert "only adds" in cluster.run("up", "--nodes", 4, code=2).stderr


def test_down_ends_paused_processes_and_status_still_lists_them(start_cluster):
    cluster = start_cluster(nodes=3)
    before = by_name(cluster)
    cluster.pause("node-1", "etcd-2", "coordinator-0")
    assert {name for name, each in by_name(cluster).items() if not each["up"]} == {
        "node-1",
        "etcd-2",
        "coordinator-0",
    }
    cluster.down()
    assert not any(is_alive(process["pid"]) for process in before.values())
    stopped = cluster.json("status", code=3)
    assert not stopped["healthy"] and [each["up"] for each in stopped["processes"]] == [False] * 9

    bystander = subprocess.Popen([sys.executable, "-c", "input()"], stdin=subprocess.PIPE)
    pids.pid_file(cluster.home, *cluster.slots("node-0")).write_text(f"{bystander.pid}\n")  # as if recycled
    cluster.down()
    assert bystander.poll() is None
    bystander.communicate(b"\n")

    with socket.create_server(cluster.slots("node-0")[0].address):
        assert "node-0 did not start: cannot listen" in cluster.run("up", code=3).stderr
    cluster.up()
    assert [each["url"] for each in by_name(cluster).values()] == [each["url"] for each in before.values()]


def test_status_answers_without_a_catalog(cluster):
    cluster.kill("etcd-0", "etcd-1")
    text = cluster.run("status", code=3).stdout
    assert "the catalog does not answer" in text and "4 of 4 nodes up" in text
    cluster.up()


def test_clusters_that_start_at_once_get_different_ports(start_cluster):
    with ThreadPoolExecutor() as pool:
        clusters = list(pool.map(lambda _: start_cluster(nodes=3, coordinators=1), range(3)))
    ports = [slot.port for cluster in clusters for slot in cluster.layout.slots]
    assert len(set(ports)) == len(ports) == 21


@pytest.mark.parametrize(
    ("arguments", "env", "cause"),
    [
        (["--machines", 2], {}, "at least 3 machines"),
        (["--nodes", 2, "--machines", 5], {}, "at least 3 machines"),
        (["--memory", "lots"], {}, "not a size"),
        ([], {"MEDOID_ETCD": "/no/such/etcd"}, "MEDOID_ETCD"),
    ],
)
def test_a_refused_up_leaves_nothing(tmp_path, arguments, env, cause):
    with Cluster(tmp_path / "cluster") as cluster:
        assert cause in cluster.run("up", *arguments, env=env, code=2).stderr
        assert not cluster.dir.exists()
        assert "there is no cluster" in cluster.run("status", code=3).stdout


def test_status_stays_short_when_hundreds_of_nodes_are_down():
    processes = [
        Process(name=f"node-{i}", role="node", machine=f"m{i // 8}", url="", up=i >= 200 and i % 7 > 0)
        for i in range(1000)
    ]
    text = describe(
        Status(healthy=False, problems=["12 files lack a copy"], notes=[], gauges=[], processes=processes)
    )
    assert len(text.splitlines()) == 7 and len(text) < 500
    assert "m7 and 17 more" in text and "node-203 (m25)" in text and "12 files lack a copy" in text


def test_a_replacement_gets_the_label_that_lacks_a_node(tmp_path):
    home = Home(tmp_path)
    layout = plan(home, Wishes(nodes=6, machines=3))
    layout.slots = [slot for slot in layout.slots if slot.name != "node-1"]
    layout.retired.append("node-1")
    record(home, layout)
    labels = [slot.machine for slot in plan(home, Wishes(nodes=6)).of("node")]
    assert sorted(labels) == ["m0", "m0", "m1", "m1", "m2", "m2"]


def test_up_waits_for_a_coordinator_whose_etcd_members_are_late_in_turns(tmp_path, monkeypatch):
    """As on an overloaded machine: its ping fails, its status is slow, and no look finds all three."""
    looks = []

    class Slow(BaseHTTPRequestHandler):
        def do_GET(self):
            body = b""
            if is_status := self.path.startswith("/v1/status"):
                looks.append(late := layout.of("etcd")[len(looks) % 3])
                time.sleep(0.7)
                found = [
                    Process(
                        name=each.name, role=each.role, machine="m", url=layout.url(each), up=each != late
                    )
                    for each in layout.slots
                ]
                body = msgspec.json.encode(
                    Status(healthy=False, problems=[], notes=[], gauges=[], processes=found)
                )
            self.send_response(200 if is_status else 503)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    (home := Home(tmp_path)).credentials.mkdir(parents=True)
    (home.credentials / "secret").write_text("secret")
    monkeypatch.setattr(lifecycle, "_dead", lambda *_: [])
    with ThreadingHTTPServer(("127.0.0.1", 0), Slow) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        members = [Slot(f"etcd-{number}", "etcd", "m", number) for number in range(3)]
        layout = Layout(slots=[*members, Slot("coordinator-0", "coordinator", "m", server.server_port)])
        try:
            assert lifecycle._start_until_ready(home, layout, time.monotonic() + 60, 0) == 0
        finally:
            server.shutdown()
    assert len(looks) >= 2
