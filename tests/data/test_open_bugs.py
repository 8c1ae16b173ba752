"""Known issues of purges and of repeated requests. Each test asks for what should happen."""

import numpy as np
import pytest
import urllib3

from medoid.api import headers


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
