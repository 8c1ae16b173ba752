"""`medoid top`, the machines' metrics, and the alert rules' names."""

import asyncio
import os
import re
import shutil
from pathlib import Path
from types import SimpleNamespace

import msgspec
import psutil
import pytest

from medoid.api.top import Disk, JobNow, Machine, Queue, Top
from medoid.catalog import coordinators
from medoid.catalog.jobs import Running
from medoid.cli.top import show
from medoid.coordinator.http.top import Driving, TopRoutes
from medoid.coordinator.machines import Machines
from medoid.errors import Unavailable
from medoid.net.peers import Unreachable
from medoid.node.box.board import Board, Need
from medoid.node.vitals import Meter
from medoid.protocol.nodes import NodeInfo
from medoid.protocol.vitals import Vitals, team_code
from tests.operations.load import fill
from tests.support.cluster import eventually, team_client

RULES = Path(__file__).parents[2] / "deploy/prometheus/alerts.yml"


def test_the_metrics_have_each_machine_and_all_that_the_alerts_name(cluster):
    cluster.client().jobs()  # a counter of requests is there from the first one on
    named = set(re.findall(r"medoid_\w+", RULES.read_text()))

    def scrape():
        text = cluster.transport().request("GET", "/metrics").data.decode()
        return named <= set(re.findall(r"(?m)^\w+", text)) and text

    text = eventually(scrape, what=f"the metrics {named}")

    def by_machine(name):
        return {
            m: float(value) for m, value in re.findall(rf'medoid_{name}{{machine="(\w+)".*}} (\S+)', text)
        }

    machines = ["m0", "m1", "m2", "m3"]
    assert by_machine("machine_memory_bytes") == dict.fromkeys(machines, psutil.virtual_memory().total)
    assert by_machine("machine_disk_bytes") == dict.fromkeys(machines, shutil.disk_usage(cluster.dir).total)
    assert by_machine("machine_cpus") == dict.fromkeys(machines, os.cpu_count())
    assert [*by_machine("machine_tasks_waiting")] == [*by_machine("machine_cpu_seconds_total")] == machines
    assert "# TYPE medoid_machine_cpu_seconds_total counter" in text
    assert re.search(r'medoid_requests_total{.*status="200"', text) and 'mount="/' in text


def test_it_shows_waiting_jobs_and_silent_machines_and_a_team_sees_only_its_own(cluster):
    vision, speech = (team_client(cluster, team=team) for team in ("vision", "speech"))
    fill(vision, "pictures", partitions=32)
    cluster.client().set_team("vision", share=3)
    cluster.kill("node-1", "node-2", "node-3")  # some partitions have no holder left
    try:
        secret, other = (each.collection("pictures").submit(5, snapshot="v1") for each in (vision, speech))

        def waiting():
            now = msgspec.convert(cluster.json("top"), Top)
            return all(job.coordinator and job.waiting_for for job in now.jobs) and now

        now = eventually(waiting)
        found = [(job.job, job.team, job.kind, job.collection) for job in now.jobs]
        assert found == [(each.id, each.info.team, "select", "pictures") for each in (secret, other)]
        assert [(team.team, team.share, team.jobs) for team in now.teams] == [
            ("speech", 1, 1),
            ("vision", 3, 1),
        ]
        assert len(now.queues) == len(cluster.urls) and sum(queue.jobs for queue in now.queues) == 2
        assert {each.machine: each.up for each in now.machines} == {f"m{n}": not n for n in range(4)}
        own = speech.top()
        assert [job.job for job in own.jobs] == [other.id] and [team.team for team in own.teams] == ["speech"]
        assert "vision" not in str(own) and secret.id not in str(own)
        assert re.search(rf"(?s){secret.id} +vision +select.*m3 +silent.*m0 +up", cluster.run("top").stdout)
    finally:
        cluster.up()
    secret.wait(), other.wait()
    assert cluster.client().top().jobs == []


def test_it_answers_without_a_catalog_and_says_so(cluster):
    assert cluster.client().top().problems == []
    cluster.kill("etcd-0", "etcd-1")
    try:
        done = cluster.run("top", timeout=60)
    finally:
        cluster.up()
    assert "the catalog does not answer" in done.stderr
    assert re.search(r"(?s)coordinator-\d +up.*Machines: 4", done.stdout)


