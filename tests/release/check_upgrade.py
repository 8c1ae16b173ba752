"""Upgrade a cluster of an earlier release under load, and hold the history against every promise."""

import asyncio
import random
import time
from functools import partial

import pytest

import medoid
from medoid.catalog.data import BATCHES
from tests.faults.faults import FAULTS
from tests.faults.rig import MACHINES
from tests.faults.schedule import draw_schedule
from tests.release.earlier import FIFTH, FIRST, FOURTH, LAST, SECOND, THIRD
from tests.release.keepsakes import SAMPLE, Keepsakes
from tests.release.load import Load
from tests.release.rolling import Upgrading, lose_catalog_of, reaching, whole_machines
from tests.support.cluster import Cluster, eventually

FAULTS_A_STEP = 3


def begin(load, keepsakes):
    keepsakes.make()
    load.prepare()
    load.start()
    load.go_on()
    keepsakes.back_up(keepsakes.old, load.named_snapshots())
    if load.earlier not in (FIRST, SECOND):
        keepsakes.purge_a_note(keepsakes.old)
        keepsakes.await_purges()


def end(load, keepsakes, lose_catalog, single_faults):
    load.upgraded = True
    load.go_on()
    load.finish()
    keepsakes.await_purges()
    load.read_again(load.named_snapshots())
    load.check_stored_results()
    keepsakes.check_results()
    keepsakes.check_rows_and_tokens()
    keepsakes.check_new_requests()
    keepsakes.check_a_name_used_again()
    for file, snapshots in keepsakes.backups:
        lose_catalog()
        keepsakes.new("catalog", "restore", file, "--with-tokens")
        load.read_again(snapshots)
        keepsakes.check_rows_and_tokens()
    load.check_history(single_faults)


@pytest.mark.parametrize(
    "release", [LAST, FIFTH, FOURTH, THIRD, SECOND, FIRST], ids=lambda release: release.version
)
def test_after_a_kill_with_writes_unsealed(release, old, tmp_path, request):
    async def unsealed():
        async with cluster.etcd() as etcd:
            return await etcd.scan(BATCHES.prefix)

    def lose_catalog():
        cluster.down()
        cluster.wipe("etcd")
        cluster.run("up", code=None)  # it is unhealthy, as the nodes hold another catalog's files

    with Cluster(tmp_path / "cluster") as cluster:
        Keepsakes(tmp_path, release, cluster.env).old("up", "--nodes", 6, "--machines", 4)
        ca_file = str(cluster.home.credentials / "ca.pem")
        keepsakes = Keepsakes(tmp_path, release, reaching(cluster.urls, cluster.token, ca_file))
        load = Load(tmp_path, release, old, cluster.urls, cluster.token, ca_file)
        request.addfinalizer(load.dismiss)
        begin(load, keepsakes)
        for shape in (shape for shape in load.shapes if not shape.planted):
            load.user(shape).insert([1, 2, 3])
        cluster.kill("coordinator", "node")
        assert asyncio.run(unsealed())
        cluster.kill("etcd")
        load.note_stop()
        cluster.up()
        end(load, keepsakes, lose_catalog, single_faults=False)
        keepsakes.check_purge()


def check_an_old_coordinator_adopts(rig, new_url, old_url):
    new, old = (medoid.Client(url, rig.token, rig.ca_file) for url in (new_url, old_url))
    job = new.collection("images").submit(2000, snapshot="january")
    upgraded = [seat for seat in rig.seats("coordinator") if seat in rig.upgraded]
    rig.kill(upgraded)
    result = old.job(job.id).wait()
    assert (result.algorithm, len(result.ids)) == (rig.release.algorithm, 2000)
    rig.start(upgraded)
    rig.wait_healthy()


def check_a_new_coordinator_adopts(rig, old, new_url, old_url):
    files = SAMPLE / "january"
    points = medoid.Points.read(files / "img_emb", metadata=files / "metadata", id_column="key", partitions=3)
    options = {"objective": "rbf", "given": points.select(20).ids, "where": "label != 'bag'"}
    expected = {gamma: points.select(2000, gamma=gamma, **options) for gamma in ("auto", 0.5)}
    images = old.Client(old_url, rig.token, rig.ca_file).collection("images")
    jobs = {gamma: images.submit(2000, snapshot="january", gamma=gamma, **options).id for gamma in expected}
    earlier = [seat for seat in rig.seats("coordinator") if seat not in rig.upgraded]
    rig.kill(earlier)
    for gamma, job in jobs.items():
        result, ours = medoid.Client(new_url, rig.token, rig.ca_file).job(job).wait(), expected[gamma]
        assert (result.algorithm, result.request, result.ids) == (ours.algorithm, ours.request, ours.ids)
    rig.start(earlier)
    rig.wait_healthy()


