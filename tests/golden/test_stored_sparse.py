"""Files of format 2, and the records that release 0.4.0 added, open whole."""

import json
import tarfile
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import pytest

from tests.golden import folder, sparse
from tests.support.stored import reopen
from tests.support.stored_sparse import ANSWERS, assert_whole

pytestmark = pytest.mark.simulated


def post_plainly(cluster, path, message):
    """The status of a request with none of the client's headers."""
    headers = {"Authorization": f"Bearer {cluster.token}"}
    try:
        with urlopen(Request(cluster.urls[0] + path, json.dumps(message).encode(), headers)) as reply:
            return reply.status
    except HTTPError as error:
        return error.code


def test_the_record_has_what_it_is_for():
    with tarfile.open(sparse.FOLDER / "nodes.tar.xz") as archive:
        files = {each.name: archive.extractfile(each).read() for each in archive if "-segment-" in each.name}
    ragged = [data for data in files.values() if data.startswith(b"medoid\2\0")]
    assert any(b"$places rare" in data and b"$places $vector" in data for data in ragged)
    tables = {each["key"].split("/")[2] for each in folder.read_catalog(sparse.FOLDER)}
    assert tables >= {"least-release", "used-names", "restore-gaps", "purge-again", "erased-by", "batches"}


def test_every_row_and_record_is_there(start_cluster):
    cluster = reopen(start_cluster(nodes=folder.NODES, coordinators=1), sparse.FOLDER)
    assert_whole(cluster, sparse.UNSEALED)
    http = cluster.transport()
    assert http.call(**sparse.BEGIN_IMPORT)["import_id"] != ANSWERS["import"]
    assert any(ANSWERS["import"] in note for note in cluster.status()["notes"])
    assert any("arriving" in problem for problem in cluster.status()["problems"])
    cluster.client().create_collection("dropped", 2)
    assert post_plainly(cluster, "/v1/collections/dropped/snapshots", {"name": "late"}) == 412


def test_the_backup_restores(start_cluster):
    cluster = start_cluster(nodes=folder.NODES, coordinators=1)
    folder.load_files(cluster, sparse.FOLDER)
    cluster.up().run("catalog", "restore", sparse.FOLDER / "backup.json")
    assert_whole(cluster)
