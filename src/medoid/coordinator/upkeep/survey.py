"""What the catalog says that there should be, and what the nodes say that there is."""

import asyncio
import contextlib
import math
import time
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import islice

import msgspec

from medoid.catalog import foreign
from medoid.catalog.clock import Clock
from medoid.catalog.data import BATCHES, COLLECTIONS, HEADS, Batch, Collection, File, Head
from medoid.catalog.fallbacks import FALLBACKS, Fallback
from medoid.catalog.holds import UNKNOWN
from medoid.catalog.layout import Layout
from medoid.catalog.segment_names import (
    OLD_SEGMENTS,
    is_anothers_segment,
    is_old_segment,
    is_segment,
    tail_of,
)
from medoid.catalog.tables import Mirror, Stored
from medoid.coordinator.context import Context
from medoid.coordinator.data.fencing.whereabouts import identify
from medoid.coordinator.data.layouts import Layouts
from medoid.coordinator.safety import Domains
from medoid.coordinator.upkeep.held import Held, HeldFiles, HoldOutOfReach
from medoid.errors import Error, Unavailable
from medoid.net.loops import all_of, breathing
from medoid.net.peers import Unreachable
from medoid.protocol.copies import COPIES, QUORUM
from medoid.protocol.crews import ask_crews
from medoid.protocol.files import INVENTORY, Inventory, Space
from medoid.protocol.nodes import NodeInfo

_ASKED_AT_ONCE = 64
_LOADED_AT_ONCE = 16
_PATIENCE, _BRIEF, _SLOW = 10.0, 2.5, 0.5  # seconds for an inventory


class Listed(msgspec.Struct, frozen=True, gc=False):
    file: File
    record: Stored | Collection | Held
    """The record that lists it; for a segment, its collection; or else a backup that needs it."""
    homes: tuple[str, ...] = ()


@dataclass
class Listing:
    floor: int
    """Read before the rest, so no file stamped below it can be missing here and committed later."""
    catalog: str
    abandoned: set[str]
    """Other catalogs whose files may be deleted."""
    revision: int = 0
    """The rest is no older than this."""
    collections: dict[str, Collection] = field(default_factory=dict)
    """By uid, as are their `heads`."""
    heads: dict[str, Stored[Head]] = field(default_factory=dict)
    files: list[Listed] = field(default_factory=list)
    blobs: list[Listed] = field(default_factory=list)
    """Those of the files that have logical names."""
    layouts: list[tuple[Collection, Layout]] = field(default_factory=list)
    unreadable: list[Collection] = field(default_factory=list)
    """Collections whose layout could not be read: their segments are missing here."""
    old_segments: dict[str, set[str]] = field(default_factory=dict)
    """For those of them that have one, by uid, the note of their segments whose names do not tell."""
    unsealed: list[Batch] = field(default_factory=list)
    exposed: list[Listed] = field(default_factory=list)
    """Files that only backups need, and that lack copies on nodes that stay. A backup knows only their names,
    so they have no size or digest here, and their holders are the nodes that last showed them."""
    short: dict[str, int] | None = None
    """See `Survey.short`."""
    holds_unreadable: bool = False
    """So some may be missing from `exposed`."""
    unreadable_backup: str = ""
    """The one that is to blame for that, if any is."""
    unread_holds: list[Held] = field(default_factory=list)
    """Their segments are not known, so those are missing from `exposed` too."""
    fallbacks: dict[str, Fallback] = field(default_factory=dict)
    """By uid. They are read only while a node is draining."""

    def may_have_missed(self, name: str) -> list[str]:
        """The unreadable collections, and the backups of such, that may need this file."""
        backups = [each.backup for each in self.unread_holds if self._may_list(each.uid, name)]
        return [each.name for each in self.unreadable if self._may_list(each.uid, name)] + backups

    def _may_list(self, uid: str, name: str) -> bool:
        if is_old_segment(name) and uid in self.old_segments:
            return tail_of(name) in self.old_segments[uid]
        return is_segment(name) and not is_anothers_segment(name, uid)

    def is_anothers(self, name: str, uid: str) -> bool:
        """Whether an unreadable collection, other than this one, is known to have listed that segment."""
        return is_old_segment(name) and any(
            tail_of(name) in tails for other, tails in self.old_segments.items() if other != uid
        )


