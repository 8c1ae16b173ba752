"""A lost catalog that comes back under an earlier release."""

import shutil

import pytest

from tests.release.earlier import FOURTH
from tests.release.keepsakes import Keepsakes
from tests.support.cluster import Cluster


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="0.4.0 does not look at the location")
@pytest.mark.parametrize("release", [FOURTH])
def test_it_revokes_no_token_on_machines_that_missed_the_restore(release, old, tmp_path):
    with Cluster(tmp_path / "cluster") as cluster:
        run = Keepsakes(tmp_path, release, cluster.env).old
        run("up", "--nodes", 3, "--coordinators", 1)
        token = run("token", "create", "--team", "a", "--role", "read").stdout.strip()
        run("catalog", "backup", file := tmp_path / "backup.json")
        run("down")
        shutil.copytree(cluster.dir, lost := tmp_path / "lost")
        cluster.wipe("etcd")
        cluster.run("up", code=None)
        cluster.run("catalog", "restore", file, "--with-tokens")
        cluster.destroy()
        shutil.copytree(lost, cluster.dir, dirs_exist_ok=True)
        run("up", code=None)
        if not run("token", "revoke", token, code=None).returncode:
            pytest.fail("the token is still valid in the restored catalog")
