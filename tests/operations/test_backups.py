"""The catalog is lost, and comes back from a backup."""

import asyncio
import shutil

import numpy as np
import pytest

from medoid import Client
from medoid.catalog.backups import decode
from medoid.catalog.clock import floor_allows
from medoid.errors import Conflict, NotFound, Unauthorized, Unavailable
from tests.data.helpers import copies
from tests.operations.load import DIM, answer, fill, under_load
from tests.support.backups import (
    BACKUPS,
    ask_for_backup,
    back_up,
    backups_held,
    lose_catalog,
    restore_as_release_3_did,
)
from tests.support.cluster import eventually
from tests.support.post import intercepting

pytestmark = pytest.mark.simulated


def files(cluster):
    """The names of the files on any node."""
    return {
        path.name.partition(".")[0] for path in cluster.dir.glob("data/node-*/files/**/*") if path.is_file()
    }


def test_a_restore_finds_its_files_after_garbage_collection_and_moves(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3)
    client, backup = cluster.client(), tmp_path / "backup.json"
    kept, dropped = fill(client, "kept"), fill(client, "dropped", seed=1)
    kept.snapshot("gone")
    kept.delete_snapshot("gone")
    token = cluster.run("token", "create", "--team", "a", "--role", "read").stdout.strip()
    with under_load(client):
        kept.insert([-1], [[1.0] * DIM])  # acknowledged, but in no snapshot and perhaps not sealed
        cluster.run("catalog", "backup", backup)
    expected = answer(kept), answer(kept, None), answer(dropped)

    # Everything that the backup points to is now replaced or dropped. A collection that it does not know goes
    # last, so once that one's files have been collected, the others' have had their turn.
    cluster.up(nodes=5)
    kept.delete_snapshot("v1")
    for seed in range(6):
        kept.insert(np.arange(4000), np.random.default_rng(seed).normal(size=(4000, DIM)).astype("f4"))
        kept.snapshot()
    dropped.drop()
    before = files(cluster)
    late = fill(client, "late", rows=100, partitions=1)
    marker = {name for name in files(cluster) - before if "segment" in name}
    late.drop()
    assert marker
    eventually(lambda: not marker <= files(cluster), timeout=180, what="garbage collection")
    assert "has been used" in cluster.run("catalog", "restore", backup, code=2).stderr

    lose_catalog(cluster)
    assert "Restored 4 collections" in cluster.run("catalog", "restore", backup).stdout
    client = cluster.client()
    kept = client.collection("kept")
    assert (answer(kept), answer(kept, None), answer(client.collection("dropped"))) == expected
    assert "never used again" in cluster.run("snapshot", "create", "kept", "gone", code=2).stderr
    kept.insert([-2], [[2.0] * DIM])
    assert kept.snapshot("v2").rows == 4002
    with pytest.raises(Unauthorized):
        cluster.client(token).collections()
    assert "has been used" in cluster.run("catalog", "restore", backup, code=2).stderr
    cluster.wait_healthy()


def test_files_that_only_a_backup_needs_are_drained_and_repaired(start_cluster, tmp_path):
    cluster, backup = start_cluster(nodes=3, coordinators=1), tmp_path / "backup.json"
    dropped = fill(cluster.client(), "dropped")
    expected = answer(dropped)
    cluster.run("catalog", "backup", backup)
    dropped.drop()

    # Each step destroys copies on the cluster's word that others exist.
    old = ["node-0", "node-1", "node-2"]
    cluster.up(nodes=7).run("nodes", "drain", *old)
    cluster.wipe(*old, "node-3")
    cluster.run("nodes", "remove", *old, "node-3")
    cluster.wait_healthy()
    for nodes in ["node-4", "node-5"], ["node-6"], ["node-4", "node-5"]:
        cluster.wipe(*nodes)
        cluster.up().wait_healthy()

    lose_catalog(cluster)
    cluster.run("catalog", "restore", backup)
    restored = cluster.client().collection("dropped")
    assert answer(restored) == expected

    restored.drop()
    cluster.kill("node")
    for path in copies(cluster, "segment"):
        path.unlink()
    said = cluster.up().run("status", code=3).stdout
    assert f"no copy within reach: {decode(backup.read_bytes()).id}." in said
    assert {each.name: each.value for each in cluster.client().status().gauges}["unreachable_files"] > 0
    assert [each["whole"] for each in cluster.json("catalog", "list")["backups"]] == [False]
    cluster.run("catalog", "release")
    cluster.wait_healthy()


