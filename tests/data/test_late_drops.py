"""A late request undoes nothing, also if what has followed it did not write its own IDs."""

import secrets
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from medoid.api import headers
from medoid.api.collections import BeginImport
from tests.support.annotating import begin_purge
from tests.support.bare_http import answered
from tests.support.importing import column

pytestmark = pytest.mark.simulated


@pytest.fixture
def points(client, name):
    points = client.create_collection(name, 2)
    insert(points, range(10))
    return points


def insert(points, ids):
    points.insert(ids, np.ones((len(ids), 2)), v=0)


def held_back(cluster, method, path, message=None):
    now = answered(cluster, "GET", "collections").headers[headers.NOW]
    sent = {headers.REQUEST: f"{now}.{secrets.token_hex(8)}"}
    return lambda: answered(cluster, method, f"collections/{path}", message, **sent).status


@pytest.mark.parametrize("since", ["an insert", "a snapshot", "an import's start", "an import's end"])
def test_a_late_drop_takes_nothing_newer(cluster, client, points, since):
    begun = points.begin_import(BeginImport(fingerprint="earlier"))
    late = held_back(cluster, "DELETE", points.name)
    if since == "an insert":
        insert(points, [0])
    elif since == "a snapshot":
        points.snapshot("v1", partial=True)
    elif since == "an import's start":
        points.begin_import(BeginImport(fingerprint="later"))
    else:
        points.finish_import(begun.import_id)
    assert (late(), len(column(points))) == (412, 10)
    assert held_back(cluster, "DELETE", points.name)() == 200
    assert points.name not in [each.name for each in client.collections()]


def test_a_collection_that_never_rests_can_be_dropped(cluster, points):
    ended = threading.Event()

    def write(writer):
        own = cluster.client().collection(points.name)
        while not ended.is_set():
            insert(own, [writer % 2, 10 + writer])

    statuses = []
    with ThreadPoolExecutor(4) as pool:
        writers = [pool.submit(write, writer) for writer in range(4)]
        while 200 not in statuses and len(statuses) < 5:
            send = held_back(cluster, "DELETE", points.name)
            time.sleep(0.3)
            statuses.append(send())
        ended.set()
    assert (statuses[0], statuses[-1]) == (412, 200)
    assert all(each.exception() is None or each.exception().status == 404 for each in writers)


@pytest.mark.parametrize("entry", [{"id": 7, "representative": 1}, {"id": 8, "representative": 7}])
def test_a_late_entry_does_not_bring_a_purged_id_back(cluster, points, entry):
    (unique := points.annotate(f"{points.name}.unique")).insert([1], representative=[1])
    late = held_back(cluster, "POST", f"{unique.name}/rows", {"rows": [entry]})
    assert points.delete([7], purge=True).purges[0].state == "done"
    assert (late(), column(unique, "representative")) == (412, {1: 1})
    unique.insert([8], representative=[1])
    assert column(unique, "representative") == {1: 1, 8: 1}


@pytest.mark.parametrize("entry", [{"id": 7, "representative": 1}, {"id": 8, "representative": 7}])
def test_nor_does_one_that_arrives_before_the_steward(cluster, steward, points, entry):
    (unique := points.annotate(f"{points.name}.unique")).insert([1], representative=[1])
    late = held_back(cluster, "POST", f"{unique.name}/rows", {"rows": [entry]})
    begin_purge(points, [7])
    status = late()
    steward.until()
    assert (status, column(unique, "representative")) == (412, {1: 1})
