"""A restore brings back no token or location that has been revoked."""

import asyncio
import shutil
from unittest.mock import patch

import pytest

import medoid
from medoid.api.operations import RestoreOptions
from medoid.catalog.tokens import id_of
from medoid.coordinator.recovery import restoring
from tests.data.helpers import coordinator
from tests.support.backups import back_up
from tests.support.purging import lose_catalog_without, refusal
from tests.support.relocatable import Relocatable

pytestmark = pytest.mark.simulated


def new_token(cluster):
    return cluster.transport().call("POST", "/v1/tokens", message={"team": "a", "role": "read"})["token"]


def revoke(cluster, token, **how):
    cluster.transport().call("DELETE", f"/v1/tokens/{id_of(token)}", **how)


def works(cluster, token):
    try:
        return cluster.client(token).collections() == []
    except medoid.Unauthorized:
        return False


def locations(cluster):
    return {each.url.split("/")[-2]: each.write for each in cluster.client().locations()}


def restore(cluster, file, *options):
    lose_catalog_without(cluster)
    cluster.run("catalog", "restore", file, *options)


@pytest.fixture(params=["with a location", "with none"])
def cluster(request, start_cluster, tmp_path_factory):
    if request.param == "with a location":
        yield start_cluster(nodes=3, coordinators=1)
    else:
        with Relocatable(tmp_path_factory.mktemp("cluster")) as cluster:
            yield cluster.begin()


def test_revocations_outlast_one_restore_after_another(cluster, tmp_path):
    back_up(cluster, early := tmp_path / "early.json")
    admin, kept, revoked = cluster.client(), new_token(cluster), new_token(cluster)
    admin.allow_location(
        *(tmp_path / each for each in ("kept", "gone", "read", "back")), team="a", write=True
    )
    back_up(cluster, late := tmp_path / "late.json")
    admin.revoke_location(tmp_path / "gone", tmp_path / "back", team="a")
    admin.allow_location(tmp_path / "back", team="a", write=True)
    revoke(cluster, revoked)
    admin.allow_location(tmp_path / "read", team="a")
    restore(cluster, early)
    assert (locations(cluster), works(cluster, kept)) == ({}, False)
    restore(cluster, late, "--with-tokens")
    assert locations(cluster) == {"kept": True, "read": False, "back": True}
    assert (works(cluster, kept), works(cluster, revoked)) == (True, False)


def test_a_revocation_holds_at_once_and_is_acknowledged_once_a_restore_would_know(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, coordinators=1)
    token, location = new_token(cluster), cluster.home.recovery
    back_up(cluster, file := tmp_path / "backup.json")
    location.rename(aside := tmp_path / "aside")
    shutil.copytree(aside, old := tmp_path / "old")
    with pytest.raises(medoid.Unavailable, match="a restore would bring it back"):
        revoke(cluster, token, patience=0)
    assert not works(cluster, token)
    shutil.rmtree(location, ignore_errors=True)
    aside.rename(location)
    revoke(cluster, token)
    cluster.kill("coordinator")
    shutil.rmtree(location)
    old.rename(location)
    lose_catalog_without(cluster)
    assert "old copy" in refusal(cluster, file)
    cluster.run("catalog", "restore", file, "--with-tokens", "--skip-lost")
    assert not works(cluster, token)


def test_a_restore_without_tokens_takes_back_those_of_a_failed_attempt(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, coordinators=1)
    token = new_token(cluster)
    back_up(cluster, file := tmp_path / "backup.json")
    lose_catalog_without(cluster)

    async def attempt():
        async with coordinator(cluster) as data:
            await restoring.restore(data, file.read_bytes(), RestoreOptions(with_tokens=True))

    with patch.object(restoring, "confirm", side_effect=ConnectionError), pytest.raises(ConnectionError):
        asyncio.run(attempt())
    assert "Teams need new tokens" in cluster.run("catalog", "restore", file).stdout
    assert not works(cluster, token)


def test_a_revocation_while_the_location_was_away_outlasts_a_restore(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, coordinators=1)
    tokens, location = [new_token(cluster) for _ in range(3)], cluster.home.recovery
    back_up(cluster, file := tmp_path / "backup.json")
    location.rename(aside := tmp_path / "aside")
    for token in tokens[:2]:
        with pytest.raises(medoid.Unavailable, match="it is revoked"):
            revoke(cluster, token, patience=0)
    cluster.kill("coordinator")
    shutil.rmtree(location, ignore_errors=True)
    aside.rename(location)
    lose_catalog_without(cluster)
    cluster.run("catalog", "restore", file, "--with-tokens")
    assert [works(cluster, token) for token in tokens] == [False, False, True]
