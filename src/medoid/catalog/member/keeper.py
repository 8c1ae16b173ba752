"""The keeper's life: wait for admission, run etcd, and start over as a learner if the disk will not do."""

import asyncio
import logging
import time
from collections.abc import Callable
from typing import Literal

import aiohttp

from medoid.catalog.etcd import Etcd, Refused
from medoid.catalog.member.admission import STANCE, Stance, next_step
from medoid.catalog.member.audit import cluster_version, until_damaged, until_hung
from medoid.catalog.member.config import PORTS, MemberConfig, client_url, keeper_address, name_of, raft_url
from medoid.catalog.member.disk import UNUSABLE, Contents, Disk
from medoid.catalog.member.process import common_flags, etcd_process
from medoid.catalog.member.program import find_etcd
from medoid.catalog.member.seats import Seat
from medoid.catalog.member.upkeep import Upkeep
from medoid.errors import Error, Unavailable
from medoid.net.addresses import Address
from medoid.net.loops import every, first_of, running
from medoid.net.peers import Peers, open_session
from medoid.net.security import load_security
from medoid.net.server import make_app, run_until_signalled, serve

log = logging.getLogger(__name__)
Way = Literal["found", "start", "rejoin", "learn"]
"""Both "start" and "rejoin" run on the member's own disk: the first without a quorum, the second into one."""

_LONGEST_REST = 30.0
_DISTRUST_FOR = 5.0


async def run_member(config: MemberConfig, on_pid: Callable[[int | None], None] = lambda _: None) -> None:
    """Run until signalled, or until etcd is. `on_pid` hears of each etcd process, and of its end."""
    security = load_security(config.credentials, tls=True)
    listener = keeper_address(config.bind).listen()
    for port in range(PORTS - 1):  # or a port that is taken would look like a bad disk
        config.bind.plus(port).listen().close()
    async with Peers(security) as peers, open_session(security) as session:
        keeper = _Keeper(config, peers, session, on_pid)
        app = make_app(security)
        serve(app, STANCE, keeper.tell_stance)
        await first_of(run_until_signalled(app, listener), keeper.run())


class _Keeper:
    def __init__(
        self,
        config: MemberConfig,
        peers: Peers,
        session: aiohttp.ClientSession,
        on_pid: Callable[[int | None], None],
    ) -> None:
        self._config = config
        self._peers = peers
        self._on_pid = on_pid
        self._name = name_of(config.address)
        self._disk = Disk(config.data_dir)
        self._session = session
        self._others = others = Etcd([client_url(other) for other in config.others], session)
        self._seat = Seat(config, others)
        self._upkeep = Upkeep(config, others, self._seat)
        self._wait_with(self._disk.read())

    async def tell_stance(self, _: None, __: memoryview) -> Stance:
        return self._stance

    async def run(self) -> None:
        way, rest = await self._admission(), 0.0
        while True:
            began = time.monotonic()
            code = await self._run_etcd(way)
            lasted = time.monotonic() - began
            if code < 0:
                raise Unavailable(f"etcd was ended by signal {-code}")
            if way == "found" and lasted < _LONGEST_REST / 10:
                raise Error(f"etcd ended with code {code}: the lines before this one say why")
            log.error("etcd ended with code %d, so its disk is no longer trusted", code)
            self._wait_with(UNUSABLE)
            rest = 0.0 if lasted > _LONGEST_REST else rest
            await asyncio.sleep(rest)
            rest = min(2 * rest + 0.5, _LONGEST_REST)
            way = await self._readmission()

    async def _readmission(self) -> Way:
        try:
            return await asyncio.wait_for(self._admission(), _DISTRUST_FOR)
        except TimeoutError:
            # The cause may have hit the others too, as a full disk does on one box. Try this disk again.
            self._wait_with(self._disk.read())
            return await self._admission()

    def _wait_with(self, contents: Contents | None) -> None:
        self._contents = contents
        self._stance = (
            Stance(self._name, "waiting", contents.position) if contents else Stance(self._name, "blank")
        )

    async def _admission(self) -> Way:
        if self._config.trust_disk and self._contents not in (None, UNUSABLE):
            return "start"
        async with running(self._say_why_waiting()):
            return await first_of(self._ask_quorum(), self._ask_keepers())

    async def _say_why_waiting(self) -> None:
        while True:
            await asyncio.sleep(10)
            log.warning("waiting for both %s and %s, since this disk may be old", *self._config.others)

    async def _ask_quorum(self) -> Way:
        while True:
            try:
                return "rejoin" if await self._seat.is_current(self._contents) else "learn"
            except (Unavailable, Refused):
                await asyncio.sleep(0.1)

    async def _ask_keepers(self) -> Way:
        while True:
            step = next_step(self._stance, await asyncio.gather(*map(self._stance_of, self._config.others)))
            if step in ("found", "start"):
                return step
            if step == "agree to found":
                self._stance = Stance(self._name, "founding")
            await asyncio.sleep(0.05)

    async def _stance_of(self, member: Address) -> Stance | None:
        try:
            return await self._peers.call(keeper_address(member).url(tls=True), STANCE, None, timeout=2)
        except Error:
            return None

    async def _run_etcd(self, way: Way) -> int:
        """Returns etcd's exit code."""
        cluster = {name_of(member): raft_url(member) for member in self._config.members}
        # Look each time, since a package may have been upgraded, and before giving up the seat or the disk.
        program = await asyncio.to_thread(find_etcd)
        own_flags = program.own_flags(compare=way == "rejoin")
        await asyncio.to_thread(program.try_flags, common_flags(self._config, cluster, False) | own_flags)
        if way in ("rejoin", "learn") and (version := await cluster_version(self._config, self._session)):
            program.check_can_join(version)
        learner = None
        if way == "learn":
            log.warning("the disk is empty, old or damaged: rejoining as a learner")
            self._wait_with(UNUSABLE)
            learner, cluster = await self._retake_seat()
        else:
            log.info("starting %s", "a new catalog" if way == "found" else "on this disk")
            self._stance = Stance(self._name, "voting")
        if way in ("found", "learn"):  # only once the others have committed the old seat's removal
            self._disk.erase(untrusted=way == "learn")
        command = program.command(common_flags(self._config, cluster, way == "found") | own_flags)
        try:
            async with etcd_process(command) as process:
                self._on_pid(process.pid)
                return await first_of(process.wait(), self._tend(learner))
        finally:
            self._on_pid(None)

    async def _retake_seat(self) -> tuple[str, dict[str, str]]:
        while True:
            try:
                return await self._seat.retake_as_learner()
            except (Unavailable, Refused) as error:
                log.info("cannot rejoin yet: %s", error)
                await asyncio.sleep(0.3)

    async def _tend(self, learner: str | None) -> int:
        """Returns only to give up on this etcd, as if it had failed."""
        if learner:
            hung = until_hung(self._config, self._others, True)
            if fault := await first_of(self._seat.promote(learner), hung):
                log.error("%s", fault)
                return 1
            self._disk.mark(untrusted=False)
            self._stance = Stance(self._name, "voting")
            log.info("caught up, and voting again")
        async with running(self._keep_up()):
            fault = await first_of(
                until_damaged(self._config, self._session), until_hung(self._config, self._others, False)
            )
        log.error("%s", fault)
        self._disk.mark(untrusted=True)
        return 1

    async def _keep_up(self) -> None:
        await asyncio.sleep(1)  # it is still starting
        await every(1, self._upkeep.step)
