"""For one request window after a restore, requests that may be from before the loss are refused."""

import re

import pytest

from medoid.api import headers
from tests.golden import folder, purged
from tests.support.backups import back_up, end_the_window, lose_catalog
from tests.support.bare_http import CHANGES, plain

pytestmark = pytest.mark.simulated


def test_a_late_request_for_a_collection_that_no_backup_had_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, coordinators=1)
    cluster.client().create_collection("saved", 2)
    back_up(cluster, file := tmp_path / "backup.json")
    cluster.client().create_collection("lost", 2)
    lose_catalog(cluster)
    cluster.run("catalog", "restore", file)
    cluster.client().create_collection("lost", 2).insert([1], [[1, 2]])
    assert {plain(cluster, how, f"collections/lost{to}", body).status for how, to, body in CHANGES} == {412}
    assert cluster.client().collection("lost").snapshot().rows == 1

    how, to, body = CHANGES[1]
    meant = {headers.COLLECTION: plain(cluster, "GET", "collections/lost").json()["uid"]}
    assert plain(cluster, how, f"collections/lost{to}", body, **meant).status == 200
    assert plain(cluster, how, f"collections/saved{to}?request_id=new", body).status == 200
    end_the_window(cluster)
    assert plain(cluster, "DELETE", "collections/lost").status == 200


def test_a_retry_is_not_made_again_after_the_restore_of_a_backup_by_release_3(start_cluster):
    def send(to, query="", **more):
        message = (
            {"rows": [{"id": -1, "vector": [1] * points.info.schema.dim}]} if to == "rows" else {"ids": [0]}
        )
        return plain(
            cluster, "POST", f"collections/mended/{to}?request_id={to}{query}", message, **more
        ).status

    cluster = start_cluster(nodes=folder.NODES, coordinators=1)
    folder.load_files(cluster, purged.FOLDER)
    cluster.up().run("catalog", "restore", purged.FOLDER / "backup.json")
    info, points = plain(cluster, "GET", "collections/mended").json(), cluster.client().collection("mended")
    before = points.snapshot().digest
    for more in {}, {headers.COLLECTION: info["uid"]}:
        assert (send("rows", **more), send("deletes", **more)) == (412, 412)
    assert points.snapshot().digest == before
    assert send("rows", f"&ticket={info['ticket']}") == 200
    end_the_window(cluster)
    assert send("deletes") == 200


def test_the_unfinished_import_of_an_old_backup_is_named_and_not_resumed(start_cluster):
    def post(to, message=None):
        return plain(cluster, "POST", f"collections/arriving/{to}", message)

    stored, part = purged.FOLDER.with_name("format-1"), {"rows": [{"id": 2, "vector": [1, 0]}]}
    cluster = start_cluster(nodes=folder.NODES, coordinators=1)
    folder.load_files(cluster, stored)
    cluster.up().run("catalog", "restore", stored / "backup.json")
    begun = post("imports", {"fingerprint": "two parts"}).json()
    (old,) = re.findall(r"(\S+) into arriving", " ".join(cluster.client().status().notes))
    assert (begun["import_id"] != old, begun["parts"]) == (True, [])
    assert [post(f"rows?import_id={each}&part=1", part).status for each in (old, begun["import_id"])] == [
        409,
        200,
    ]
    assert cluster.client().collection("arriving").snapshot().rows == 1
