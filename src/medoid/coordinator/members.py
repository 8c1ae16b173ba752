"""The cluster's nodes, as this coordinator last read them."""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from medoid.api.operations import some_of
from medoid.catalog import departures, etcd
from medoid.catalog.clock import TIME
from medoid.catalog.departures import DEPARTED, departing
from medoid.catalog.etcd import Etcd
from medoid.catalog.least_release import LEAST_RELEASE
from medoid.catalog.placement import ABSENCES, TRIPLES, Absences, Triples
from medoid.catalog.tables import InBackup, Mirror, Stored, Table
from medoid.catalog.turns import Turns
from medoid.coordinator.safety import Domains
from medoid.errors import Conflict, Error, NotFound
from medoid.net.loops import all_of
from medoid.net.peers import Peers, Unreachable
from medoid.net.server import PING
from medoid.protocol.compute import ComputeInfo
from medoid.protocol.copies import COPIES
from medoid.protocol.crews import MANY_NODES, roll_call
from medoid.protocol.nodes import FORGET_FIRST, WHO, Join, NodeInfo
from medoid.protocol.release import LEAST_BESIDE

T = TypeVar("T")
N = TypeVar("N", bound=NodeInfo)

KEEP_CONNECTIONS = 600.0
NODES = Table("nodes/", NodeInfo, InBackup.REBUILT)
# Written with every change, so that a refresh is one small read.
CHANGED = Table("nodes-changed", bytes, InBackup.REBUILT).prefix
# Written with every removal, which leaves no other trace.
_REMOVED = Table("nodes-removed", bytes, InBackup.DROPPED).prefix
RECORDS = "nodes"
"""How all three kinds of key start."""
COMPUTE_NODES = Table("compute-nodes/", ComputeInfo, InBackup.REBUILT)
COMPUTE_CHANGED = Table("compute-nodes-changed", bytes, InBackup.REBUILT).prefix
REFUSED = Table("refused-nodes/", str, InBackup.DROPPED)  # why, for as long as the process goes on asking
_REFUSAL_LASTS = 10  # seconds
_MOST_DOUBTS = 8
_MOST_NEWS = 500  # records in one read
_JOINS_AT_ONCE = 32  # or thousands would crowd out the lease and the requests
_WARMED_AT_ONCE = 8
_RUSH, _RUSH_LASTS = 64, 3.0  # new nodes, with no pause of so many seconds


def _twin_key(node: NodeInfo) -> str:
    return f"{node.name}/{node.origin}"


def _if_gone(node: NodeInfo) -> str:
    return f"is gone for good, run `medoid nodes remove {node.name}`"


def _departed(reads: Iterable[list[etcd.Entry]]) -> list[NodeInfo]:
    return [DEPARTED.decode(entry).record.node for entries in reads for entry in entries]


def _latest(*versions: Stored[T]) -> Stored[T]:
    return max(versions, key=lambda each: each.revision)


