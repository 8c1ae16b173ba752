"""Only the catalog with a name's latest generation takes changes.

Rival catalogs are played on one etcd, each with its own founding and its own table of generations.
"""

import asyncio
import contextlib
import contextvars
import secrets
import shutil
from dataclasses import replace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from aiohttp.test_utils import make_mocked_request

from medoid.catalog.clock import Time
from medoid.catalog.data import BLOBS, File
from medoid.catalog.etcd import Etcd
from medoid.catalog.rolls import ELECTORATE, Electorate, Roll
from medoid.coordinator.data.fencing import generations
from medoid.coordinator.data.fencing.generations import confirm, names_lost, take_over
from medoid.coordinator.data.fencing.location import own_folder
from medoid.coordinator.http import standing as standing_module
from medoid.coordinator.http.standing import Standing
from medoid.coordinator.recovery.backups import Backups
from medoid.coordinator.recovery.last_roll import LastRoll
from medoid.coordinator.recovery.lost_catalogs import lost_catalogs, may_run_on
from medoid.errors import Conflict, Unavailable
from medoid.net.security import Security
from medoid.protocol.nodes import NodeInfo
from medoid.storage.location import Location
from tests.data.helpers import coordinator, copies

pytestmark = pytest.mark.simulated

FOUNDING = contextvars.ContextVar("founding", default="original")
WRITES = ("POST", "/v1/collections/rows/rows"), ("POST", "/v1/collections/rows/deletes")
CHANGES = ("POST", "/v1/tokens"), ("DELETE", "/v1/tokens/1"), ("DELETE", "/v1/collections/rows")


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=4, coordinators=1)


@pytest.fixture(autouse=True)
def rivals(monkeypatch):
    class OwnTable(type(generations.TAKEN)):
        prefix = property(lambda _: f"test/{FOUNDING.get()}/")

    monkeypatch.setattr(generations.TAKEN, "__class__", OwnTable)
    monkeypatch.setattr(Etcd, "founding", property(lambda _: FOUNDING.get()))


@pytest.fixture
def name():
    return secrets.token_hex(3)


async def acting(founding, work):
    async def run():
        FOUNDING.set(founding)
        return await work

    return await asyncio.create_task(run())


OUT_OF_REACH = Location.at("/dev/null/recovery")


@pytest.fixture
def other(tmp_path):
    """A location that has nothing of the lost catalog."""
    return Location.at(str(tmp_path / "other"))


@contextlib.asynccontextmanager
async def reaching(cluster, machines=range(4), **settings):
    """A coordinator to which the other machines' nodes seem to be down."""
    async with coordinator(cluster, **settings) as data:
        members = data.context.members
        for at, node in enumerate(list(members.nodes.values())):
            if at not in machines:
                members.nodes[node.name] = msgspec.structs.replace(node, url="")
        yield data


async def answers(data, name, *requests):
    """For each request, what a coordinator of that catalog says that has just started."""
    standing, said = Standing(data.context, AsyncMock(time=Time(name))), []
    for request in requests:
        try:
            said.append(await standing.admit(make_mocked_request(*request), AsyncMock(return_value="served")))
        except Unavailable as error:
            said.append("given up" if "has been given up" in str(error) else "in doubt")
    return said


@pytest.mark.parametrize("informed", [[], [0]])
async def test_the_location_stops_a_catalog_whose_nodes_have_missed_the_restore(cluster, name, informed):
    async with coordinator(cluster) as lost, reaching(cluster, informed) as new:
        await own_folder(lost.context, name)
        await acting("new", take_over(new.context, [name]))
        for change in *CHANGES, ("POST", "/v1/collections/rows/rows"):
            assert await answers(lost, name, change, ("GET", "/v1/tokens")) == ["given up"] * 2
        with pytest.raises(Unavailable, match="given up"):
            await confirm(lost.context, name)
        assert await acting("new", answers(new, name, *CHANGES)) == ["served"] * 3


@pytest.mark.parametrize(
    "reached, said",
    [
        ([0, 1], ["given up"] * 3),
        ([2, 3], ["served", "in doubt", "served"]),
        ([3], ["served", "in doubt", "served"]),
        ([], ["served", "in doubt", "served"]),
    ],
)
async def test_while_the_location_is_away_a_change_needs_the_machines_word(
    cluster, name, other, reached, said
):
    async with reaching(cluster, [0, 1, 2], recovery=other) as new:
        await acting("new", take_over(new.context, [name]))
    async with reaching(cluster, reached, recovery=OUT_OF_REACH) as lost:
        assert (
            await answers(lost, name, ("GET", "/v1/tokens"), CHANGES[0], ("POST", "/v1/nodes/remove")) == said
        )


