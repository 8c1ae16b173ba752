"""Known issues of purges and of repeated requests. Each test asks for what should happen."""

import contextlib
import shutil
import socket

import numpy as np
import pytest
import urllib3

from medoid.api import headers
from medoid.api.jobs import ARROW
from tests.data.helpers import copies
from tests.data.test_downloads import ROWS
from tests.data.test_purge import People
from tests.data.test_purge_orders import Crowd
from tests.data.test_purge_restores import stop_without
from tests.data.test_restore_doubts import collect_garbage
from tests.operations.test_backups import back_up
from tests.support.cluster import eventually


class StillOpen(AssertionError):
    """Only this is expected, so a scene that cannot be set fails the test."""


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=StillOpen, reason=reason)


def should(holds, otherwise):
    if not holds:
        raise StillOpen(otherwise)


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1)


@open_bug("an answer over 4 KB is not kept")
def test_the_repeat_of_a_request_with_a_long_answer_gets_that_answer(cluster):
    points, http = cluster.client().create_collection("wide", 2), cluster.transport()
    points.insert([0], np.ones((1, 2)), **{f"{'column' * 9}{number}": [1] for number in range(80)})
    now = http.request("GET", "/v1/collections/wide").headers[headers.NOW]
    sent = {"Authorization": f"Bearer {cluster.token}", headers.REQUEST: f"{now}.same"}
    url = f"{cluster.urls[0]}/v1/collections/wide/snapshots"
    first, repeat = (urllib3.request("POST", url, json={"name": "v1"}, headers=sent) for _ in range(2))
    assert (first.status, [snapshot.name for snapshot in points.snapshots()]) == (200, ["v1"])
    should(repeat.status != 412, repeat.data)
    assert repeat.data == first.data


@open_bug("a stream reads its snapshot to the end")
def test_a_purge_cuts_off_a_stream_that_has_yet_to_send_the_row(cluster):
    random = np.random.default_rng(0)
    points = cluster.client().create_collection("streamed", 2, id_type="string", partitions=2)
    points.insert([random.bytes(120).hex() for _ in range(ROWS)], random.normal(size=(ROWS, 2)))
    points.snapshot("v1")
    last = list(points.read_rows("v1"))[-1]["$id"][-1].as_py()
    small_buffer = [(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)]
    with urllib3.connection_from_url(cluster.urls[0], retries=False, socket_options=small_buffer) as pool:
        sent = {"Authorization": f"Bearer {cluster.token}", "Accept": ARROW}
        path = "/v1/collections/streamed/snapshots/v1/rows"
        reply = pool.request("GET", path, headers=sent, preload_content=False)
        assert reply.status == 200
        message = {"ids": [last], "purge": True}
        cluster.transport().call("POST", "/v1/collections/streamed/deletes", message=message)
        eventually(lambda: not points.snapshots(), what="the purge to retire the snapshot")
        with contextlib.suppress(urllib3.exceptions.ProtocolError):
            should(last.encode() not in reply.read(), "the purged row was sent")


@open_bug("only jobs on the snapshots that held the row are erased")
def test_a_purge_reaches_the_lists_of_jobs_on_other_snapshots(cluster, steward):
    crowd = Crowd(cluster)
    crowd.points.snapshot("before")
    crowd.write([late := f"{crowd.name}-late"])
    crowd.keep(2, snapshot="before", exclude=[late], allow_unmatched_exclude=True)
    crowd.purge([late])
    steward.until()
    should(not (left := crowd.left_of([late])), f"the ID is still on {left}")


@open_bug("a purge goes by the collection's uid")
def test_a_purge_reaches_or_names_a_backup_of_a_dropped_collection_of_that_name(cluster, steward, tmp_path):
    crowd = Crowd(cluster)
    back_up(cluster, tmp_path / "backup.json")
    crowd.points.drop()
    People(cluster.client(), crowd.name).write(gone := crowd.names[:1])
    state = crowd.purge(gone)
    steward.until("waiting")
    left, named = crowd.left_of(gone), state()["waits_for_backups"]
    cluster.transport().request("DELETE", "/v1/catalog/backups")
    should(named or not left, f"the purge is done, and the row is still on {left}")


@open_bug("the name of such a segment does not tell its collection")
def test_an_unlisted_segment_of_release_3_does_not_stall_a_purge_for_anothers_layout(cluster, steward):
    crowd, before = Crowd(cluster), {path.name for path in copies(cluster)}
    crowd.points.snapshot()
    segment = next(path for path in copies(cluster, "segment") if path.name not in before)
    before, broken = {path.name for path in copies(cluster)}, Crowd(cluster)
    broken.points.snapshot()
    stop_without(cluster, lambda path: "-layout-" in path.name and path.name not in before)
    shutil.copy(segment, segment.with_name(f"{segment.name.partition('-')[0]}-segment-{'0' * 20}.1"))
    cluster.up()
    state = crowd.purge(crowd.names)
    steward.until("collecting")
    collect_garbage(steward)
    steward.do("purge")
    waits_for = state()["waits_for_collections"]
    broken.points.drop()
    should(waits_for != [broken.name], "it waits for another collection")