def roles_apart(rig):
    """For coordinators and etcd on machines of their own, in the order that upgrading.md gives."""
    nodes = [rig.seats("node", machine) for machine in MACHINES]
    return [*nodes[:2], *([seat] for seat in rig.seats("coordinator") + rig.seats("etcd")), *nodes[2:]]


def strike(rig, load, seed):
    """Each fault strikes alone, whichever release its processes run."""
    for step in draw_schedule(seed, FAULTS_A_STEP, ["kill", "pause", "restart"]):
        (fault,) = step.strikes
        with load.recorder.operation("fault", (), fault=str(fault), held=step.seconds):
            with FAULTS[fault.kind](rig, fault.seats(rig), random.Random(seed)):
                time.sleep(step.seconds)
            rig.wait_healthy(only_up=True)
    rig.wait_healthy()


@pytest.mark.parametrize("order", [whole_machines, roles_apart])
@pytest.mark.timeout(3600)  # faults and purges make its history, which is replayed, several times as long
def test_a_machine_at_a_time(order, release, old, tmp_path, request):
    with Upgrading(tmp_path, release, has_location=True) as rig:
        rig.start(rig.seats())
        rig.wait_healthy()
        keepsakes = Keepsakes(tmp_path, release, reaching(rig.urls, rig.token, rig.ca_file))
        load = Load(tmp_path, release, old, rig.urls, rig.token, rig.ca_file)
        request.addfinalizer(load.dismiss)
        begin(load, keepsakes)
        for step, seats in enumerate(order(rig)):
            with load.recorder.operation("fault", (), fault=f"upgrade {[seat.name for seat in seats]}"):
                rig.upgrade(seats)
                keepsakes.wait_healthy()
            load.go_on()
            strike(rig, load, step)
            if step == 2:
                new_url, _, old_url = rig.urls
                keepsakes.check_while_mixed(new_url, old_url)
                check_an_old_coordinator_adopts(rig, new_url, old_url)
                check_a_new_coordinator_adopts(rig, old, new_url, old_url)
                for run, url in (keepsakes.old, new_url), (keepsakes.new, new_url), (keepsakes.old, old_url):
                    keepsakes.back_up(partial(run, url=url), load.named_snapshots())
                keepsakes.begin_an_old_purge(old_url)  # of those backups too
        end(load, keepsakes, partial(lose_catalog_of, rig, keepsakes), single_faults=True)


def test_a_cluster_with_no_recovery_location_gets_one(release, old, tmp_path):
    """It takes writes throughout, and its earlier backup then knows of a purge."""
    with Upgrading(tmp_path, release, has_location=False) as rig:
        rig.start(rig.seats())
        rig.wait_healthy()
        keepsakes = Keepsakes(tmp_path, release, reaching(rig.urls, rig.token, rig.ca_file))
        keepsakes.make()
        keepsakes.back_up(keepsakes.old, [])
        medoid.Client(rig.urls, rig.token, rig.ca_file).create_collection("meanwhile", 2)
        for step, seats in enumerate(whole_machines(rig)):
            rig.upgrade(seats)
            eventually(lambda: keepsakes.processes_up() == len(rig.seats()), what="every process")
            for at, url in enumerate(rig.urls):
                rows = old.Client(url, rig.token, rig.ca_file).collection("meanwhile")
                rows.insert([3 * step + at], [[1.0, 2.0]])
        keepsakes.wait_healthy()
        assert len(keepsakes.new("select", "meanwhile", "-k", 20).stdout.split()) == 12
        keepsakes.purge_a_note(keepsakes.new)
        keepsakes.await_purges()
        lose_catalog_of(rig, keepsakes)
        keepsakes.new("catalog", "restore", keepsakes.backups[0][0], "--with-tokens")
        keepsakes.check_rows_and_tokens()
