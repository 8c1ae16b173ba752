"""Whose calls a node takes, once catalogs have been restored."""

import pytest

from medoid.net.peers import Peers, Unreachable
from medoid.net.security import Security
from medoid.protocol.files import REMOVE, Remove
from medoid.protocol.generations import Generation, Succession, from_successions
from tests.support.fenced_node import SECURITY, node, served, status_for_release_3

FIRST, SECOND = {"c": Generation(10, "first")}, {"c": Generation(20, "second")}


@pytest.mark.parametrize("told", [(FIRST, SECOND), (SECOND, FIRST), (SECOND,)])
async def test_lower_generations_of_a_name_are_refused_also_after_a_restart(tmp_path, told):
    lower = "c original", "c original 0", "c first 10", "c first x"
    others = "c second 20", "c second 0", "c unheard-of 30", "empty fourth 0", ""
    for some in (told, ()):
        async with node(tmp_path, *some) as url:
            assert await served(url, *lower, *others) == list(others)


@pytest.mark.parametrize("told, status", [({}, 200), ({"c": Generation()}, 200), (FIRST, 503)])
async def test_calls_of_release_3_are_refused_after_a_restore(tmp_path, told, status):
    async with node(tmp_path, told) as url:
        assert await status_for_release_3(url) == status


def test_two_restores_by_release_4_that_never_met_bar_neither():
    one, other = Succession("c", "one"), Succession("c", "other", frozenset({"earlier"}))
    assert from_successions([one, other]) == {}
    last = Succession("c", "last", frozenset({"earlier", "one", "other"}))
    assert from_successions([one, last, other]) == {"c": Generation(4, "last")}


async def test_a_refusal_does_not_answer_for_another_node(tmp_path):
    async with node(tmp_path, FIRST) as url, Peers(SECURITY) as peers:
        peers.caller = lambda: "c original"
        with pytest.raises(Unreachable):
            await peers.call(url + "ext", REMOVE, Remove([], 0))


async def test_what_a_disk_was_told_in_another_cluster_does_not_count(tmp_path):
    async with node(tmp_path, FIRST, security=Security("another"), coordinators=["http://b:1"]):
        pass
    async with node(tmp_path) as url:
        assert await served(url, "c original") == ["c original"]


async def test_generations_outlast_a_new_secret_and_new_coordinators_in_turn(tmp_path):
    moved = ["http://b:1"]
    async with node(tmp_path, FIRST, security=Security("leaked")):
        pass
    for told, where in ([], {}), ([FIRST], {}), ([], {"coordinators": moved}):
        async with node(tmp_path, *told, **where) as url:
            assert await served(url, "c original", "c first") == ["c first"]


async def test_a_damaged_file_is_told_again(tmp_path):
    (tmp_path / "generations.json").write_bytes(b"\xff[{")
    for some in ([FIRST], []):
        async with node(tmp_path, *some) as url:
            assert await served(url, "c original", "c first") == ["c first"]