async def test_either_the_location_or_the_nodes_are_enough_for_a_live_catalog(cluster, name, tmp_path):
    (tmp_path / "no folder").touch()
    async with reaching(cluster, []) as data:
        assert await answers(data, name, CHANGES[0]) == ["served"]
    for reached, said in ([0, 1, 2], "served"), ([0, 1], "in doubt"), ([0], "in doubt"):
        async with reaching(cluster, reached, recovery=Location.at(str(tmp_path / "no folder"))) as data:
            assert await answers(data, name, CHANGES[0], *WRITES) == [said] * 3


@pytest.mark.parametrize("change", [*WRITES, CHANGES[0]])
@pytest.mark.parametrize("finds_location", [True, False])
async def test_a_catalog_that_runs_through_its_restore_acknowledges_nothing_after_it(
    cluster, name, change, finds_location, tmp_path, monkeypatch
):
    """It reaches just the two machines that the restore does not, and the request began before."""
    monkeypatch.setattr(standing_module, "CONFIRMED_FOR", 0)  # which a restore outwaits
    async with reaching(cluster, [2, 3]) as lost, reaching(cluster, [0, 1]) as new:
        await own_folder(lost.context, name)
        standing = Standing(lost.context, AsyncMock(time=Time(name)))

        async def restore_meanwhile(_):
            await standing._confirm()  # so far it is current, and no question is under way
            await acting("new", take_over(new.context, [name]))
            if not finds_location:
                shutil.move(cluster.home.recovery / name, tmp_path)

        with pytest.raises(Unavailable, match="given up" if finds_location else "acknowledges no change"):
            await standing.admit(make_mocked_request(*change), restore_meanwhile)


@pytest.mark.parametrize("machines, most_away", [(3, 1), (4, 2), (5, 3), (800, 533)])
def test_a_restore_leaves_too_few_machines_untold_to_vouch_for_the_lost_catalog(machines, most_away):
    nodes = [
        NodeInfo(name=f"n{at}", machine=f"m{at}", box="", cores=1, url=f"n{at}", algorithm=5)
        for at in range(machines)
    ]
    places = Mock(answered=(told := nodes[-1:]))
    last = LastRoll(Mock(), Mock(nodes=nodes, stand_ins=[]), places)
    last.location = "there"
    assert not last.may_run_on([*nodes[:most_away], nodes[-1]], told)  # the last is back, with an empty disk
    assert last.may_run_on(nodes[: most_away + 1], told)
    places.answered = nodes  # some go silent once they have shown their files
    assert not last.may_run_on([], nodes[most_away:])
    assert last.may_run_on([], nodes[most_away + 1 :])


@pytest.mark.parametrize(
    "named, wiped, removed, said",
    [
        ([0, 1, 2, 3], [], 0, "served"),
        ([0, 1, 2], [], 0, "served"),
        ([0, 1, 2], [2], 0, "in doubt"),
        ([0, 1, 2, 3], [3], 0, "in doubt"),
        ([0, 1, 2, 3], [], 1, "in doubt"),
    ],
)
async def test_machines_vouch_as_a_restore_would_count_them(cluster, name, named, wiped, removed, said):
    """By the last roll: not those that have joined or been emptied since, and with those that have left."""
    async with reaching(cluster, [1, 2, 3], recovery=OUT_OF_REACH) as lost:
        members, store = list(lost.context.members.nodes.values()), lost.context.etcd
        then = [
            msgspec.structs.replace(members[at], disk="old") if at in wiped else members[at] for at in named
        ]
        then += [msgspec.structs.replace(members[0], machine="gone", disk="gone")] * removed
        await store.txn((), [ELECTORATE.put("", Electorate.of(then))])
        try:
            assert await answers(lost, name, CHANGES[0], *WRITES) == [said] * 3
        finally:
            await store.txn((), [ELECTORATE.delete("")])


async def test_a_removal_that_the_location_has_not_heard_of_takes_no_seat_away(cluster, name):
    """Three of seven machines are removed. A restore that has told just those takes the rest for too few."""
    async with reaching(cluster, recovery=OUT_OF_REACH) as lost:
        members, store = list(lost.context.members.nodes.values()), lost.context.etcd
        gone = [msgspec.structs.replace(members[0], machine=label, disk=label) for label in "xyz"]
        await store.txn((), [ELECTORATE.put("", Electorate.of(members + gone))])
        try:
            assert await answers(lost, name, *WRITES) == ["in doubt"] * 2
            await generations.unseat(lost.context, [])
            assert await answers(lost, name, *WRITES) == ["served"] * 2
        finally:
            await store.txn((), [ELECTORATE.delete("")])


