"""The files of the recovery location are read back, and written anew, before a restore needs them."""

import time

import pytest
from msgspec.structs import replace

from medoid.catalog import backups, records
from medoid.catalog.rolls import Roll
from medoid.storage.container import Container, pack
from tests.support.backups import back_up, lose_catalog
from tests.support.cluster import eventually
from tests.support.purging import Crowd

pytestmark = pytest.mark.simulated


@pytest.fixture
def cluster(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, coordinators=1)
    cluster.crowd = Crowd(cluster)
    back_up(cluster, tmp_path / "backup.json")
    time.sleep(10)
    return cluster


def only(cluster, folder):
    (file,) = cluster.home.recovery.glob(f"*/{folder}/*")
    return file


def damage(file):
    content = bytearray(file.read_bytes())
    content[len(content) // 2] ^= 1
    file.write_bytes(content)


def roll_in(file):
    data = memoryview(file.read_bytes())
    return records.decode(
        bytes(Container(lambda at, size: data[at : at + size], len(data), None).section(0)), Roll
    )


@pytest.mark.parametrize("is_asked", [False, True])
def test_a_damaged_manifest_is_written_anew(cluster, tmp_path, is_asked):
    damage(only(cluster, "rolls"))
    if is_asked:
        assert cluster.is_healthy()
    else:
        time.sleep(15)
    lose_catalog(cluster)
    cluster.run("catalog", "restore", tmp_path / "backup.json")
    assert cluster.client().collection(cluster.crowd.name).snapshot().rows == len(cluster.crowd.names)


def test_status_is_healthy_only_with_a_manifest_of_this_release(cluster):
    """That of release 0.5.0 names no revoked token."""
    earlier = replace(roll_in(file := only(cluster, "rolls")), rights=None)
    content = records.encode(earlier).replace(b'"departed":[],', b"")
    file.write_bytes(bytes(pack([content]).data))
    assert cluster.is_healthy()
    assert roll_in(only(cluster, "rolls")).rights is not None


def test_a_damaged_copy_of_a_backups_list_is_written_anew(cluster):
    sound = (file := only(cluster, "files")).read_bytes()
    damage(file)
    eventually(lambda: file.read_bytes() == sound, 60, "the copy's repair")


def test_a_damaged_automatic_backup_is_followed_by_a_new_one(start_cluster):
    cluster = start_cluster(nodes=3, coordinators=1, backup_every=200)
    Crowd(cluster)
    eventually(lambda: list(cluster.home.recovery.glob("*/backups/*.json")), 220, "the first backup")
    damage(first := only(cluster, "backups"))
    later = eventually(lambda: set(first.parent.glob("*.json")) - {first}, 80, "another backup")
    assert backups.decode(later.pop().read_bytes()).collections
