"""What an admin sets for a team, jobs' priorities, and tokens that expire."""

import json
import time

import numpy as np
import pytest

from medoid.api.teams import TeamInfo
from medoid.errors import BadRequest, Busy, Conflict, Forbidden, TooLarge, Unauthorized
from medoid.node.box import board
from tests.support.backups import lose_catalog
from tests.support.cluster import team_client

pytestmark = pytest.mark.simulated


def test_only_an_admin_sets_a_team_and_each_option_leaves_the_other(cluster, client):
    cluster.run("team", "set", "vision", "--share", 2.5)
    cluster.run("team", "set", "vision", "--disk", "1G")
    client.set_team("speech", share=3)
    vision = team_client(cluster, team="vision")
    assert vision.teams() == [TeamInfo(team="vision", share=2.5, disk=1 << 30)]
    with pytest.raises(Forbidden):
        vision.set_team("vision", share=100)
    with pytest.raises(BadRequest, match="share"):
        client.set_team("vision", share=0)
    cluster.run("team", "set", "vision", "--disk", "none", "--share", 1)
    assert json.loads(cluster.run("team", "list", "--json").stdout) == [
        {"team": "speech", "share": 3, "disk": None}
    ]


def test_a_team_keeps_no_more_than_its_disk(cluster, client):
    client.set_team("small", disk=30 << 20)
    small, other = (
        team_client(cluster, team=team).create_collection(team, 256) for team in ("small", "other")
    )
    vectors = np.ones((7_000, 256), np.float32)  # 21 MiB, with the copies
    for rows in small, other:
        rows.insert(range(7_000), vectors)
    other.insert(range(7_000, 14_000), vectors)
    with pytest.raises(TooLarge, match="--disk"):
        small.insert(range(7_000, 14_000), vectors)
    client.set_team("small", disk=None)
    small.insert(range(7_000, 14_000), vectors)


def test_a_flood_of_new_collections_is_slowed_and_other_teams_are_not(cluster):
    flooder, began = team_client(cluster), time.monotonic()
    for number in range(90):
        flooder.create_collection(f"c{number}", 2)
    assert time.monotonic() - began > 10
    flooder._transport.patience = 0
    with pytest.raises(Busy, match="too fast"):
        for number in range(9):
            flooder.create_collection(f"more{number}", 2)
    team_client(cluster).create_collection("other", 2)


def test_asking_for_a_collection_that_exists_is_not_slowed(cluster):
    worker = team_client(cluster)
    worker.create_collection("shared", 2)
    worker._transport.patience = 0
    for _ in range(100):
        with pytest.raises(Conflict, match="exists already"):
            worker.create_collection("shared", 2)
    worker.create_collection("another", 2)


def test_the_share_and_the_priority_reach_the_boxes(world, cluster, client, monkeypatch):
    client.set_team("vision", share=4)
    rows = team_client(cluster, team="vision").create_collection("rows", 8)
    rows.insert(range(100), np.random.default_rng(0).normal(size=(100, 8)))
    first, needs, turn = rows.select(5), [], board.Board.turn
    with world.everywhere():
        monkeypatch.setattr(board.Board, "turn", lambda box, need: needs.append(need) or turn(box, need))
    sizes = []
    for priority in "normal", "low":
        needs.clear()
        assert rows.select(5, priority=priority, recompute=True).ids == first.ids
        assert {need.share for need in needs} == {4}
        sizes.append(needs[0].size)
    assert sizes[1] == pytest.approx(8 * sizes[0])
    assert rows.dedup(threshold=0.9, priority="high").points == 100
    with pytest.raises(BadRequest, match="priority"):
        rows.select(5, priority="urgent")


def test_a_token_expires_and_a_restore_keeps_that_and_the_teams(cluster, client, tmp_path):
    token = cluster.run(
        "token", "create", "--team", "guest", "--role", "read", "--expires", "2m"
    ).stdout.strip()
    client.set_team("guest", share=0.5)
    cluster.run("catalog", "backup", tmp_path / "backup")
    lose_catalog(cluster)
    cluster.run("catalog", "restore", tmp_path / "backup", "--with-tokens")
    assert cluster.client(token).teams() == [TeamInfo(team="guest", share=0.5)]
    time.sleep(120)
    with pytest.raises(Unauthorized, match="expired"):
        cluster.client(token).teams()
    assert "expired" in cluster.run("token", "list").stdout