def test_a_damaged_backup_or_missing_files_are_refused_and_nothing_is_written(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3)
    client, backup, damaged = cluster.client(), tmp_path / "backup.json", tmp_path / "damaged.json"
    expected, first = answer(fill(client, "whole")), files(cluster)
    fill(client, "broken", seed=1)
    token = cluster.run("token", "create", "--team", "a", "--role", "read").stdout.strip()
    cluster.run("catalog", "backup", backup)
    assert token not in backup.read_text()
    cluster.down()
    lost = next(name for name in files(cluster) - first if "segment" in name)
    for path in cluster.dir.glob(f"data/node-*/files/**/{lost}*"):
        path.unlink()
    lose_catalog(cluster)

    for content in (backup.read_text()[:-20], backup.read_text().replace('"rows":4000', '"rows":4001'), "{}"):
        damaged.write_text(content)
        cluster.run("catalog", "restore", damaged, code=2)
    assert "all the files of broken" in cluster.run("catalog", "restore", backup, code=2).stderr
    assert cluster.client().collections() == []

    assert (
        "Left out: broken" in cluster.run("catalog", "restore", backup, "--skip-lost", "--with-tokens").stdout
    )
    assert answer(cluster.client(token).collection("whole")) == expected


def whole_status(cluster):
    """Of one that is not healthy. On a starved machine a part of it may time out."""

    def read():
        said = cluster.run("status", code=3).stdout
        return "could not be read" not in said and "does not answer" not in said and said

    return eventually(read, what="the whole status")


def test_the_daily_backup_of_a_lost_catalog_harms_nothing(start_cluster, tmp_path):
    cluster, file = start_cluster(nodes=3), tmp_path / "catalog.json"
    expected = answer(fill(cluster.client(), "kept"))
    back_up(cluster, file)
    good, lost = file.read_bytes(), decode(file.read_bytes()).time.catalog
    lose_catalog(cluster)

    refusal = cluster.run("catalog", "backup", file, code=None)
    assert file.read_bytes() == good
    assert (refusal.returncode, "catalog restore" in refusal.stderr) == (2, True)
    assert f"another catalog, {lost}" in whole_status(cluster)
    # Nor does a script that names its files by date, or that uses curl, get a backup of nothing.
    cluster.run("catalog", "backup", tmp_path / "tuesday.json", code=2)
    with pytest.raises(Conflict, match=lost):
        ask_for_backup(cluster)
    assert list(tmp_path.iterdir()) == [file]

    cluster.run("catalog", "restore", file)
    assert answer(cluster.client().collection("kept")) == expected
    cluster.wait_healthy()
    # Revisions have started again, so the restored backup's ID sorts after this one's.
    assert back_up(cluster, file, "--keep", 1) in backups_held(cluster)


def test_a_file_is_replaced_only_by_a_backup_of_its_own_catalog(cluster, start_cluster, tmp_path):
    file = tmp_path / "catalog.json"
    back_up(start_cluster(nodes=3, coordinators=1), file)
    for content in (file.read_bytes(), file.read_bytes()[:-1], b"my thesis"):
        file.write_bytes(content)
        assert "left as it is" in cluster.run("catalog", "backup", file, code=2).stderr
        assert file.read_bytes() == content


def test_every_usable_backup_keeps_a_file(cluster, tmp_path):
    cluster.run("catalog", "release")
    file, bystander = tmp_path / "catalog.json", tmp_path / "catalog.json.mine"
    file.touch()
    made = [back_up(cluster, file)]
    shutil.copy(file, bystander)
    made += [back_up(cluster, file) for _ in range(3)]
    on_disk = {decode(path.read_bytes()).id for path in tmp_path.iterdir() if path != bystander}
    assert on_disk == backups_held(cluster) == set(made[-2:])
    assert bystander.exists()


def test_only_a_later_backup_that_was_saved_releases_one(cluster, tmp_path):
    cluster.run("catalog", "release")
    weekly = back_up(cluster, tmp_path / "weekly.json", "--keep", 3)
    daily = back_up(cluster, tmp_path / "daily.json")
    for _ in range(3):  # requests that came late, or whose answers were lost
        stale = ask_for_backup(cluster, keep=1)
    assert {weekly, daily} <= backups_held(cluster)

    once = back_up(cluster, tmp_path / "once.json", "--keep", 1)
    assert backups_held(cluster) == {weekly, daily, once}
    cluster.transport().call("POST", f"{BACKUPS}/{once}/saved")  # again
    with pytest.raises(NotFound):
        cluster.transport().call("POST", f"{BACKUPS}/{stale}/saved")
    assert [each["id"] for each in cluster.json("catalog", "list")["backups"]] == [weekly, daily, once]

    last = back_up(cluster, tmp_path / "daily.json")
    cluster.transport().call("DELETE", BACKUPS, query={"through": once})  # a release that comes late
    assert backups_held(cluster) == {last}


