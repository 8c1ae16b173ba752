"""Restores with many machines away, onto machines that are new, and of an old release's backup."""

import shutil

import pytest
from msgspec.structs import replace

from medoid.catalog import backups
from medoid.catalog.data import BLOBS
from medoid.cli.launcher.planning import Wishes, plan
from tests.data.helpers import copies
from tests.support.backups import back_up
from tests.support.purging import Crowd, await_copies, come_back, lose_catalog_without, refusal, restore, scan
from tests.support.relocatable import Relocatable
from tests.support.stepping import Stepper

pytestmark = pytest.mark.simulated


@pytest.fixture
def cluster(tmp_path_factory):
    """It has no recovery location."""
    with Relocatable(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster.begin()


def test_on_many_machines_a_purge_is_known_with_the_rolls_holders_away(cluster, steward, tmp_path):
    cluster.up(nodes=48)
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    cluster.run("catalog", "release")
    earlier = {path: path.read_bytes() for path in copies(cluster)}
    crowd.purge(crowd.names[:1])
    steward.until()
    steward.do("purge")
    (roll,) = scan(cluster, BLOBS, "roll/")
    cluster.kill("coordinator", "node")
    for path, content in earlier.items():
        path.write_bytes(content)

    lose_catalog_without(cluster, *roll.record.holders)
    said = refusal(cluster, file)  # a sixteenth is away
    assert "that have been purged since" in said and "a purge cannot be ruled out" not in said
    cluster.kill(min({slot.name for slot in cluster.slots("node")}.difference(roll.record.holders)))
    said = refusal(cluster, file)
    assert "that have been purged since" in said and "a purge cannot be ruled out" in said
    cluster.run("catalog", "restore", file, "--skip-lost", "--stopped")
    assert cluster.client().collections() == []


def test_a_backup_of_release_4_needs_every_machine(cluster, steward, tmp_path):
    crowd, purged, file = Crowd(cluster), Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    file.write_bytes(backups.encode(replace(backups.decode(file.read_bytes()), recovery=None)))
    await_copies(cluster, steward)
    lose_catalog_without(cluster, "node-0")
    assert "a purge cannot be ruled out" in refusal(cluster, file)
    come_back(cluster)
    restore(cluster, crowd, file)
    assert crowd.ids() == set(crowd.names)

    cluster.run("catalog", "release")
    purged.purge(purged.names[:1])
    purged.restore(file)
    assert purged.ids() == set(purged.names[1:])


def test_a_restore_onto_machines_that_the_lost_catalog_never_knew_is_readable(start_cluster, tmp_path):
    steward = Stepper(cluster := start_cluster(nodes=3, coordinators=1)).take_over()
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    await_copies(cluster, steward)
    cluster.down()
    plan(cluster.home, Wishes(nodes=6))
    for number in range(3):
        shutil.copytree(*(cluster.data_dir(f"node-{each}") / "files" for each in (number, number + 3)))
    lose_catalog_without(cluster, "node-0", "node-1", "node-2")
    assert "the lost catalog could acknowledge writes" in refusal(cluster, file)
    restore(cluster, crowd, file, "--skip-lost", "--stopped")
    steward.do("mend", "mend")
    assert crowd.ids() == set(crowd.names)