async def test_what_a_coordinator_has_not_told_is_not_made_up(monkeypatch):
    names = "here", "dead", "moved", "old"

    async def list_all(_):
        return [coordinators.CoordinatorInfo(name=name, machine=name, url=name) for name in names]

    async def running():
        return {f"of-{name}": Running("t", name) for name in names[1:]}

    async def call(url, *_):
        if url == "moved":
            return Driving(Queue(coordinator="another", up=True, jobs=5))
        raise Unreachable("dead") if url == "dead" else Unavailable("no such call")

    monkeypatch.setattr(coordinators, "list_all", list_all)
    context = SimpleNamespace(
        config=SimpleNamespace(name="here"), etcd=None, peers=SimpleNamespace(call=call)
    )
    found = await TopRoutes(
        SimpleNamespace(context=context, quota=None),
        SimpleNamespace(queued=(), tasks_waiting=int),
        SimpleNamespace(driven=list, catalog=SimpleNamespace(running=running)),
        None,
    )._survey()
    assert [(each.coordinator, each.up, each.jobs) for each in found.queues] == [
        ("here", True, 0),
        ("dead", False, None),
        ("moved", False, None),
        ("old", True, None),
    ]
    assert [(job.job, job.coordinator, job.waiting_for, job.seconds) for job in found.jobs] == [
        ("of-dead", None, "a coordinator", None),
        ("of-moved", None, "a coordinator", None),
        ("of-old", "old", None, None),
    ]


@pytest.mark.parametrize("free", [(1, 9), (9, 1)])
async def test_a_full_disk_is_not_hidden_by_another_container_with_the_same_path(free):
    async def call(url, *_):
        figures = {"cpus": 4, "busy_cpus": 1, "cpu_seconds": 9, "memory": 8, "memory_available": 2}
        return Vitals(**figures, disk=(10, free[int(url)]), running={}, waiting={})

    nodes = {n: NodeInfo(name=n, url=n, machine="m", box=n, cores=1, mount="/data") for n in "01"}
    machines = Machines(SimpleNamespace(workers=nodes, compute={}), SimpleNamespace(answers=bool, call=call))
    assert (await machines.read()).machines[0].disks == [Disk(mount="/data", size=10, free=1)]


def test_users_text_stays_text_and_long_tables_are_cut(capsys):
    jobs = [JobNow(job="j", team="t", waiting_for="\x1b[2J\x9b\nx")]
    machines = [Machine(machine=f"m{n}", up=n < 799, compute_only=False, cores=2) for n in range(800)]
    show(Top(jobs=jobs, teams=[], queues=[], machines=machines))
    text = capsys.readouterr().out
    assert r"\x1b[2J\x9b\x0ax" in text and "m799" in text and len(text.splitlines()) < 40


async def test_a_node_tells_what_runs_and_waits_on_its_box(tmp_path):
    board = Board(tmp_path, 1, 1 << 30)

    async def work(team):
        async with board.turn(Need(500 << 20, 1, team)):
            await asyncio.Event().wait()

    tasks = [asyncio.create_task(work(team)) for team in "abb"]
    keeping = asyncio.create_task(board.run())
    told = await Meter(board, tmp_path / "unmounted").read()
    for task in (*tasks, keeping):
        task.cancel()
    assert (told.running, told.waiting, told.disk) == ({team_code("a"): 1}, {team_code("b"): 2}, None)


async def test_one_node_is_asked_for_each_disk_and_watchers_share_the_answers():
    asked, figures = [], {"cpus": 4, "busy_cpus": 1, "cpu_seconds": 9, "memory": 8, "memory_available": 2}

    async def call(url, *_):
        asked.append(url)
        if url == "0-0" or url.startswith("1-"):
            raise Unreachable("dead")
        if url.startswith("2-"):
            raise Unavailable("this process runs a release that has no such call")
        return Vitals(**figures, disk=(10, 5), running={7: 2}, waiting={7: 1})

    nodes = (
        NodeInfo(name=f"{m}-{n}", url=f"{m}-{n}", machine=f"{m:03}", box=str(m), cores=4, mount=f"/{n // 2}")
        for m in range(800)
        for n in range(4)
    )
    members = SimpleNamespace(workers={node.name: node for node in nodes}, compute={})
    machines = Machines(members, SimpleNamespace(answers=bool, call=call))
    reading, _ = await asyncio.gather(machines.read(), machines.read())
    assert await machines.read() is reading and len(asked) == 1600 + 3
    found = [(each.up, each.cores, each.running, len(each.disks)) for each in reading.machines[:3]]
    assert found == [(True, 4, 2, 2), (False, 4, None, 0), (True, 4, None, 0)]
    assert (reading.running, reading.waiting) == ({7: 2 * 798}, {7: 798})