class Members:
    def __init__(self, store: Etcd, peers: Peers) -> None:
        self._etcd = store
        self._peers = peers
        self._revision = 0
        self._by_url: dict[str, list[NodeInfo]] = {}
        self._kept_warm: list[str] = []
        self._joins = asyncio.Semaphore(_JOINS_AT_ONCE)
        self._warmed: dict[str, float] = {}
        self._rush = 0, 0.0
        self.least_release = 0
        self._stored: list[Stored[NodeInfo]] = []
        self._reading = Turns()
        self.nodes: dict[str, NodeInfo] = {}
        """Those that store files."""
        self._compute_mirror, self._compute_revision = Mirror(store, COMPUTE_NODES), 0
        self.compute_records: list[Stored[ComputeInfo]] = []
        self.compute: dict[str, ComputeInfo] = {}
        """The compute-only nodes, but for any whose name a storage node has taken since."""
        self.workers: dict[str, NodeInfo] = {}
        """Both kinds."""
        self.answering: set[str] = set()
        """The nodes that answered when `status` last asked."""
        self.triples = Stored("", Triples(), 0, 0)
        self.absences = Stored("", Absences(), 0, 0)
        self._domains = self.nodes, Domains(self.nodes)

    @property
    def domains(self) -> Domains:
        if self._domains[0] is not self.nodes:
            self._domains = self.nodes, Domains(self.nodes)
        return self._domains[1]

    def are_too_few(self) -> bool:
        """Whether a new file would get fewer copies than with every node up."""
        return self.domains.safety(filter(self.is_up, self.nodes)) < self.domains.safety(self.nodes)

    def is_up(self, name: str) -> bool:
        node = self.nodes.get(name)
        return bool(node and node.url and self._peers.is_up(node.url))

    def down(self) -> list[NodeInfo]:
        return [
            node for url in dict.fromkeys(["", *self._peers.down()]) for node in self._by_url.get(url, ())
        ]

    async def refresh(self) -> None:
        reads = [etcd.read(CHANGED), etcd.read(COMPUTE_CHANGED), LEAST_RELEASE.read("")]
        reads += [TRIPLES.read_newer(self.triples.revision), ABSENCES.read_newer(self.absences.revision)]
        changed, compute, least, triples, absences = (await self._etcd.txn((), reads)).reads
        self.least_release = max([self.least_release, *(LEAST_RELEASE.decode(each).record for each in least)])
        if changed and changed[0].revision > self._revision:
            async with self._reading:  # while machines join by the hundred, one reading serves many callers
                if changed[0].revision > self._revision:
                    await self._read_nodes()
        if compute and compute[0].revision > self._compute_revision:
            async with self._reading:
                if compute[0].revision > self._compute_revision:
                    self.compute_records = await self._compute_mirror.refresh()
                    self._compute_revision = compute[0].revision
                    self._index_workers()
        self.triples = _latest(self.triples, *map(TRIPLES.decode, triples))
        self.absences = _latest(self.absences, *map(ABSENCES.decode, absences))

    async def _read_nodes(self) -> None:
        news = NODES.read_newer(self._revision, _MOST_NEWS)
        (changed,), removed, new = (
            await self._etcd.txn((), [etcd.read(CHANGED), etcd.read(_REMOVED), news])
        ).reads
        if len(new) == _MOST_NEWS or any(each.revision > self._revision for each in removed):
            self._stored = await NODES.scan(self._etcd)
        else:
            by_name = {each.key: each for each in (*self._stored, *map(NODES.decode, new))}
            self._stored = [by_name[name] for name in sorted(by_name)]
        self._revision = changed.revision
        if (joined := len(self._stored) - len(self.nodes)) > 0 and self.nodes:
            count, until = self._rush
            self._rush = joined + count * (time.monotonic() < until), time.monotonic() + _RUSH_LASTS
        self.nodes = {each.key: self._as_used(each.record) for each in self._stored}
        self._by_url = {}
        for node in self.nodes.values():
            self._by_url.setdefault(node.url, []).append(node)
        self._index_workers()

    def _index_workers(self) -> None:
        records = (each for each in self.compute_records if each.key not in self.nodes)
        self.compute = {each.key: self._as_used(each.record) for each in records}
        self.workers, crews = {**self.nodes, **self.compute}, defaultdict[int, list[str]](list)
        for node in self.workers.values():
            crews[node.crew].append(node.url)
        before, self._peers.kin = self._peers.kin, {url: crew for crew in crews.values() for url in crew}
        self._peers.forget(before.keys() - self._peers.kin.keys())
        self._kept_warm = [*(map(min, crews.values()) if len(self.workers) > MANY_NODES else self._peers.kin)]

    def _as_used(self, node: N) -> N:
        """One of too early a release counts as down."""
        return replace(node, url="") if node.release < max(self.least_release, LEAST_BESIDE) else node

    @property
    def is_rush(self) -> bool:
        """Many nodes are joining. Each is recorded before it listens, so calls that can wait should."""
        count, until = self._rush
        return count > _RUSH and time.monotonic() < until

    def as_read(self) -> etcd.Compare:
        """No node's record has changed since the last refresh."""
        return etcd.at_revision(CHANGED, self._revision)

    async def keep_warm(self) -> None:
        """Hold two connections, for a call and its ping, to each node: a thousand handshakes take seconds.

        Of many nodes, that is to one on each machine.
        """
        if self.is_rush:
            return
        due = time.monotonic() - KEEP_CONNECTIONS / 2
        cold = (url for url in self._kept_warm if url and self._warmed.get(url, due) <= due)

        async def warm() -> None:
            for url in filter(self._peers.is_up, cold):
                with contextlib.suppress(Error):
                    await all_of(self._peers.call(url, PING, None) for _ in range(2))
                    self._warmed[url] = time.monotonic()

        await all_of(warm() for _ in range(_WARMED_AT_ONCE))

    async def join(self, join: Join, _: memoryview) -> int | None:
        async with self._joins:
            return await self._record(join)

    async def _record(self, join: Join) -> int | None:
        """Record a node that has started. It stays draining if it was.

        A join that is older than the node's record, or than a removal, may be from a process that is gone.
        """
        node = msgspec.convert(msgspec.structs.asdict(join), NodeInfo)
        reads = NODES.read(node.name), LEAST_RELEASE.read(""), *departures.reading(node.name)
        found = (await self._etcd.txn((), reads)).reads
        stored, least = NODES.one(found[0]), LEAST_RELEASE.one(found[1])
        departed = _departed(found[2:])
        known = stored.record if stored else None
        if stored and stored.revision > join.as_of:
            return self._etcd.revision
        if join.release < max(least.record if least else 0, LEAST_BESIDE):
            if stored and stored.record.has_address_of(join):  # or it would go on being sent work
                gone_back = replace(stored.record, url="", release=join.release)
                await self._etcd.txn(
                    [NODES.unchanged(stored)], [NODES.put(node.name, gone_back), etcd.put(CHANGED, b"")]
                )
            raise await self._refusal(
                join, "it runs an earlier release than the cluster's files need. Upgrade it."
            )
        if join.has_other_name and await self.former_name(node) not in ("", node.name.removesuffix("-0")):
            raise Conflict(f"the node at {node.origin} has another name")
        if known:
            await self._refuse_twin(join, known)
            node = replace(node, draining=known.draining, draining_since=known.draining_since)
        else:
            for earlier in departed:
                await self._refuse_unmounted(join, earlier)
            node = replace(node, draining=any(it.draining for it in departed if it.disk == join.disk))
        if join.has_memos and not (known and known.disk == join.disk):
            return FORGET_FIRST
        # Written even if it is the same, so that the join of an earlier process cannot follow it.
        writes = [NODES.put(node.name, node), *[etcd.put(CHANGED, b"")] * (node != known)]
        writes.append(REFUSED.delete(_twin_key(join)))
        if known and not node.succeeds(known):
            writes.append(departing(known))
        same = NODES.unchanged(stored) if stored else NODES.absent(node.name)
        when = [same, etcd.none_written_after(_REMOVED, join.as_of)]
        when.append(LEAST_RELEASE.unchanged(least) if least else LEAST_RELEASE.absent(""))
        return None if (await self._etcd.txn(when, writes)).succeeded else self._etcd.revision

    async def former_name(self, first: NodeInfo, _: object = None) -> str:
        if not self.is_rush:  # or each new machine would have all the members indexed again
            await self.refresh()

        def is_alike(node: NodeInfo) -> bool:
            return node.machine == first.machine and node.name.endswith("-0")

        members = [each.record for each in self._stored if is_alike(each.record)]
        if not (names := [node.name for node in members if node.has_address_of(first)]):
            # Under any other name, a machine that has not mounted its disk would be let in.
            away = [node for node in members if not self.is_up(node.name)]
            away += filter(is_alike, (each.record.node for each in await DEPARTED.scan(self._etcd)))
            names = [node.name for node in away if first.lies_under_mount_of(node)]
        return (first.name if first.name in names else min(names, default="")).removesuffix("-0")

    async def is_displaced(self, node: Join, _: object = None) -> bool:
        """A node that a person has removed is on no record, so it stays out until it is started again."""

        def seems_so() -> bool:
            if (known := self.nodes.get(node.name)) and not known.url:  # a restore expects it
                is_meant = known.disk == node.disk or node.lies_under_mount_of(known)  # which is then refused
                return is_meant and node.release >= self.least_release
            return bool(known and not known.has_address_of(node))

        if seems_so():  # every node asks, so only a yes is worth a read
            await self.refresh()
        if node.name in self.nodes:
            return seems_so()
        found = await self._etcd.txn((), departures.reading(node.name))
        return any(map(node.succeeds, _departed(found.reads)))

    async def _refuse_unmounted(self, join: Join, known: NodeInfo) -> None:
        if join.lies_under_mount_of(known):  # what it stored would be hidden by the next mount
            raise await self._refusal(
                join,
                f"its disk is not mounted at {known.mount}. Mount it and restart. If it {_if_gone(known)}.",
            )

    async def _refuse_twin(self, join: Join, known: NodeInfo) -> None:
        """A node may get a new disk or a new address. With both, or beside the old one, it is another."""
        await self._refuse_unmounted(join, known)
        if not known.url:
            return
        if_gone = _if_gone(known)
        if known.has_address_of(join):
            return
        if known.disk not in ("", join.disk):
            remedy = f"If that {if_gone}. Otherwise rename this one's folder, which keeps its files, and give"
        elif (answers := await self._another_answers(known, join.process)) is None:
            remedy = (
                f"It is silent, and this may be a copy. If it {if_gone}. Otherwise stop this one, or give"
            )
        elif answers:
            remedy = "Stop one of them, or give"
        else:
            return
        raise await self._refusal(
            join, f"the node at {known.origin} has that name. {remedy} this one its own --name."
        )

    async def _refusal(self, join: Join, reason: str) -> Conflict:
        refusal = f"{join.name} at {join.origin} is not let in, since {reason}"
        if not join.has_other_name:
            lease = await self._etcd.call("lease/grant", {"TTL": _REFUSAL_LASTS})
            await self._etcd.txn((), [REFUSED.put(_twin_key(join), refusal, lease["ID"])])
        return Conflict(refusal)

    async def _another_answers(self, known: NodeInfo, process: str) -> bool | None:
        """None if that cannot be told."""
        try:
            return await self._peers.call(known.url, WHO, None) != process
        except Unreachable:
            return False if await self._peers.has_left(known.url) else None
        except Error:  # something does
            return True

    async def doubts(self) -> list[str]:
        """About who is who, for `status`."""
        return [stored.record for stored in await REFUSED.scan(self._etcd)][:_MOST_DOUBTS]

    async def set_draining(
        self,
        names: Collection[str],
        draining: bool,
        begun: Callable[[], None] = lambda: None,
        last: Sequence[etcd.Op] = (),
    ) -> None:
        """A drain is refused if too few machines would stay, counting any drain that comes first.

        Many nodes take several writes. `begun` is called after each, and `last` joins the last.
        """
        await self.refresh()
        left, heard = list(names), await roll_call(self._peers, [*self.nodes.values()] * draining)
        while left:
            await self.refresh()
            if unknown := set(left) - self.nodes.keys():
                raise NotFound(f"there is no node {min(unknown)!r}")
            if draining:
                self._require_enough_without(set(names), heard)
            some = left[: max(etcd.MAX_OPS - len(last), 1)]
            if await self._mark([self.nodes[name] for name in some], draining, last if some == left else ()):
                del left[: len(some)]
                begun()
        await self.refresh()

    def _require_enough_without(self, leaving: set[str], heard: Collection[str]) -> None:
        """A machine that does not answer holds no copy within reach, so draining it takes none away."""
        serving = {name for name, node in self.nodes.items() if not node.draining}
        living = {name for name in serving if self.nodes[name].url in heard}
        after = Domains(self.nodes | {name: replace(self.nodes[name], draining=True) for name in leaving})
        too_few = f"that would leave fewer than {COPIES} machines to hold copies"
        if after.safety(serving - leaving) < COPIES:
            raise Conflict(f"{too_few}: add nodes first")
        if after.safety(living - leaving) < after.safety(living):
            racks, silent = ", or only one rack" * after.has_racks, sorted(serving - living - leaving)
            raise Conflict(f"{too_few}{racks}: start {some_of(silent)}, or add nodes first")

    async def date_drains(self) -> None:
        """Those that an earlier release or a restore has recorded. One with no date does not end."""
        if undated := [node for node in self.nodes.values() if node.draining and node.draining_since is None]:
            await self._mark(undated[: etcd.MAX_OPS], True)

    async def _mark(self, nodes: list[NodeInfo], draining: bool, also: Sequence[etcd.Op] = ()) -> bool:
        """False if the members have changed since they were read, or the clock has just moved."""
        as_read = self.as_read()
        clock = await TIME.get(self._etcd, "")
        now, writes = int(clock.record.now) if clock else 0, [etcd.put(CHANGED, b""), *also]
        for node in nodes:
            since = now if node.draining_since is None else node.draining_since
            marked = replace(node, draining=draining, draining_since=since if draining else None)
            writes.append(NODES.put(node.name, marked))
        when = [as_read, TIME.unchanged(clock) if clock else TIME.absent("")]
        return (await self._etcd.txn(when, writes)).succeeded

    async def remove(
        self, name: str, as_of: int, also: Sequence[etcd.Op] = (), when: Sequence[etcd.Compare] = ()
    ) -> bool:
        """False if it has started again, or been drained or undrained, since that revision."""
        writes = [NODES.delete(name), etcd.put(_REMOVED, b""), etcd.put(CHANGED, b""), *also]
        outcome = await self._etcd.txn([NODES.not_written_after(name, as_of), *when], writes)
        await self.refresh()
        return outcome.succeeded

    async def expect(self, nodes: Iterable[NodeInfo], departed: list[NodeInfo], guard: etcd.Compare) -> None:
        """Enter a lost catalog's nodes as members that are down. Their addresses may be others' by now."""
        await self._etcd.in_batches(map(departing, departed), [guard])
        for node in nodes:
            writes = [
                NODES.put(node.name, replace(node, url="", draining_since=None)),
                etcd.put(CHANGED, b""),
            ]
            outcome = await self._etcd.txn([guard, NODES.absent(node.name)], writes, [NODES.read(node.name)])
            if outcome.succeeded or not (now := NODES.one(outcome.reads[0])):
                continue
            if now.record.lies_under_mount_of(node):  # the empty catalog could not know that
                await self._etcd.txn([guard], writes)
            elif not now.record.succeeds(node):
                await self._etcd.txn([guard], [departing(node)])
        await self.refresh()
