"""Refusing every request once this coordinator's catalog has been given up."""

import asyncio
import contextlib
import logging
import math
import re
import time
from collections.abc import Awaitable, Callable
from functools import partial

from aiohttp import web
from aiohttp.typedefs import Handler

from medoid.catalog.clock import Clock
from medoid.coordinator.context import Context
from medoid.coordinator.data.fencing import generations
from medoid.coordinator.data.fencing.generations import CONFIRMED_FOR, PATIENCE, Held
from medoid.coordinator.data.fencing.location import own_folder
from medoid.coordinator.data.fencing.roll import is_only_on_nodes
from medoid.coordinator.upgrade import is_known_finished
from medoid.errors import Unavailable
from medoid.net.hedging import Hedges
from medoid.net.loops import Lingering, SingleFlight, every, running
from medoid.net.server import ALIVE, PING
from medoid.protocol.coordinators import NAME
from medoid.protocol.generations import GIVEN_UP
from medoid.protocol.nodes import NodeInfo
from medoid.protocol.release import LEAST_BESIDE, WHICH_RELEASE

log = logging.getLogger(__name__)

_ASK_NODES_EVERY = 1.0  # seconds
_ASK_LOCATION_EVERY = 10.0  # a bucket charges for each call
_RETELL = 60.0
_STALE = 10.0
_LOCATION_STALE = _ASK_LOCATION_EVERY + 3 * PATIENCE  # so that no write waits for one that hangs
_NEVER_WAIT = (
    PING.path,
    NAME.path,
    WHICH_RELEASE.path,
    ALIVE,
    "/ping",
    "/openapi.json",
    "/v1/status",
    "/metrics",
)
"""These must answer while etcd or the nodes do not."""
_ASK_MACHINES_AFTER = 0.1  # of the location's silence
_A_CALL = 0.0005  # seconds more for each node, which is what asking it costs
_WRITES = re.compile(r"/v1/collections/[^/]+/(rows|deletes)|/v1/jobs(/[^/]+)?")
NOTHING_TO_LOSE = web.RequestKey("nothing to lose", bool)
"""A handler's word that its answer is right whichever catalog is current."""
CONFIRM = web.RequestKey[Callable[[], Awaitable[None]]]("confirm")
"""It raises unless the catalog is current."""
_REMOVE = "/v1/nodes/remove"  # which confirms for itself, or takes the admin's word
_RESTORE = "/v1/catalog/restore"  # which ends as another catalog, and confirms that itself
_IN_DOUBT = (
    "this coordinator acknowledges no change until it knows that its catalog has not been restored "
    "elsewhere, and it can ask neither its recovery location nor the nodes of enough machines. If those are "
    "gone for good, an admin can run `medoid nodes remove --not-restored NAME`"
)


class _Witness:
    """The last word on whether the catalog is current. None if it could not tell."""

    def __init__(self, ask: Callable[[], Awaitable[bool | None]], outdated: asyncio.Event) -> None:
        self._ask = ask
        self._outdated = outdated
        self._asking = SingleFlight[None]()
        self._asked_at = -math.inf
        self._word: bool | None = None

    def has_agreed(self, within: float) -> bool:
        return bool(self._word) and time.monotonic() - self._asked_at <= within

    async def word(self, within: float) -> bool | None:
        since = time.monotonic() - within
        while self._asked_at < since:  # a round that is under way may have begun before a pause
            await self.ask()
        return self._word

    async def ask(self) -> None:
        await self._asking.run(None, self._round)

    async def _round(self) -> None:
        began = time.monotonic()
        self._word = await self._ask()
        self._asked_at = began
        if self._word is False:
            self._outdated.set()


