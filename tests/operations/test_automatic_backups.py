"""A cluster backs its catalog up by itself."""

import asyncio
import shutil
import time

import pytest

from medoid.api.operations import MakeBackup
from medoid.catalog import coordinators
from medoid.catalog.coordinators import CoordinatorInfo
from medoid.catalog.fallbacks import FALLBACKS
from medoid.catalog.holds import Holds
from medoid.coordinator.data.fencing.location import own_folder
from medoid.coordinator.recovery.automatic_backups import AutomaticBackups
from medoid.coordinator.recovery.backups import Backups
from medoid.coordinator.recovery.watch import RecoveryWatch
from medoid.errors import Unavailable
from medoid.storage.location import Location
from tests.data.helpers import coordinator, copies
from tests.support.backups import back_up, lose_catalog
from tests.support.cluster import eventually
from tests.support.leases import lease_held
from tests.support.purging import await_copies, scan
from tests.support.stepping import Stepper

pytestmark = pytest.mark.simulated

HOUR = 3600


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(nodes=3, coordinators=1)
    Stepper(cluster).take_over()
    cluster.client().create_collection("rows", 2).insert([0], [[1, 2]])
    let_pass(cluster, 0)
    return cluster


def let_pass(cluster, *spans):
    """Returns what the automatic backups then add to `status`."""

    async def run():
        async with Stepper(cluster).steward(grace=30) as (data, _):
            for seconds in spans:
                await data.clock.advance(seconds, HOUR)
                await data.clock.refresh()
                await AutomaticBackups(data).make_if_due()
            return " ".join((await AutomaticBackups(data).health()).problems)

    return asyncio.run(run())


def listed(cluster, automatic=True):
    return [
        each["id"] for each in cluster.json("catalog", "list")["backups"] if each["automatic"] == automatic
    ]


def stored(cluster, catalog="*"):
    return [
        path.stem.rpartition("_")[2]
        for path in sorted(cluster.home.recovery.glob(f"{catalog}/backups/*.json"))
    ]


def test_they_come_hourly_and_neither_kind_releases_the_other(cluster, tmp_path):
    operators = [back_up(cluster, tmp_path / "backup.json", "--keep", 1)]
    assert (let_pass(cluster, HOUR - 10), listed(cluster)) == ("", [])
    let_pass(cluster, 10, 10)
    (first,) = listed(cluster)
    (folder,) = cluster.home.recovery.glob("*/backups")
    (draft := folder / ".a.json.1-abc.partial").touch()
    let_pass(cluster, HOUR, HOUR, HOUR)
    last = listed(cluster)
    assert (len(last), first in last, stored(cluster), draft.exists()) == (2, False, last, False)
    assert listed(cluster, automatic=False) == operators

    operators = [back_up(cluster, tmp_path / "backup.json") for _ in range(3)][1:]
    assert listed(cluster) == last
    cluster.run("catalog", "release", "--automatic")
    assert (listed(cluster), listed(cluster, automatic=False)) == ([], operators)


def test_an_empty_catalog_leaves_the_lost_ones_backups_and_any_of_them_restores(cluster):
    let_pass(cluster, HOUR)
    cluster.client().collection("rows").insert([1], [[3, 4]])
    let_pass(cluster, HOUR)
    made = stored(cluster)
    assert "no automatic backup" in cluster.run("catalog", "restore", "--latest", code=2).stderr
    for choice, rows in (["--id", made[0]], 1), (["--latest"], 2):
        lose_catalog(cluster)
        Stepper(cluster).take_over()  # its claim was lost too
        assert "another catalog" in let_pass(cluster, 0, HOUR, HOUR, HOUR)
        assert stored(cluster) == [each["id"] for each in cluster.json("catalog", "list")["lost"]] == made
        cluster.run("catalog", "restore", "--id", "unknown", code=2)
        cluster.run("catalog", "restore", *choice)
        assert cluster.client().collection("rows").snapshot().rows == rows
        assert "has been restored" in cluster.run("catalog", "restore", "--latest", code=2).stderr
    assert let_pass(cluster, 0, HOUR, HOUR, HOUR) == ""
    assert listed(cluster) == stored(cluster) and stored(cluster)[:-2] == made


