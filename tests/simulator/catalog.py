"""A cluster's etcd members, which share one `Store`, and the little that their keepers do here.

A member answers while it is in touch with a second one. The catalog is lost when no member's folder is left.
Raft, damaged disks and the changing of seats are not simulated: the tests of those use real etcd.
"""

import asyncio
import contextlib
import itertools
import secrets
import time
from functools import partial

import aiohttp
import msgspec

from medoid.catalog import etcd
from medoid.catalog.member.config import MEMBERS, keeper_address, name_of
from medoid.catalog.member.roster import ROSTER, SPARES, Roster
from medoid.keeper.admission import STANCE, Stance
from medoid.net.addresses import Address
from medoid.net.loops import running
from medoid.net.security import load_security
from medoid.net.server import make_app, run_until_signalled, serve
from tests.simulator.network import refusal
from tests.simulator.store import Store

_LOOK_EVERY = 0.5
_COMMIT = 0.5e-3, 4e-3  # seconds through the log
_SPARE_LEASE = 5


class Catalogs:
    def __init__(self, patches, scheduler, network, history):
        self._scheduler, self._network, self._history = scheduler, network, history
        self._stores, self._led_at = {}, {}
        self._members = {}  # by port

        def post(session, url, *, data=None, json=None, **options):
            origin, _, path = str(url).partition("/v3/")
            if not path:
                return real_post(session, url, data=data, json=json, **options)
            return self._post(Address.parse(origin).port, path, json or msgspec.json.decode(data))

        # HTTP is left out, since an idle cluster's calls of the catalog would take most of a test's time.
        real_post = patches.function(aiohttp.ClientSession, "post", post)

    def run_member(self, home, layout, slot):
        seats = layout.of("etcd")[:MEMBERS]
        process = self._scheduler.process

        async def stance(*_):
            return Stance(name_of(slot.address), "voting")

        async def keep():
            app = make_app(load_security(home.credentials, tls=False))
            serve(app, STANCE, stance)
            async with running(self._lead(member) if slot in seats else self._stand_by(member)):
                await run_until_signalled(app, keeper_address(slot.address).listen())

        member = _Member(process, slot, seats, self._catalog_of(home, seats) if slot in seats else None)
        if member.catalog:
            (home.data_dir(slot) / "catalog").write_text(member.catalog)
            member.log = (home.data_dir(slot) / "writes.wal").open("ab", buffering=0)
            self._members[slot.port] = member
            process.at_exit[lambda: self._members.pop(slot.port).log.close()] = None
        asyncio.run(keep())

    def _catalog_of(self, home, seats):
        for disk in (home.data_dir(seat) / "catalog" for seat in seats):
            if disk.exists():
                return disk.read_text()
        name = str(secrets.randbits(63))
        self._stores[name] = store = Store(partial(self._log, name))
        roster = Roster(tuple(seat.address for seat in seats), 1, name)
        store.call("kv/txn", {"success": [ROSTER.put("", roster)]})
        return name

    def _log(self, catalog, key, value):
        """Never cut short, so a test that searches etcd's disk finds at least what it would on a real one."""
        self._history.note(key, value)
        for member in self._members.values():
            if member.catalog == catalog:
                member.log.write(key + (value or b""))

    def _in_touch(self, member):
        others = (self._members.get(seat.port) for seat in member.seats if seat != member.slot)
        return [
            each
            for each in others
            if each and each.process.is_awake and not self._network.is_cut(member.slot.port, each.slot.port)
        ]

    def _has_quorum(self, member):
        return any(other.catalog == member.catalog for other in self._in_touch(member))

    async def _lead(self, member):
        store = self._stores[member.catalog]
        while True:
            if self._has_quorum(member):
                if time.monotonic() - self._led_at.get(store, 0) > 2 * _LOOK_EVERY:
                    store.renew_leases()
                self._led_at[store] = time.monotonic()
                store.end_leases()
            await asyncio.sleep(_LOOK_EVERY)

    async def _stand_by(self, spare):
        """It makes its offer, as `status` expects, but never takes a seat."""
        leases = {}
        for turn in itertools.count():
            for member in filter(self._has_quorum, self._in_touch(spare)):
                store, address = self._stores[member.catalog], spare.slot.address
                if "TTL" not in store.call("lease/keepalive", {"ID": leases.get(store)})["result"]:
                    leases[store] = store.call("lease/grant", {"TTL": _SPARE_LEASE})["ID"]
                    store.call("kv/txn", {"success": [SPARES.put(name_of(address), address, leases[store])]})
            await asyncio.sleep(_LOOK_EVERY if turn else 0.01)

    @contextlib.asynccontextmanager
    async def _post(self, port, path, body):
        loop, caller = asyncio.get_running_loop(), self._scheduler.process
        answered = loop.create_future()

        def reply(content):
            self._network.carry(port, caller.port, loop.soon, settle, content)

        def settle(content):
            if not answered.done():
                answered.set_result(content)

        def arrive():
            if member := self._members.get(port):
                is_write = path != "kv/txn" or etcd._THROUGH_LOG in body.get("success", ())
                delay = self._scheduler.random.uniform(*_COMMIT) * is_write
                self._scheduler.after(delay, answer, member)
            else:
                reply(None)

        def answer(member):
            if not member.process.is_alive:
                reply(None)
            elif member.process.is_paused:
                member.process.when_awake(answer, member)
            elif path == "maintenance/status" or self._has_quorum(member):
                reply(msgspec.json.encode(self._answer(member, path, body)))
            elif not answered.done():
                self._scheduler.after(0.1, answer, member)

        if caller.is_alive:
            self._network.carry(caller.port, port, arrive)
        if not caller.is_alive or (content := await answered) is None:
            raise refusal()
        yield _Response(content + b"\n")

    def _answer(self, member, path, body):
        store = self._stores[member.catalog]
        self._scheduler.look_from(member.process)  # another's disk may be full
        if path == "watch":
            events = store.events(body["create_request"])
            return {"result": {"canceled": True} if events is None else {"events": events}}
        if path == "maintenance/status":
            reply = {"header": {"revision": str(store.revision)}, "dbSize": "1048576"}
            reply |= {"leader": "1"} if self._has_quorum(member) else {}
        else:
            reply = store.call(path, body)
        if "header" in reply:
            reply["header"] |= {"cluster_id": member.catalog, "member_id": str(member.slot.port)}
        return reply


class _Member(msgspec.Struct):
    process: object
    slot: object
    seats: list
    catalog: str | None
    """Which is etcd's ID for the cluster too. A spare has none."""
    log: object = None


class _Response:
    """As much of aiohttp's as the catalog's client reads."""

    def __init__(self, body):
        self._body, self.content = body, self

    async def json(self):
        return msgspec.json.decode(self._body)

    async def iter_any(self):
        yield self._body
