"""Purges keep their pace beside other purges, a changing steward and a backup's lost files."""

import asyncio
from unittest.mock import patch

import pytest

from medoid.catalog.holds import HOLDS
from medoid.catalog.mends import MENDS
from medoid.catalog.purges import PURGES
from medoid.coordinator.data.writes.builds import Builds
from medoid.coordinator.purge.erasure import Erasure
from medoid.errors import Unavailable
from medoid.net.peers import Peers
from medoid.protocol.files import ERASE
from tests.data.helpers import coordinator, copies
from tests.support.backups import BACKUPS, ask_for_backup, back_up
from tests.support.purging import Crowd, collect_garbage, file_under, lose_everywhere, stop_without

pytestmark = pytest.mark.simulated


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1)


@pytest.fixture(autouse=True)
def nothing_is_left(cluster, steward):
    yield
    cluster.up().transport().request("DELETE", BACKUPS)
    steward.until()


def on_erasing(act):
    """`act` is given the name of each file that a node is told to write again."""

    async def call(peers, url, rpc, message, *others, send=Peers.call, **options):
        if rpc is ERASE:
            act(message.segment.name)
        return await send(peers, url, rpc, message, *others, **options)

    return patch.object(Peers, "call", call)


def test_a_new_steward_does_not_wait_for_garbage_that_came_after_the_purge(cluster, steward):
    crowd = Crowd(cluster)
    state = crowd.purge(crowd.names[:1])
    steward.until("collecting")

    async def leave_garbage():
        async with coordinator(cluster) as data:
            await data.clock.refresh()
            async with data.clock.stamp() as stamp:
                await data.replicas.write("blob", b"never listed", stamp)

    def take_a_turn():
        collect_garbage(steward)
        asyncio.run(leave_garbage())
        steward.do("purge")
        return state()["state"] == "done"

    assert any(take_a_turn() for _ in range(12))
    assert not crowd.left_of(crowd.names[:1])


def test_the_steward_does_not_rest_when_only_a_purges_list_is_left(cluster, steward):
    crowd = Crowd(cluster)
    state = crowd.purge(crowd.names[:1])
    steward.until("collecting")

    async def work_until_a_rest():
        async with steward.steward() as (data, acting):
            while await acting.purger.run():
                pass
            return [each.record for each in await PURGES.scan(data.context.etcd)]

    for _ in range(12):
        collect_garbage(steward)
        if not (left := asyncio.run(work_until_a_rest())):
            break
        assert not left[0].ids_file
    assert state()["state"] == "done"
    assert not crowd.left_of(crowd.names[:1])


def test_purges_that_wait_together_share_their_rewrites(cluster, steward):
    crowd, rewritten = Crowd(cluster, partitions=1), set()
    for name in crowd.names[:4]:
        crowd.purge([name])
    with on_erasing(rewritten.add):
        steward.do("purge")
    assert 1 <= len(rewritten) <= 2


def test_purges_that_share_a_rewrite_each_erase_only_what_came_before_them(cluster, steward, tmp_path):
    crowd, old, new = Crowd(cluster), tmp_path / "old.json", tmp_path / "new.json"
    returns, twice, returns_in_vain, last = crowd.names[:4]
    back_up(cluster, old)
    first = crowd.purge([returns, twice, returns_in_vain])
    crowd.write([returns, returns_in_vain])
    back_up(cluster, new)
    second = crowd.purge([twice, returns_in_vain, last])
    crowd.points.snapshot("after")
    steward.until()
    stay = {returns, *crowd.names[4:]}
    assert (first()["matched"], second()["matched"], crowd.ids("after")) == (3, 3, stay)
    assert not crowd.left_of(crowd.names[1:4])
    for file, ids in (new, stay), (old, stay - {returns}):
        crowd.restore(file)
        assert (crowd.ids(), crowd.points.snapshot().rows) == (ids, len(ids))
        cluster.client().export(crowd.name, tmp_path / file.stem)  # which checks the digest


