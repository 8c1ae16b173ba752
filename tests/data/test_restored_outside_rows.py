"""Backups have the outside rows of kept jobs, until a purge takes one of those."""

import itertools

import pytest

from tests.support.backups import back_up
from tests.support.purging import Crowd

pytestmark = pytest.mark.simulated


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=3, coordinators=1)


@pytest.mark.parametrize(
    ("purged", "source"),
    [
        *itertools.product(["nothing", "another row", "an outside row"], ["export", "collection"]),
        ("one after its release", "export"),
    ],
)
def test_a_restored_job_gives_its_columns_unless_its_rows_were_purged(cluster, tmp_path, purged, source):
    ours, theirs = Crowd(cluster), Crowd(cluster)
    cluster.client().export(theirs.name, tmp_path / "export")
    job = ours.points.submit(3, given_from=tmp_path / "export" if source == "export" else theirs.points)
    job.keep()
    picks, columns = job.wait().ids, ("jobs", "result", job.id, "--columns", "note")
    before = cluster.run(*columns).stdout
    theirs.write(["a-later-row"]), ours.write(["a-later-row"])
    back_up(cluster, tmp_path / "backup.json")
    is_hit = purged in ("an outside row", "one after its release")
    if purged == "one after its release":
        cluster.run("catalog", "release")
    if purged == "another row":
        theirs.points.delete(["a-later-row"], purge=True), ours.points.delete(["a-later-row"], purge=True)
    elif is_hit:
        (info,) = theirs.points.delete(theirs.names[:1], purge=True).purges
        assert info.state == "done" and not theirs.left_of(theirs.names[:1])
    ours.restore(tmp_path / "backup.json", *["--skip-lost"] * (purged == "one after its release"))
    assert cluster.client().job(job.id).wait().ids == picks
    after = cluster.run(*columns, code=2 * is_hit)
    assert after.stdout == ("" if is_hit else before)