@dataclass
class Holdings:
    """One node's files, as of its last answer."""

    version: str = ""
    names: set[str] = field(default_factory=set)
    damaged: list[str] = field(default_factory=list)
    stuck: list[str] = field(default_factory=list)
    full: bool = False
    fails: bool = False
    """It runs, but its disk hangs or cannot be listed."""
    space: Space | None = None
    answers: bool = True
    is_slow: bool = False
    """So it is asked by itself, and not with its machine."""
    catalogs: set[str] | None = None
    """Those that wrote rows into its files, if that has been worked out."""

    @property
    def room(self) -> float:
        """The bytes of copies that it can be given without its reserve."""
        return self.space.free + self.space.spilled if self.space else math.inf

    def update(self, inventory: Inventory) -> None:
        if inventory.whole:
            self.names.clear()
        if inventory.whole or inventory.added or inventory.removed:
            self.catalogs = None
        self.names.difference_update(inventory.removed)
        self.names.update(inventory.added)
        self.version, self.damaged, self.full = inventory.version, inventory.damaged, inventory.full
        self.stuck, self.space = inventory.stuck, inventory.space
        self.answers, self.fails = True, inventory.hangs


class Survey:
    def __init__(
        self, context: Context, clock: Clock, layouts: Layouts, blobs: Mirror[File], held: HeldFiles | None
    ) -> None:
        self._held = held
        self._context = context
        self._clock = clock
        self._layouts = layouts
        self._blobs = blobs
        self.nodes: dict[str, NodeInfo] = {}
        self.holdings: dict[str, Holdings] = {}
        self.asked_at = 0.0
        self.asked_for = 0.0
        """The seconds of the last survey that went to the nodes."""
        self.domains = Domains({})
        self._shown: dict[str, set[str]] = {}
        """The files of each node that answers."""
        self._anywhere: set[str] | None = None

    def forget(self) -> None:
        self.holdings, self._shown = {}, {}

    async def take(self, blobs: bool = True, hurried: bool = False) -> Listing:
        """List the catalog, then bring `nodes` and `holdings` up to date.

        If `hurried`, a disk that has failed before gets little time.
        """
        holds: list[Held] | None
        unreadable = ""
        try:  # first, so that the nodes already have every file that they name
            holds = await self._held.read() if blobs and self._held else []
        except Unavailable as error:
            holds, unreadable = None, error.backup if isinstance(error, HoldOutOfReach) else ""
        listing = await self._list()
        if blobs:
            listing.blobs = [
                Listed(blob.record, blob) async for blob in breathing(await self._blobs.refresh())
            ]
            listing.files += listing.blobs
        await self._context.members.refresh()
        nodes, turns = self._context.members.nodes, asyncio.Semaphore(_ASKED_AT_ONCE)
        holdings = {name: self.holdings.get(name) or Holdings() for name in nodes}

        if any(node.draining for node in nodes.values()):
            found = await FALLBACKS.scan(self._context.etcd)
            listing.fallbacks = {each.key.rstrip("/"): each.record for each in found}

        began = time.monotonic()
        prompt = (node for name, node in nodes.items() if not holdings[name].is_slow)
        relayed = await ask_crews(self._context.peers, prompt, lambda node: holdings[node.name].version)
        for name, node in nodes.items():
            if inventory := relayed.get(node.url):
                holdings[name].update(inventory)

        async def ask(name: str) -> None:
            async with turns:
                await self._ask(nodes[name], holdings[name], hurried)

        await asyncio.gather(*(ask(name) for name, node in nodes.items() if node.url not in relayed))
        self.nodes, self.holdings, self.asked_for = nodes, holdings, time.monotonic() - began
        self.asked_at = began
        self.domains = Domains(nodes)
        self._shown = {name: held.names for name, held in holdings.items() if held.answers}
        self._anywhere = None
        listing.holds_unreadable, listing.unreadable_backup = holds is None, unreadable
        if holds and self._held:
            holds = await self._completed(self._held, holds)
            listing.unread_holds = [each for each in holds if each.unread]
            listing.exposed = await self._exposed(holds, listing)
        return listing

    async def _completed(self, held: HeldFiles, holds: list[Held]) -> list[Held]:
        unread = {each.unread for each in holds if each.unread}
        for name in unread:
            with contextlib.suppress(Unavailable):
                await held.complete(await identify(self._context, name, self.showing(File(name, 0, "", ()))))
                holds = await held.read()
        return holds

    async def short(self, listing: Listing) -> dict[str, int]:
        """By name, the copies of its `files` and `exposed` that have too few. They are counted once."""
        if listing.short is None:
            listing.short = {
                listed.file.name: count
                async for listed in breathing(listing.files + listing.exposed)
                if (count := self.copies(listed.file)) < COPIES
            }
        return listing.short

    async def has_misjudged(self) -> bool:
        """Whether enough machines were silent to leave last copies, and a new one answers after all."""
        silent = [self.nodes[name] for name, held in self.holdings.items() if not held.answers]
        if len({node.machine for node in silent}) < QUORUM:
            return False
        known = self._context.members.absences.record.since
        new = (node.url for node in silent if node.url and node.name not in known)
        return any(await all_of(map(self._context.peers.probe, islice(new, _ASKED_AT_ONCE))))

    def has_lost_a_disk(self) -> bool:
        """Whether a node has been removed since the last survey, or has come back with another disk."""
        now = self._context.members.nodes
        return now is not self.nodes and any(
            name not in now or now[name].disk != node.disk for name, node in self.nodes.items()
        )

    @property
    def hears_enough(self) -> bool:
        """Half of the nodes, or every machine but one, however many nodes that has.

        While three machines answer, nodes that have been given up do not count. Or dead ones that nobody
        removes would in time stop all repair.
        """
        heard = [self.nodes[name].machine for name, held in self.holdings.items() if held.answers]
        silent = {name for name, held in self.holdings.items() if not held.answers}
        if len(set(heard)) >= COPIES:
            silent -= self._context.members.absences.record.gone
        is_one_machine = len({self.nodes[name].machine for name in silent}) == 1
        return len(heard) >= len(silent) or (is_one_machine and len(set(heard)) >= QUORUM)

    @property
    def free_disk(self) -> int | None:
        """Bytes left on the nodes' disks, each counted once. None until half of the nodes have said.

        A write needs two machines, so one counts for no more than all the others together.
        """
        spaces = [(self.nodes[name], held.space) for name, held in self.holdings.items() if held.space]
        if not spaces or 2 * len(spaces) < len(self.holdings):
            return None
        free = {(node.box, space.device): space.free for node, space in spaces}
        users, own = defaultdict[tuple[str, int], set[str]](set), Counter[str]()
        for node, space in spaces:
            free[node.box, space.device] += space.spilled
            users[node.box, space.device].add(node.machine)
        for disk, machines in users.items():
            own[min(machines)] += free[disk] * (len(machines) == 1)
        total = sum(free.values())
        return min(total, 2 * (total - max(own.values()))) if len(own) > 1 else total

    async def full(self, listing: Listing, among: Iterable[File] | None = None) -> set[str]:
        """The nodes that take no file, or not one that needs a copy and finds no room elsewhere."""
        files = (each.file for each in listing.files) if among is None else among
        heard = {name: held for name, held in self.holdings.items() if held.answers}
        full, short = {name for name, held in heard.items() if held.full}, await self.short(listing)
        leaving = {name for name, node in self.nodes.items() if node.draining}
        takers = sorted(heard.keys() - leaving - full, key=lambda name: heard[name].room, reverse=True)
        least = heard[takers[-1]].room if takers else math.inf
        async for file in breathing(files if short or leaving else []):
            if file.size > least and (file.name in short or not leaving.isdisjoint(file.holders)):
                staying = [name for name in file.holders if name not in leaving and self.has(name, file)]
                machines = self.domains.machines(staying)
                others = [name for name in takers if self.nodes[name].machine not in machines]
                if others and len(machines) < COPIES and heard[others[0]].room < file.size:
                    return full.union(others)
        return full

    async def other_catalogs(self, listing: Listing) -> list[str]:
        """Those that have rows on the nodes, and have not been abandoned."""
        found: set[str] = set()
        async for held in breathing(list(self.holdings.values()), lambda held: len(held.names)):
            if held.catalogs is None:
                held.catalogs = foreign.catalogs_with_rows(held.names)
            found |= held.catalogs
        return sorted(found - {listing.catalog} - listing.abandoned)

    def has(self, node: str, file: File) -> bool:
        held = self.holdings.get(node)
        return held is not None and held.answers and file.name in held.names

    def showing(self, file: File) -> list[str]:
        """All the nodes that have it, listed or not."""
        if self._anywhere is None:
            self._anywhere = set[str]().union(*self._shown.values())
        return [name for name in self.nodes if self.has(name, file)] if file.name in self._anywhere else []

    def as_shown(self, file: File) -> File:
        """With the holders that it has now, which repair does not record once a file is replaced."""
        holders = [name for name in file.holders if self.has(name, file)] or self.showing(file)
        return File(file.name, file.size, file.digest, tuple(holders), shift=file.shift)

    def copies(self, file: File) -> int:
        """What those count for that its listed holders have just shown."""
        shown = self._shown  # this runs for every file, several times a round
        return self.domains.copies([name for name in file.holders if file.name in shown.get(name, ())])

    async def _exposed(self, holds: list[Held], listing: Listing) -> list[Listed]:
        listed, needed_by = {each.file.name for each in listing.files}, dict[str, Held]()
        for hold in sorted(holds, key=lambda hold: hold.uid != UNKNOWN):  # one that knows the collection wins
            needed_by.update(dict.fromkeys(hold.files - listed, hold))
            await asyncio.sleep(0)
        holders, unlisted = defaultdict[str, list[NodeInfo]](list), set(needed_by)
        for node, held in self.holdings.items():
            async for name in breathing(unlisted & held.names):
                holders[name].append(self.nodes[node])
        exposed = []
        async for name, hold in breathing(needed_by.items()):
            nodes = holders[name]
            safe = (node.name for node in nodes if node.name in self._shown and not node.draining)
            if self.domains.copies(safe) < COPIES:
                exposed.append(Listed(File(name, 0, "", tuple(node.name for node in nodes)), hold))
        return exposed

    async def _list(self) -> Listing:
        store = self._context.etcd
        await self._clock.refresh()
        listing = Listing(self._clock.time.floor, self._clock.time.catalog, await foreign.abandoned(store))
        listing.revision, batches = store.revision, await BATCHES.scan(store)
        # At one moment with the collections, since a commit moves files from a stage to its collection.
        moment = (await store.txn((), ())).revision
        listing.heads = heads = {head.key: head for head in await HEADS.scan(store, revision=moment)}
        for batch in batches:
            head = heads.get(batch.key.partition("/")[0])
            if head and batch.created > head.record.sealed_through:
                listing.files.append(Listed(batch.record.file, batch))
                listing.unsealed.append(batch.record)
        collections = (stored.record for stored in await COLLECTIONS.scan(store, revision=moment))
        listing.collections = {each.uid: each for each in collections if each.uid in heads}
        layouts = await self._load({uid: heads[uid].record for uid in listing.collections})
        for uid, collection in listing.collections.items():
            if file := heads[uid].record.layout:
                listing.files.append(Listed(file, heads[uid]))
                if (layout := layouts[uid]) is None:
                    listing.unreadable.append(collection)
                    continue
                listing.layouts.append((collection, layout))
                async for segment, homes in breathing(layout.stored()):
                    listing.files.append(Listed(segment.file, collection, homes))
        if listing.unreadable:
            notes = await OLD_SEGMENTS.get_many(store, [each.uid for each in listing.unreadable])
            listing.old_segments = {stored.key: set(stored.record) for stored in notes}
        return listing

    async def _load(self, heads: dict[str, Head]) -> dict[str, Layout | None]:
        """By uid; None if it cannot be read. A new steward has to fetch them all before any repair."""
        layouts = {uid: self._layouts.in_memory(uid, head) for uid, head in heads.items() if head.layout}
        unread = iter([uid for uid, layout in layouts.items() if layout is None])

        async def load() -> None:
            for uid in unread:
                with contextlib.suppress(Unavailable):
                    layouts[uid] = await self._layouts.load(uid, heads[uid])

        await all_of(load() for _ in range(_LOADED_AT_ONCE))
        return layouts

    async def _ask(self, node: NodeInfo, held: Holdings, hurried: bool) -> None:
        peers = self._context.peers
        began, timeout = time.monotonic(), _BRIEF if hurried and held.fails else _PATIENCE
        held.is_slow = True
        try:
            if not peers.is_up(node.url):
                raise Unreachable
            inventory = await peers.call(node.url, INVENTORY, held.version, timeout=timeout)
        except Error as error:
            held.answers = False
            held.fails = peers.is_up(node.url) or not isinstance(error, Unreachable)
            return
        held.is_slow = time.monotonic() - began > _SLOW
        held.update(inventory)