@pytest.mark.parametrize("answering, word", [(800, True), (534, True), (533, None)])
async def test_over_two_thirds_of_many_machines_must_vouch(answering, word):
    nodes = [
        NodeInfo(name=f"n{at}", machine=f"m{at}", box="", cores=1, url=str(at), algorithm=5, release=5)
        for at in range(800)
    ]

    async def call(url, *_, **__):
        if int(url) >= answering:
            raise Unavailable
        return {}

    context = Mock(members=Mock(nodes={node.name: node for node in nodes}))
    context.peers.call = AsyncMock(side_effect=call)
    context.etcd.txn = AsyncMock(return_value=Mock(reads=[[]]))
    assert await generations.is_current_on_nodes(context, generations.Held("", {}), "a", vouch=True) is word


async def test_of_restores_at_once_only_one_gets_the_generation(cluster, name, monkeypatch):
    together, create = asyncio.Barrier(3), Location.create

    async def create_together(*arguments):
        await together.wait()
        return await create(*arguments)

    async with reaching(cluster, []) as data:
        await own_folder(data.context, name)
        monkeypatch.setattr(Location, "create", create_together)
        restores = (acting(each, take_over(data.context, [name])) for each in "abc")
        outcomes = await asyncio.gather(*restores, return_exceptions=True)
    assert sorted(type(each).__name__ for each in outcomes) == ["Conflict", "Conflict", "set"]


@pytest.mark.parametrize("has_location", [True, False])
async def test_the_later_of_two_restores_that_shared_no_disk_wins(cluster, name, has_location, monkeypatch):
    clocks = [2 * 10**18, 0 if has_location else 2 * 10**18 + 10**10]  # a location needs no clock
    for founding, machines, clock in zip(("first", "second"), ([0, 1], [2, 3]), clocks, strict=True):
        async with reaching(cluster, machines) as data:
            if has_location:
                await own_folder(data.context, name)
            with monkeypatch.context() as patch:
                patch.setattr(generations, "time", AsyncMock(time_ns=lambda clock=clock: clock))
                await acting(founding, take_over(data.context, [name]))
    async with coordinator(cluster) as data:
        await acting("second", take_over(data.context, [name]))  # again, and now it tells every node
        assert await acting("second", answers(data, name, CHANGES[0])) == ["served"]
        assert await acting("first", answers(data, name, CHANGES[0])) == ["given up"]
        with pytest.raises(Conflict, match="has taken this catalog over"):
            await acting("first", take_over(data.context, [name]))


@pytest.mark.parametrize("failing, goes_on", [(5, True), (6, False)])
async def test_machines_may_fail_during_a_restore_while_too_few_are_untold_to_vouch(
    cluster, name, monkeypatch, failing, goes_on
):
    """Of 40 machines, 8 can vouch and 2 are dead from the start."""

    async def tell(_, own, nodes):
        return {node: {} for node in nodes if int(node.machine) >= 2 + failing * bool(own)}

    monkeypatch.setattr(generations, "tell", tell)
    async with coordinator(cluster) as data:
        members = data.context.members
        node, labels = members.nodes["node-0"], map(str, range(40))
        members.nodes = {label: msgspec.structs.replace(node, name=label, machine=label) for label in labels}
        with contextlib.nullcontext() if goes_on else pytest.raises(Unavailable, match="stopped answering"):
            await take_over(data.context, [name])


async def test_of_two_restores_that_both_win_the_create_only_one_is_current(cluster, name, monkeypatch):
    """As over SFTP: the second has found the place free, and writes a lower number once the first is done."""

    async def create_late(files, path, content):
        monkeypatch.setattr(Location, "create", create)
        monkeypatch.setattr(generations, "time", clock)
        await acting("first", take_over(data.context, [name]))
        await files.write(path, content)

    create, clock = Location.create, generations.time
    async with reaching(cluster, []) as data:
        await own_folder(data.context, name)
        monkeypatch.setattr(Location, "create", create_late)
        monkeypatch.setattr(generations, "time", Mock(time_ns=lambda: 0))
        await acting("second", take_over(data.context, [name]))
        said = [await acting(each, answers(data, name, CHANGES[0])) for each in ("first", "second")]
    assert said == [["given up"], ["served"]]


