"""Taking a catalog's next generation, and asking whether another has taken a later one."""

import asyncio
import contextlib
import itertools
import logging
import random
import secrets
import time
from collections.abc import Container, Iterable, Iterator, Sequence
from typing import ClassVar, NamedTuple

import msgspec
from msgspec.structs import replace

from medoid.api.operations import some_of
from medoid.catalog import records
from medoid.catalog.clock import TIME
from medoid.catalog.foreign import ABANDONED
from medoid.catalog.rolls import ELECTORATE, Electorate
from medoid.catalog.tables import InBackup, Table
from medoid.coordinator.context import Context
from medoid.coordinator.data.fencing import location as recovery
from medoid.coordinator.data.fencing.location import Folder, folder_of
from medoid.errors import Conflict, Error, Unavailable
from medoid.net.loops import all_of, first_of
from medoid.protocol.copies import QUORUM
from medoid.protocol.generations import (
    GENERATIONS,
    GIVEN_UP,
    Generation,
    Generations,
    Succession,
    from_successions,
    highest,
)
from medoid.protocol.nodes import NodeInfo

log = logging.getLogger(__name__)

CONFIRMED_FOR = 2.0
"""Seconds for which a coordinator takes changes without asking again. A restore or `abandon` outwaits it."""
PATIENCE = 10.0
_FEW_VOUCH = 8  # machines
_ASK_REST_AFTER = 1.0  # seconds
_asking: set[asyncio.Task[None]] = set()  # the event loop holds tasks only weakly
_FOLDER = recovery.GENERATIONS
_CLAIMS = "claims"


class _Taken(msgspec.Struct, frozen=True):
    """As the catalog and the recovery location store it."""

    least_format: ClassVar[int] = 5

    generation: Generation


TAKEN = Table("generations/", _Taken, InBackup.REBUILT)  # by the catalog's name
TAKEN_BY_RELEASE_4 = Table("taken-over/", Succession, InBackup.DROPPED)


class Held(NamedTuple):
    """The generations that this catalog has."""

    founding: str
    generations: Generations

    def number(self, catalog: str) -> int:
        return self.generations.get(catalog, Generation()).number

    def is_outdated(self, catalog: str, known: Generations) -> bool:
        return known.get(catalog, Generation()).outdates(self.founding, self.number(catalog))


async def read_held(context: Context) -> Held:
    asked = [TIME.read(""), *(each.read_under("") for each in (ABANDONED, TAKEN_BY_RELEASE_4, TAKEN))]
    clock, abandoned, succeeded, taken = (await context.etcd.txn((), asked)).reads
    earlier = [TAKEN_BY_RELEASE_4.decode(each).record for each in succeeded]
    inherited = {ABANDONED.decode(each).key: Generation() for each in abandoned} | from_successions(earlier)
    owner = TIME.decode(clock[0]).record.catalog if clock else ""
    return Held(
        earlier[0].heir if earlier else context.etcd.founding,
        {name: replace(each, owner=owner) for name, each in inherited.items()}
        | {each.key: each.record.generation for each in map(TAKEN.decode, taken)},
    )


async def take_over(context: Context, names: Sequence[str], *, in_location: bool = True) -> set[NodeInfo]:
    """Afterwards no other catalog is served under these names. The first is the lost catalog's own.

    It may be called again. Raises Conflict if another restore has got there first, or has come since.
    Returns the nodes that have been told.
    """
    await context.members.refresh()
    catalog, held = names[0], await read_held(context)
    heard = await tell(context, {}, nodes := list(context.members.nodes.values()))
    folder = await folder_of(context, catalog) if in_location else None
    if not await TAKEN.get(context.etcd, catalog):
        known = highest(*heard.values(), held.generations)
        new = Generation(_after(known[name] for name in names if name in known), held.founding, catalog)
        taken = _Taken(await _create(folder, new) if folder else new)
        await context.etcd.txn([TAKEN.absent(catalog)], [TAKEN.put(catalog, taken)])
    held = await read_held(context)
    if await _is_outdated(context, held, catalog, folder):
        raise _overtaken()
    await context.etcd.in_batches(TAKEN.put(name, _Taken(held.generations[catalog])) for name in names[1:])
    told = await tell(context, (await read_held(context)).generations, heard)
    untold = {node.machine for node in nodes if node not in told}
    if (silent := heard.keys() - told) and len(untold) >= vouching(len({n.machine for n in nodes}), False):
        which = some_of(sorted(node.name for node in silent))
        raise Unavailable(f"{which} stopped answering: start every node and try again")
    return set(told)