def test_one_that_cannot_be_stored_is_shown_and_keeps_no_files(cluster):
    let_pass(cluster, HOUR, HOUR)
    (folder,), good = cluster.home.recovery.glob("*/backups"), listed(cluster)
    folder.rename(aside := cluster.dir / "aside")
    folder.touch()
    assert "no automatic backup for 65 min" in let_pass(cluster, HOUR, 100, 210)
    assert listed(cluster) == good
    eventually(lambda: "no automatic backup" in cluster.run("status", code=3).stdout)
    folder.unlink()
    aside.rename(folder)
    assert let_pass(cluster, 600) == ""
    assert listed(cluster) == stored(cluster) and listed(cluster)[0] == good[1]


def test_one_with_a_job_from_an_outage_releases_none_until_that_is_repaired(cluster, tmp_path):
    (rows := cluster.client().collection("rows")).snapshot()
    await_copies(cluster, steward := Stepper(cluster))
    eventually(lambda: steward.do("mend") or not scan(cluster, FALLBACKS))
    strong = back_up(cluster, file := tmp_path / "backup.json", "--keep", 1)
    cluster.kill("node-2")
    (job := rows.submit(k=1)).wait()
    job.keep()
    cluster.restart("node-2")
    time.sleep(5)
    weak = back_up(cluster, file, "--keep", 1)
    assert listed(cluster, False) == [strong, weak]
    await_copies(cluster, steward)
    assert [back_up(cluster, file, "--keep", 1)] == listed(cluster, False)


@pytest.mark.parametrize("automatic", [True, False])
def test_those_of_an_outage_release_none_that_the_absent_disk_can_restore(cluster, tmp_path, automatic):
    def make(count):
        for _ in range(count):
            assert let_pass(cluster, HOUR) == "" if automatic else back_up(cluster, tmp_path / "backup.json")
        return listed(cluster, automatic)

    (rows := cluster.client().collection("rows")).snapshot()
    await_copies(cluster, steward := Stepper(cluster))
    eventually(lambda: steward.do("mend") or not scan(cluster, FALLBACKS))
    strong = make(2)
    await_copies(cluster, steward)
    cluster.kill("node-2")
    rows.insert([1], [[3, 4]])
    kept = make(3)
    assert (kept[:-2], len(strong), stored(cluster)) == (strong, 2, kept * automatic)
    cluster.wipe("node-0", "node-1")
    lose_catalog(cluster)
    choice = ["--id", strong[1]] if automatic else [tmp_path / f"backup.json.{strong[1]}"]
    cluster.run("catalog", "restore", *choice)
    assert cluster.client().collection("rows").snapshot().rows == 1


def test_those_that_lack_files_release_none_that_is_whole(cluster):
    let_pass(cluster, HOUR, HOUR)
    good, before = listed(cluster), set(copies(cluster, "segment"))
    (broken := cluster.client().create_collection("broken", 2)).insert([0], [[1, 2]])
    broken.snapshot()
    cluster.kill("node")
    for path in set(copies(cluster, "segment")) - before:
        path.unlink()
    cluster.up()
    assert "lacks files" in let_pass(cluster, HOUR, 60, 60)
    assert listed(cluster) == stored(cluster) and listed(cluster)[:-1] == good


def test_a_live_steward_makes_them(start_cluster):
    cluster = start_cluster(nodes=3, coordinators=1, backup_every=1)
    eventually(lambda: stored(cluster))


async def test_a_coordinator_with_another_location_is_shown_and_a_new_one_needs_all_and_a_release(
    cluster, tmp_path
):
    async def look(recovery):
        async with coordinator(cluster, recovery=recovery) as data, lease_held(data):
            await coordinators.announce(data.context.etcd, CoordinatorInfo("test", "test", "", release=5))
            await RecoveryWatch(data.context, data.clock).look()
            problems = " ".join(cluster.client().status().problems) if cluster.pid("coordinator-0") else ""
            try:
                return problems, bool(await own_folder(data.context, data.clock.time.catalog))
            except Unavailable:
                return problems, "refused"

    new = Location.at(str(tmp_path / "new"))
    problems, found = await look(new)
    assert (f"test does not find it in {new}" in problems, found) == (True, "refused")
    back_up(cluster, tmp_path / "backup.json")
    cluster.kill("coordinator")
    shutil.rmtree(cluster.home.recovery)
    async with coordinator(cluster) as data:
        await coordinators.forget(data.context.etcd, "coordinator-0")
        assert await look(new) == ("", "refused")
        await Holds(data.context.etcd).release(None)
        assert await look(new) == ("", "refused"), "that no backup is kept is not the operator's word"
        await RecoveryWatch(data.context, data.clock).let_go()
    assert await look(new) == ("", True)
    async with coordinator(cluster, recovery=new) as data:
        await Backups(data).make(MakeBackup())
    assert any(tmp_path.glob("new/*/rolls/*"))
