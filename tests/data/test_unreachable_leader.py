"""A write leader that keeps its lease gives up its term once nobody can call it, and no sooner."""

import time

import numpy as np
import pytest

from medoid import Client
from medoid.coordinator.data.writes.write_leader import WRITE_LEADERS
from tests.support.purging import scan

pytestmark = pytest.mark.simulated


@pytest.mark.parametrize("called_by", ["nobody", "users", "the other"])
def test_writes_go_on_with_two_coordinators(start_cluster, world, called_by):
    cluster = start_cluster(nodes=3, coordinators=2)
    leader, other = cluster.slots("coordinator")
    cluster.client().create_collection("rows", 2)
    first, second = (Client(url, cluster.token, patience=20).collection("rows") for url in cluster.urls)
    first.insert([0], np.ones((1, 2)))
    term = scan(cluster, WRITE_LEADERS)
    if called_by != "the other":
        world.cut([leader], [other])
    if called_by == "nobody":
        second.insert([1], np.ones((1, 2)))
        assert second.snapshot().rows == 2
        return
    for _ in range(8):
        time.sleep(5)
        if called_by == "users":
            first.refresh()
    assert scan(cluster, WRITE_LEADERS) == term