def _after(known: Iterable[Generation]) -> int:
    """Above them all. The time orders restores that have met no common witness, and chance breaks a tie."""
    return max([time.time_ns() // 1000, *(each.number for each in known)]) + 1 + secrets.randbelow(10**6)


async def _create(folder: Folder, wanted: Generation) -> Generation:
    """Of two catalogs that have read the same generations, only one gets the next."""
    while True:
        known = await _read_all(folder)
        # The last may be that of an attempt which was cut short.
        if known.get(place := max(known, default=0), Generation()).holder != wanted.holder or not place:
            await _append(folder, known, replace(wanted, number=_after([*known.values(), wanted])))
            known, place = await _read_all(folder), place + 1
        if (own := known.get(place, Generation())).holder != wanted.holder:
            raise _overtaken()
        if not (rivals := await _rivals(folder, place, own)):
            return own
        await _append(folder, known, replace(own, number=_after([*known.values(), *rivals])))


async def _append(folder: Folder, known: dict[int, Generation], new: Generation) -> None:
    await folder.files.create(f"{_FOLDER}/{max(known, default=0) + 1}", records.encode(_Taken(new)))


async def _rivals(folder: Folder, place: int, own: Generation) -> list[Generation]:
    """Others that won the same place, in a store whose create is a check and then a write, as over SFTP.

    Each writes under a name of its own before it lists, so of two at least one sees the other.
    """
    await folder.files.write(f"{_CLAIMS}/{place}-{own.number}", b"")
    claims = (name.partition("-") for name in await folder.files.names(_CLAIMS))
    numbers = {int(number) for at, _, number in claims if at == str(place) and number.isdecimal()}
    return list(map(Generation, numbers - {own.number}))


def _overtaken() -> Conflict:
    return Conflict(
        "a restore or `abandon` on other etcd members has taken this catalog over. To do it here all the "
        "same, empty these members' folders first"
    )


async def _read_all(folder: Folder) -> dict[int, Generation]:
    """By their places in the order in which they were taken."""

    async def read(name: str) -> tuple[int, Generation]:
        try:
            content = await folder.files.read(f"{_FOLDER}/{name}")
            return int(name), records.decode(content or b"", _Taken).generation
        except ValueError:
            raise Unavailable(f"{_FOLDER}/{name} is damaged in {folder.files}") from None

    return dict(await all_of(map(read, filter(str.isdecimal, await folder.files.names(_FOLDER)))))


async def confirm(context: Context, catalog: str) -> None:
    """Raises Unavailable if another catalog has a later generation of this name by now."""
    if await _is_outdated(context, await read_held(context), catalog, await folder_of(context, catalog)):
        raise Unavailable(GIVEN_UP)


async def _is_outdated(context: Context, held: Held, catalog: str, folder: Folder | None) -> bool:
    if folder and not await is_current_in(folder, held, catalog):
        return True
    return await is_current_on_nodes(context, held, catalog) is False


async def is_current_in(folder: Folder, held: Held, catalog: str) -> bool:
    """If it was restored without the location, that is now told, or it would vouch for the lost catalog."""
    known, own = await _read_all(folder), held.generations.get(catalog, Generation())
    if own.holder == held.founding and own.number > max((each.number for each in known.values()), default=0):
        await _append(folder, known, own)
    return not any(held.is_outdated(catalog, {catalog: each}) for each in known.values())


def vouching(machines: int, has_location: bool) -> int:
    """How many of a catalog's machines can vouch for it. A restore must not leave so many untold.

    They only stand in for the location, so much can be asked of them, and little of a restore. Up to release
    0.6.0 a catalog could have none, and then took the word of half of them, or of a few among many.
    """
    if has_location:
        return max(QUORUM, machines - max(1, (machines - 1) // 3))
    return max(QUORUM, min(-(-machines // 2), _FEW_VOUCH), machines // 16 + 1)


async def unseat(context: Context, nodes: Container[str]) -> None:
    """On the admin's word that there was no restore, the machines that stay without these nodes can vouch."""
    staying = {node.machine for node in context.members.nodes.values() if node.name not in nodes}
    while (stored := await ELECTORATE.get(context.etcd, "")) and stored.record.machines - staying:
        smaller = replace(stored.record, machines=stored.record.machines & staying)
        await context.etcd.txn([ELECTORATE.unchanged(stored)], [ELECTORATE.put("", smaller)])


async def is_current_on_nodes(context: Context, held: Held, catalog: str, vouch: bool = False) -> bool | None:
    """By the word of two machines, or of enough to `vouch` for it. None if too few agree."""
    machines = {node.machine for node in context.members.nodes.values()}
    needed = vouching(len(machines), True) if vouch else QUORUM
    stored = await ELECTORATE.get(context.etcd, "") if vouch else None
    electorate = stored.record if stored else Electorate.of([])
    seats = len(electorate.machines)  # a restore knows of no removal since the last roll
    votes = min(seats, vouching(seats, True))
    agreeing, refusing, enough = list[NodeInfo](), list[NodeInfo](), asyncio.Event()

    def have_agreed(count: int) -> bool:
        return len(agreeing) >= count and sum(node in electorate for node in agreeing) >= votes

    async def ask(node: NodeInfo) -> None:
        known = (await tell(context, held.generations, [node])).get(node)
        if known is not None:
            (refusing if held.is_outdated(catalog, known) else agreeing).append(node)
            if have_agreed(needed) or len(refusing) == QUORUM:
                enough.set()

    def start(nodes: Iterable[NodeInfo]) -> list[asyncio.Task[None]]:
        """A call is left to end by itself, since cancelling it would close its connection."""
        _asking.update(tasks := [asyncio.create_task(ask(node)) for node in nodes])
        for task in tasks:
            task.add_done_callback(_asking.discard)
        return tasks

    unasked = _one_of_each_machine(context)
    calls = start(itertools.islice(unasked, needed + max(QUORUM, needed // 2)))
    if vouch:
        await first_of(all_of(map(asyncio.shield, calls)), enough.wait(), asyncio.sleep(_ASK_REST_AFTER))
        calls += [] if enough.is_set() else start(unasked)
    await first_of(all_of(map(asyncio.shield, calls)), enough.wait())
    if len(refusing) >= QUORUM:
        return False
    if refusing:  # one disk must not stop the cluster: it may be from a restore of copies of the disks
        log.warning("%s alone takes this catalog for replaced, and refuses its calls", refusing[0].name)
    return have_agreed(min(needed, len(machines))) or None


def _one_of_each_machine(context: Context) -> Iterator[NodeInfo]:
    """At random, but those that answer first. Of a machine it is the node whose connections are kept."""

    def is_silent(node: NodeInfo) -> bool:
        return not context.peers.answers(node.url)

    machines, last = dict[str, list[NodeInfo]](), []
    for node in context.members.nodes.values():
        if node.url:
            machines.setdefault(node.machine, []).append(node)
    for nodes in random.sample(list(machines.values()), len(machines)):
        if is_silent(best := min(nodes, key=lambda node: (is_silent(node), node.url))):
            last.append(best)
        else:
            yield best
    yield from last


async def names_lost(context: Context, node: NodeInfo) -> set[str]:
    """Those that by this node's word have passed to another catalog since this one abandoned them."""
    held = await read_held(context)
    known = await context.peers.call(node.url, GENERATIONS, {}, timeout=PATIENCE)
    return {name for name in known if held.is_outdated(name, known)}


async def tell(context: Context, own: Generations, nodes: Iterable[NodeInfo]) -> dict[NodeInfo, Generations]:
    """Returns what each that answered knows."""
    heard = {}

    async def exchange(node: NodeInfo) -> None:
        with contextlib.suppress(Error):
            heard[node] = await context.peers.call(node.url, GENERATIONS, own, timeout=PATIENCE)

    await asyncio.gather(*(exchange(node) for node in nodes if node.url))
    return heard
