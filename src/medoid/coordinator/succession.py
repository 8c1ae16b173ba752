"""Telling the nodes which catalogs this one has replaced, and learning whether it has been replaced."""

import asyncio
import contextlib
import logging
import math
import random
import time
from collections.abc import Collection, Iterable

from aiohttp import web
from aiohttp.typedefs import Handler
from msgspec.structs import replace

from medoid.api.operations import some_of
from medoid.catalog.backups import RESTORE
from medoid.catalog.clock import Clock
from medoid.catalog.least_release import LEAST_RELEASE
from medoid.catalog.tables import InBackup, Table
from medoid.coordinator.context import Context
from medoid.coordinator.upgrade import RELEASE_0_4
from medoid.errors import Conflict, Error, Unavailable
from medoid.net.loops import SingleFlight, every, first_of, running
from medoid.net.server import PING
from medoid.protocol.coordinators import NAME
from medoid.protocol.copies import QUORUM
from medoid.protocol.nodes import NodeInfo
from medoid.protocol.succession import GIVEN_UP, SUCCESSIONS, Succession, is_replaced

log = logging.getLogger(__name__)

TAKEN_OVER = Table("taken-over/", Succession, InBackup.REBUILT)  # by the catalog's name
_ASK_EVERY = 1.0  # seconds; a restore waits longer before it returns
_RETELL = 60.0
_STALE = 10.0
_PATIENCE = 10.0
_MACHINES_ASKED = 2 * QUORUM
_NEVER_WAIT = PING.path, NAME.path, "/ping", "/openapi.json", "/v1/status", "/metrics"
"""These must answer while etcd or the nodes do not."""


async def take_over(
    context: Context, catalogs: Collection[str], at: int = 0, former: Collection[str] = ()
) -> None:
    """Afterwards the nodes serve no other catalog under these names.

    A restore gives its new clock, and the `former` foundings that it knows of: the nodes may forget.
    """
    await context.members.refresh()
    await _succeed(context, catalogs, at, await _tell_all(context, []), former)


async def _succeed(
    context: Context,
    catalogs: Collection[str],
    at: int,
    heard: dict[NodeInfo, list[Succession]],
    former: Collection[str] = (),
) -> None:
    store, heir = context.etcd, _heir(context, await _own(context))
    known = {each for some in heard.values() for each in some if each.catalog in catalogs}
    if any(heir in each.earlier for each in known):
        raise Conflict(
            "another restore on other etcd members has replaced this one. To restore here all the same, "
            "empty these members' folders first"
        )
    for catalog in catalogs:
        earlier = {name for s in known if s.catalog == catalog for name in (s.heir, *s.earlier)}
        earlier = earlier.union(former) - {heir}
        await store.txn((), [TAKEN_OVER.put(catalog, Succession(catalog, heir, frozenset(earlier), at=at))])
    silent = heard.keys() - await tell_nodes(context)
    if len({node.machine for node in silent}) >= QUORUM:
        names = some_of(sorted(node.name for node in silent))
        raise Unavailable(f"{names} stopped answering: start every node and try again")


async def tell_nodes(context: Context) -> Collection[NodeInfo]:
    """Returns those that have been told."""
    return await _tell_all(context, await _own(context))


async def names_lost(context: Context, node: NodeInfo) -> set[str]:
    """Those that this catalog once took over, and that by this node's word have since passed to another."""
    if node.algorithm < RELEASE_0_4:
        return set()
    heir = _heir(context, own := await _own(context))
    known = await context.peers.call(node.url, SUCCESSIONS, [], timeout=_PATIENCE)
    # A restore may not have heard that the name was abandoned, and nothing says which came first.
    met = {each.catalog: {heir, *each.earlier} for each in own if not each.at}
    unmet = {
        each.catalog for each in known if each.at and each.heir not in met.get(each.catalog, {each.heir})
    }
    return unmet | {each.catalog for each in known if heir in each.earlier}