class Standing:
    """Whether this coordinator's catalog is still the one that the nodes serve."""

    def __init__(self, context: Context, clock: Clock) -> None:
        self._context = context
        self._clock = clock
        self._held = Held("", {})
        self._told: set[NodeInfo] = set()
        self._outdated = asyncio.Event()
        self._nodes = _Witness(self._ask_nodes, self._outdated)
        self._location = _Witness(self._ask_location, self._outdated)
        self._either = _Witness(self._ask_either, self._outdated)
        self._renewals = Lingering[None](0)

    def caller(self) -> str:
        """What its calls to the nodes say."""
        catalog = self._clock.time.catalog
        founding = self._held.founding or self._context.etcd.founding
        return f"{catalog} {founding} {self._held.number(catalog)}".strip()

    @web.middleware
    async def admit(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """After a start or a pause all wait for both witnesses: they may meet no node that knows."""
        if request.path not in _NEVER_WAIT and not self._outdated.is_set():
            await self._after_the_earliest()
            await self._nodes.word(_STALE)
            await self._location_word(_LOCATION_STALE)
        if self._outdated.is_set() and request.path != ALIVE:
            raise Unavailable(GIVEN_UP)
        request[CONFIRM] = self._confirm
        if request.method == "GET" or not request.path.startswith("/v1/") or request.path == _REMOVE:
            return await handler(request)
        if not self._either.has_agreed(CONFIRMED_FOR / 2):
            self._renewals.start(None, self._either.ask)
        if not _WRITES.fullmatch(request.path):  # a write does no harm until it is acknowledged
            await self._confirm()
        response = await handler(request)
        if request.path != _RESTORE and not request.get(NOTHING_TO_LOSE):
            await self._confirm()
        return response

    async def _after_the_earliest(self) -> None:
        """See `upgrade.shut_out_the_earliest`."""
        while not is_known_finished(self._context, to=LEAST_BESIDE):
            await self._context.members.refresh()
            await asyncio.sleep(0.05)

    async def _confirm(self) -> None:
        is_confirmed = await self._either.word(CONFIRMED_FOR) or await self._either.word(0)
        if self._outdated.is_set():
            raise Unavailable(GIVEN_UP)
        if not is_confirmed:
            raise Unavailable(_IN_DOUBT)

    async def _ask_either(self) -> bool | None:
        """The location first: it is one call, and the machines may be hundreds."""

        async def sure(ask: Callable[[], Awaitable[bool | None]]) -> bool:
            if (word := await ask()) is None:
                raise Unavailable(_IN_DOUBT)
            return word

        witnesses = partial(self._location.word, 0), partial(self._ask_nodes, vouch=True)
        wait = min(_ASK_MACHINES_AFTER + len(self._context.members.nodes) * _A_CALL, CONFIRMED_FOR / 4)
        try:
            return await Hedges(1).first_answer(
                (partial(sure, ask) for ask in witnesses), wait, "no witness can be asked"
            )
        except Unavailable as error:
            if _IN_DOUBT not in str(error):  # etcd is away, which is the cause to name
                raise
            return None

    async def _location_word(self, within: float) -> bool | None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(CONFIRMED_FOR):
                return await self._location.word(within)
        return None

    async def until_replaced(self) -> None:
        async with running(
            every(_ASK_NODES_EVERY, self._nodes.ask),
            every(_ASK_LOCATION_EVERY, self._location.ask),
            every(_ASK_NODES_EVERY, self._tell_rest),
            every(_RETELL, self._forget_told),
        ):
            await self._outdated.wait()
        log.error("%s", GIVEN_UP)

    async def _catalog(self) -> str:
        """Read it before the generations, which a restore writes before the name."""
        if not self._clock.time.catalog:
            await self._clock.refresh()
        return self._clock.time.catalog

    async def _ask_nodes(self, vouch: bool = False) -> bool | None:
        context, catalog = self._context, await self._catalog()
        if not context.members.nodes:
            await context.members.refresh()
        if (held := await generations.read_held(context)) != self._held:
            self._held, self._told = held, set()
        return await generations.is_current_on_nodes(context, held, catalog, vouch)

    async def _ask_location(self) -> bool | None:
        context, catalog = self._context, await self._catalog()
        with contextlib.suppress(Unavailable, TimeoutError):  # `status` says so
            async with asyncio.timeout(PATIENCE):
                folder, held = await own_folder(context, catalog), await generations.read_held(context)
                if not await generations.is_current_in(folder, held, catalog):
                    return False
                return None if await is_only_on_nodes(context.etcd) else True
        return None

    async def _tell_rest(self) -> None:
        """Those that are new, or were away."""
        context, told = self._context, self._told
        if own := self._held.generations:
            able = (node for node in context.members.nodes.values() if node.url)
            rest = [node for node in able if node not in told and context.peers.is_up(node.url)]
            told.update(await generations.tell(context, own, rest))

    async def _forget_told(self) -> None:
        """A disk may have gone back to an old image."""
        self._told = set()