def test_a_file_that_cannot_be_rewritten_holds_up_only_its_own_purge(cluster, steward):
    crowd = Crowd(cluster, partitions=1)
    crowd.write([f"filler-{number}" for number in range(40_000)])  # too many for a seal to fold
    crowd.points.snapshot()
    stuck = {path.stem for path in copies(cluster)}
    crowd.write(["later"])
    states = crowd.purge(["filler-0"]), crowd.purge(["later"])

    def refuse(name):
        if name in stuck:
            raise Unavailable("it cannot be written")

    with on_erasing(refuse):
        steward.do(*["purge"] * 4)
    assert [state()["state"] for state in states] == ["erasing", "collecting"]


@pytest.mark.parametrize("trouble, most", [("a released backup", 2), ("a failed write", 5), ("unlike", 4)])
def test_no_purge_rewrites_a_file_that_another_has_replaced(
    cluster, steward, tmp_path, monkeypatch, trouble, most
):
    crowd, waves = Crowd(cluster, partitions=1), []
    crowd.points.snapshot()
    back_up(cluster, tmp_path / "old.json")
    back_up(cluster, file := tmp_path / "new.json")
    third = ask_for_backup(cluster)
    states = [crowd.purge([name]) for name in crowd.names[:4]]

    async def disturb_the_first(builds, tablet, rpc, *others, run=Builds.run):
        if rpc is ERASE and builds not in waves:
            waves.append(builds)
            if len(waves) == 1 and trouble == "a released backup":
                cluster.transport().call("POST", f"{BACKUPS}/{third}/saved")
            if len(waves) == 1 and trouble == "a failed write":
                raise Unavailable("it cannot be written")
        return await run(builds, tablet, rpc, *others)

    monkeypatch.setattr(Builds, "run", disturb_the_first)
    if trouble == "unlike":
        monkeypatch.setattr(Erasure, "kind", property(lambda erasure: erasure.stored.key))
    steward.until("collecting", "waiting")
    assert 2 <= len(waves) <= most
    assert [state()["matched"] for state in states] == [1] * 4
    steward.until()
    assert not crowd.left_of(crowd.names[:4])
    crowd.restore(file)
    assert (crowd.ids(), crowd.points.snapshot().rows) == (set(crowd.names[4:]), len(crowd.names) - 4)


@pytest.mark.parametrize("lost", [HOLDS, MENDS])
def test_a_backups_lost_list_comes_back_from_the_recovery_location(cluster, steward, tmp_path, lost):
    crowd = Crowd(cluster)
    back_up(cluster, file := tmp_path / "backup.json")
    crowd.purge(crowd.names[:1])
    steward.until()
    name = file_under(cluster, lost)
    stop_without(cluster, lambda path: path.stem == name)
    cluster.up()
    crowd.purge(crowd.names[1:2])
    steward.until()
    assert not crowd.left_of(crowd.names[:2])
    crowd.restore(file)
    assert crowd.ids() == set(crowd.names[2:])


def test_a_purge_erases_the_rest_beside_a_backup_whose_list_is_lost(cluster, steward, tmp_path):
    crowd = Crowd(cluster)
    back_up(cluster, tmp_path / "backup.json")
    bring_back = lose_everywhere(cluster, file_under(cluster, HOLDS))
    cluster.up()
    state = crowd.purge(crowd.names[:1])
    steward.do("purge", "purge", "purge")
    reached = state()["state"]
    bring_back()
    cluster.up()
    assert reached == "waiting"
    steward.until()
    assert state()["state"] == "done" and not crowd.left_of(crowd.names[:1])


def test_entries_in_a_backup_whose_list_was_lost_are_erased_once_it_is_back(cluster, steward, tmp_path):
    crowd, tests = Crowd(cluster), Crowd(cluster)
    for name in "kept", "dropped":
        (leaks := crowd.points.annotate(f"{crowd.name}-{name}")).insert(
            crowd.names[:2], nearest=tests.names[:2]
        )
        leaks.link(tests.name)
    backup = back_up(cluster, tmp_path / "backup.json")
    leaks.drop()
    bring_back = lose_everywhere(cluster, file_under(cluster, HOLDS))
    cluster.up()
    state = tests.purge(tests.names[:1])
    steward.do(*["purge"] * 8)
    told = state()
    bring_back()
    cluster.up()
    assert (told["state"], told["waits_for_backups"]) == ("waiting", [backup])
    steward.until()
    assert not tests.left_of(tests.names[:1])