async def test_a_restore_that_went_without_the_location_tells_it_later(cluster, name, other):
    async with reaching(cluster, []) as data, reaching(cluster, [], recovery=other) as without:
        await own_folder(data.context, name)
        await acting("new", take_over(without.context, [name]))
        assert await acting("new", answers(data, name, CHANGES[0])) == ["served"]
        assert await answers(data, name, CHANGES[0]) == ["given up"]


async def test_a_location_that_has_never_had_the_roll_vouches_for_nothing(start_cluster, name):
    """The restore of this catalog's backups goes by the nodes alone."""
    cluster = start_cluster(nodes=3, coordinators=1)
    cluster.kill("coordinator")
    async with reaching(cluster, []) as data:
        assert await answers(data, name, CHANGES[0]) == ["served"]
        await data.context.etcd.txn((), [BLOBS.put("roll/digest", File("roll", 1, "", ()))])
        assert await answers(data, name, CHANGES[0]) == ["in doubt"]


@pytest.mark.parametrize("told, goes_on", [([0, 1], False), ([0], True)])
async def test_a_lost_catalog_that_is_cut_off_from_the_location_stops_unless_nearly_all_machines_are_untold(
    cluster, name, other, told, goes_on
):
    """A restore that leaves so many untold needs --stopped."""
    async with reaching(cluster, told, recovery=other) as new:
        await acting("new", take_over(new.context, [name]))
    async with reaching(cluster, set(range(4)) - set(told), recovery=OUT_OF_REACH) as lost:
        assert await answers(lost, name, *WRITES) == ["served" if goes_on else "in doubt"] * 2


@pytest.mark.parametrize("has_location", [True, False])
def test_no_two_halves_of_the_machines_can_both_have_the_catalog(has_location):
    for machines in range(4, 40):
        names = list(map(str, range(machines)))
        nodes = [NodeInfo(name=name, machine=name, box="", cores=1, url="", algorithm=3) for name in names]
        enough = generations.vouching(machines, has_location)
        assert may_run_on(Roll(catalog="lost", at=(0, 0), nodes=nodes), names[:enough], has_location)
        assert 2 * enough > machines if has_location else 2 * enough <= machines + 1


async def test_a_restore_that_was_cut_short_keeps_its_generation(cluster, name):
    async with coordinator(cluster) as data:
        folder = await own_folder(data.context, name)
        await take_over(data.context, [name])
        await data.context.etcd.txn((), [generations.TAKEN.delete(name)])
        await take_over(data.context, [name])
        await confirm(data.context, name)
        assert await folder.files.names("generations") == ["1"]


async def test_an_abandoned_name_is_spared_once_another_catalog_has_it(cluster, name):
    async with coordinator(cluster) as data:
        node = data.context.members.nodes["node-0"]
        await take_over(data.context, [name])
        assert name not in await names_lost(data.context, node)
        await acting("restored", take_over(data.context, [name]))
        assert name in await names_lost(data.context, node)


def plant_rows_of(cluster, name):
    cluster.client().create_collection(f"for-{name}", 2).insert([1], [[1, 2]])
    cluster.client().collection(f"for-{name}").snapshot()
    segment = copies(cluster, "segment")[0]
    cluster.kill("node")
    shutil.copy(segment, segment.with_name(f"{name}-segment-{'0' * 20}.1"))
    cluster.up()


async def test_files_under_a_stand_ins_name_belong_to_the_catalog_that_was_restored(cluster, name):
    plant_rows_of(cluster, stand_in := secrets.token_hex(3))
    async with coordinator(cluster) as data:
        await acting("restored", take_over(data.context, [name, stand_in]))
        assert (await lost_catalogs(data))[name] == {name, stand_in}
        with pytest.raises(Conflict, match=f"belong to catalog {name}"):
            await Backups(data).abandon(stand_in)


@pytest.mark.parametrize("is_alive_elsewhere", [False, True])
async def test_abandoning_leaves_the_folder_of_another_cluster_alone(cluster, name, is_alive_elsewhere):
    plant_rows_of(cluster, name)
    async with coordinator(cluster) as data:
        its = data.context
        if is_alive_elsewhere:
            its = replace(its, config=replace(its.config, security=Security("another")))
        folder = await own_folder(its, name)
        await folder.files.write("backups/1.json", b"")
        done = await acting("abandoner", Backups(data).abandon(name))
        assert done.left == (str(folder.files) if is_alive_elsewhere else None)
        left = await folder.files.names("backups"), await folder.files.names("generations")
    assert left == ((["1.json"], []) if is_alive_elsewhere else ([], ["1"]))