class Standing:
    """Whether this coordinator's catalog is still the one that the nodes serve."""

    def __init__(self, context: Context, clock: Clock) -> None:
        self._context = context
        self._clock = clock
        self._own: list[Succession] = []
        self._told: set[NodeInfo] = set()
        self._asking = SingleFlight[None]()
        self._asked_at = -math.inf
        self._replaced = asyncio.Event()

    def caller(self) -> str:
        """What its calls to the nodes say."""
        return f"{self._clock.time.catalog} {_heir(self._context, self._own)}".strip()

    @web.middleware
    async def admit(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """Some requests meet no node. So after a start or a pause all wait until the nodes are asked."""
        for _ in range(2):  # the first round may have begun before the pause
            is_stale = time.monotonic() - self._asked_at > _STALE
            if is_stale and request.path not in _NEVER_WAIT and not self._replaced.is_set():
                await self._ask()
        if self._replaced.is_set():
            raise Unavailable(GIVEN_UP)
        return await handler(request)

    async def until_replaced(self) -> None:
        async with running(
            every(_ASK_EVERY, self._ask),
            every(_ASK_EVERY, self._tell_rest),
            every(_RETELL, self._forget_told),
        ):
            await self._replaced.wait()

    async def _ask(self) -> None:
        await self._asking.run(None, self._ask_some)

    async def _ask_some(self) -> None:
        """A restore has told all machines but one, unless its operator has agreed to go on without more."""
        context, began = self._context, time.monotonic()
        if not self._clock.time.catalog:
            await self._clock.refresh()
        if not context.members.nodes:
            await context.members.refresh()
        catalog = self._clock.time.catalog  # before the records, which a restore writes before the name
        if (own := await _own(context)) != self._own:
            self._own, self._told = own, set()
        nodes = list(_able(context))
        random.shuffle(nodes)
        nodes.sort(key=lambda node: not context.peers.answers(node.url))
        machines = dict[str, NodeInfo]()
        for node in nodes:
            machines.setdefault(node.machine, node)
        asked = list(machines.values())[:_MACHINES_ASKED]
        agreeing, refusing, enough = list[str](), list[str](), asyncio.Event()
        heard = set[Succession]()

        async def ask(node: NodeInfo) -> None:
            if (known := await _exchange(context, node, own)) is not None:
                heard.update(known)
                refuses = is_replaced(catalog, _heir(context, own), {*known, *own})
                (refusing if refuses else agreeing).append(node.name)
                if QUORUM in (len(agreeing), len(refusing)):
                    enough.set()

        async def ask_all() -> None:
            await asyncio.gather(*map(ask, asked))

        await first_of(ask_all(), enough.wait())
        if refusing and await self._claims_its_restore(heard):
            log.info("release 0.3.0 has restored this catalog since the last restore that its nodes knew of")
        elif len(refusing) >= QUORUM:
            log.error("%s (heard from %s)", GIVEN_UP, some_of(refusing))
            self._replaced.set()
        elif refusing:  # one disk must not stop the cluster: it may be from a restore of copies of the disks
            log.warning("%s alone takes this catalog for replaced, and refuses its calls", *refusing)
        self._asked_at = min(time.monotonic(), began + _PATIENCE)

    async def _claims_its_restore(self, heard: set[Succession]) -> bool:
        """Leave the record that release 0.3.0 did not, if its restore of this catalog was the last one."""
        context, moment = self._context, self._clock.time
        heir = _heir(context, self._own)

        def is_last(known: Iterable[Succession]) -> bool:
            others = [each for each in known if each.catalog == moment.catalog and each.heir != heir]
            return all(each.is_restored_again(moment.now) and heir not in each.earlier for each in others)

        if any(each.catalog == moment.catalog for each in self._own) or not is_last(heard):
            return False
        if not (restore := await RESTORE.get(context.etcd, "")) or restore.record.finished_by is None:
            return False
        everyone = await _tell_all(context, [])
        if not all(map(is_last, everyone.values())):
            return False
        machines = {node.machine for node in _able(context)}
        if len({node.machine for node in everyone}) < min(QUORUM, len(machines)):
            raise Unavailable("too few nodes answer to tell whether this catalog has been replaced")
        await _succeed(context, [moment.catalog], int(moment.now), everyone)
        return True

    async def _tell_rest(self) -> None:
        """Those that are new, or were away."""
        context, told = self._context, self._told
        if self._own:
            rest = [node for node in _able(context) if node not in told and context.peers.is_up(node.url)]
            told.update(await _tell_all(context, self._own, rest))

    async def _forget_told(self) -> None:
        """A disk may have gone back to an old image."""
        self._told = set()


def _heir(context: Context, own: list[Succession]) -> str:
    return own[0].heir if own else context.etcd.founding


async def _own(context: Context) -> list[Succession]:
    if not (stored := await TAKEN_OVER.scan(context.etcd)):
        return []
    least = await LEAST_RELEASE.get(context.etcd, "")
    return [replace(each.record, is_upgraded=bool(least and least.record >= RELEASE_0_4)) for each in stored]


def _able(context: Context) -> Iterable[NodeInfo]:
    return (node for node in context.members.nodes.values() if node.url and node.algorithm >= RELEASE_0_4)


async def _tell_all(
    context: Context, own: list[Succession], nodes: list[NodeInfo] | None = None
) -> dict[NodeInfo, list[Succession]]:
    """What each that answered knows."""
    nodes = list(_able(context)) if nodes is None else nodes
    known = await asyncio.gather(*(_exchange(context, node, own) for node in nodes))
    return {node: some for node, some in zip(nodes, known, strict=True) if some is not None}


async def _exchange(context: Context, node: NodeInfo, own: list[Succession]) -> list[Succession] | None:
    with contextlib.suppress(Error):
        return await context.peers.call(node.url, SUCCESSIONS, own, timeout=_PATIENCE)
    return None