def test_backups_that_nobody_saves_are_bounded(cluster, tmp_path):
    cluster.run("catalog", "release")
    saved = back_up(cluster, tmp_path / "catalog.json")
    asked = [ask_for_backup(cluster) for _ in range(103)]
    assert backups_held(cluster) == {saved, *asked[3:]}


def test_a_backup_that_lacks_files_releases_none_that_is_whole(start_cluster, tmp_path):
    cluster, file = start_cluster(nodes=3, coordinators=1), tmp_path / "catalog.json"
    fill(cluster.client(), "old")
    good, before = back_up(cluster, file, "--keep", 1), files(cluster)
    fill(cluster.client(), "new", seed=1)
    cluster.down()
    lost = next(name for name in files(cluster) - before if "segment" in name)
    for path in cluster.dir.glob(f"data/node-*/files/**/{lost}*"):
        path.unlink()
    cluster.up()
    for _ in range(2):
        failure = cluster.run("catalog", "backup", file, code=None)
    assert good in backups_held(cluster)
    assert (failure.returncode, "on no running node" in failure.stderr) == (3, True)
    assert decode((tmp_path / f"catalog.json.{good}").read_bytes()).id == good


def test_restoring_the_wrong_backup_spares_the_right_one_and_abandoning_does_not(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, coordinators=1)
    fill(cluster.client(), "stranger")
    strangers = files(cluster)
    stranger = min(strangers).partition("-")[0]
    lose_catalog(cluster)
    fill(cluster.client(), "first")
    cluster.run("catalog", "abandon", "abcdef", code=2)
    cluster.run("catalog", "abandon", stranger)
    back_up(cluster, tmp_path / "older.json")
    expected = answer(fill(cluster.client(), "second", seed=1))
    back_up(cluster, tmp_path / "newer.json")

    lose_catalog(cluster)
    cluster.run("catalog", "restore", tmp_path / "older.json")
    cluster.run("catalog", "abandon", stranger)
    cluster.wait_healthy()
    eventually(lambda: not strangers & files(cluster), timeout=180, what="garbage collection")
    lose_catalog(cluster)
    cluster.run("catalog", "restore", tmp_path / "newer.json")
    assert answer(cluster.client().collection("second")) == expected


def test_files_that_are_written_during_a_restore_belong_to_the_restored_catalog(start_cluster, tmp_path):
    cluster, file, answers = start_cluster(nodes=3), tmp_path / "catalog.json", []
    fill(cluster.client(), "kept")
    back_up(cluster, file)
    lose_catalog(cluster)

    def meanwhile():
        kept = cluster.client().collection("kept")
        kept.insert([-1], [[1.0] * DIM])
        kept.snapshot("meanwhile")
        answers.append(answer(kept, "meanwhile"))

    async def may_commit(stamp):
        async with cluster.etcd() as store:
            return (await store.txn([floor_allows(stamp)], [])).succeeded

    def own():
        return {
            name for name in files(cluster) if name.startswith((f"{stand_in}-segment", f"{stand_in}-batch"))
        }

    stand_in = restore_as_release_3_did(cluster, file, meanwhile)
    (expected,) = answers
    assert own()
    assert cluster.client().status(wait=True, timeout=60).healthy
    assert not asyncio.run(may_commit(1000)), (
        "the stand-in's unlisted files are deleted whatever their stamps"
    )

    back_up(cluster, tmp_path / "next.json")
    lose_catalog(cluster)
    cluster.run("catalog", "restore", tmp_path / "next.json")
    assert cluster.client().status(wait=True, timeout=60).healthy
    kept = cluster.client().collection("kept")
    assert answer(kept, "meanwhile") == expected

    cluster.run("catalog", "release")
    kept.delete([-1], purge=True)
    kept.drop()
    eventually(lambda: not own(), timeout=180, what="garbage collection")


def test_a_client_from_before_a_restore_goes_on(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3)
    fill(cluster.client(), "kept", rows=100, partitions=1)
    # A coordinator each: a slow write that is sent to a second one too is rightly in doubt.
    ca_file = str(cluster.home.credentials / "ca.pem")
    unsure, inserter, deleter = (
        Client(url, cluster.token, ca_file=ca_file).collection("kept") for url in cluster.urls
    )
    inserter.insert([-1], np.ones((1, DIM)))
    cluster.run("catalog", "backup", tmp_path / "backup.json")
    lose_catalog(cluster)
    cluster.run("catalog", "restore", tmp_path / "backup.json")
    inserter.insert([-1, -2], np.ones((2, DIM)))
    deleter.delete([0])
    is_lost = iter([True])  # the answer to its first copy, which may thus be in the backup
    with intercepting(lambda *_: next(is_lost, False)), pytest.raises(Unavailable, match="no longer known"):
        unsure.delete([1])
    assert inserter.snapshot().rows == 101
