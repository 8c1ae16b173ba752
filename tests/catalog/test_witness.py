"""No answer rests on one member's word. The members are real, and one's replies are changed on their way."""

import copy
import secrets

import pytest
from msgspec.structs import replace

from medoid.catalog import etcd
from medoid.catalog.etcd import Etcd, Fence, Fenced
from medoid.errors import Unavailable


def tamper(store, change):
    """Have `change(reply)` edit what the member that is asked first says of its records."""
    send, store._current = store.call_member, store.urls[0]

    async def call_member(url, path, body, timeout):
        reply = await send(url, path, body, timeout)
        if url == store.urls[0] and path.startswith("kv/"):
            change(reply)
        return reply

    store.call_member = call_member


def of_record(key, change):
    def edit(reply):
        for found in reply, *etcd._ranges(reply):
            if "kvs" in found:
                entries = (change(entry) if entry.key == key else entry for entry in found["kvs"])
                found["kvs"] = [entry for entry in entries if entry]

    return edit


DAMAGE = {
    "created later": lambda entry: replace(entry, created=entry.created + 8192),
    "created earlier": lambda entry: replace(entry, created=entry.created - 1),
    "written later": lambda entry: replace(entry, revision=entry.revision + 8192),
    "leased": lambda entry: replace(entry, lease=1),
    "absent": lambda entry: None,
}


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    """With no spare for etcd. The store would take it for a member, and turn to it after a slow reply."""
    return start_shared_cluster(nodes=3)


@pytest.fixture
async def store(cluster):
    async with cluster.etcd() as store:
        yield store


@pytest.fixture
def key():
    return f"witnessed-{secrets.token_hex(4)}/key"


@pytest.mark.parametrize("damage", DAMAGE)
async def test_every_way_to_read_gives_the_true_record(store, key, damage):
    revision = (await store.txn((), [etcd.put(key, b"value")])).revision
    true, prefix = etcd.Entry(key, b"value", revision, revision, 0), key.removesuffix("key")

    async def first_read(store, *txn):
        return (await store.txn(*txn)).reads[0]

    for read, *arguments in (
        (Etcd.get_many, [key]),
        (Etcd.get_many, [key], revision),
        (Etcd.scan, prefix),
        (Etcd.scan, prefix, revision),
        (first_read, (), [etcd.read(key), etcd.put(prefix[:-1], b"")]),
        (first_read, [etcd.at_revision(key, 0)], (), [etcd.read(key)]),
    ):
        tamper(fresh := Etcd(store.urls, store._session), of_record(key, DAMAGE[damage]))
        assert await read(fresh, *arguments) == [true]


@pytest.mark.parametrize("fenced", [False, True])
async def test_a_compare_that_only_one_member_passes_has_failed(store, key, fenced):
    await store.txn((), [etcd.put(key, b"value")])
    absent, write, send = [etcd.at_revision(key, 0)], [etcd.put(key, b"other")], store.call_member

    async def call_member(url, path, body, timeout):
        """The first member lacks the key. All take one branch, and it reports the other."""
        reply = await send(url, path, body, timeout)
        if url != store.urls[0] or "compare" not in body:
            return reply
        own = copy.deepcopy(reply["responses"][-1])
        taken = body["success"][0]["request_txn"]["success"] if fenced else body["success"][:-2]
        note = etcd._entry(taken[-1]["request_put"], url)
        entries = own["response_range"]["kvs"]
        entries[-1] = replace(entries[-1], value=note.value)
        puts = [{"response_put": {}}] * len(taken)
        parts = [{"response_txn": {"succeeded": True, "responses": puts}}] if fenced else puts
        return {**reply, "succeeded": True, "responses": [*parts, {"response_delete_range": {}}, own]}

    store.call_member, store._current = call_member, store.urls[0]
    if fenced:
        with pytest.raises(Fenced), Fence(absent, [], 0):
            await store.txn((), write)
    else:
        assert not (await store.txn(absent, write)).succeeded


@pytest.mark.parametrize("offset", [-1, 1 << 20])
async def test_a_member_that_has_miscounted_gives_no_revision(store, key, offset):
    def miscount(reply):
        for part in reply, *etcd._ranges(reply):
            part["header"]["revision"] = str(int(part["header"]["revision"]) + offset)
        of_record(etcd._NOTE, lambda entry: replace(entry, revision=entry.revision + offset))(reply)

    written = (await store.txn([etcd.at_revision(key, 0)], [etcd.put(key, b"value")])).revision
    tamper(store, miscount)
    revision = (await store.txn((), ())).revision
    assert revision >= written and await store.get_many([key], revision)


async def test_a_write_that_one_history_lacks_is_not_missed(store, key):
    after = (await store.txn((), [etcd.put(key, b"old")])).revision
    await store.txn((), [etcd.put(key, b"new")])
    events = store._events

    async def forgetful(url, watch):
        async for event in events(url, watch):
            if url != store._current or event[0] != key:
                yield event

    store._events = forgetful
    with pytest.raises(Unavailable, match="no other member confirms"):
        await store.changes(key.removesuffix("key"), after)


async def test_one_member_under_two_names_is_no_witness_for_itself(store, key):
    twice = Etcd([store.urls[0], store.urls[0] + "/."], store._session)
    with pytest.raises(Unavailable, match="says otherwise"):
        await twice.call("kv/txn", {"success": [etcd.read(key)]}, patience=0)


async def test_nothing_is_written_into_another_catalog(store, key):
    await store.get(key)
    store._founding = b"of a lost catalog"
    for _ in range(2):
        with pytest.raises(Unavailable, match="replaced"):
            await store.txn((), [etcd.put(key, b"value")])
    assert await Etcd(store.urls, store._session).get(key) is None


async def test_the_catalog_has_gone_back_once_two_members_say_so(store, key):
    await store.get(key)
    store.revision += 1 << 30
    with pytest.raises(Unavailable, match="went back"):
        await store.get(key)
    assert not store.lost
    while not store.lost:
        with pytest.raises(Unavailable, match="went back"):
            await store.get(key)
