"""The keeper's life: wait for admission, run etcd, and start over as a learner if the disk will not do.

A machine without a seat stands by as a spare.
"""

import asyncio
import contextlib
import logging
import secrets
import time
from collections.abc import Callable
from typing import Literal

import aiohttp
from msgspec.structs import replace

from medoid.catalog.etcd import Etcd, Refused
from medoid.catalog.member.config import (
    MEMBERS,
    PORTS,
    MemberConfig,
    client_url,
    keeper_address,
    name_of,
    raft_url,
)
from medoid.catalog.member.roster import Roster
from medoid.catalog.member.witness import Account, Witness
from medoid.errors import Conflict, Error, Unavailable
from medoid.keeper.admission import (
    STANCE,
    Stance,
    founding_token,
    latest_roster,
    may_found,
    seated,
    step_among,
)
from medoid.keeper.audit import (
    cluster_version,
    others_agree,
    until_damaged,
    until_hung,
    until_miscounting,
)
from medoid.keeper.deputies import (
    REACH,
    TELL,
    TESTIFY,
    Memory,
    Naming,
    Reach,
    are_vouched_for,
    reach_of,
    testimony_of,
)
from medoid.keeper.disk import NOWHERE, UNUSABLE, Contents, Disk
from medoid.keeper.leading import LeaderWatch
from medoid.keeper.process import common_flags, etcd_process
from medoid.keeper.program import find_etcd
from medoid.keeper.seats import Seat, Unseated
from medoid.keeper.spare import Spare
from medoid.keeper.upkeep import Upkeep
from medoid.keeper.vetting import Vetting
from medoid.net.addresses import Address
from medoid.net.loops import every, first_of, running
from medoid.net.peers import Peers, open_session
from medoid.net.security import load_security
from medoid.net.server import make_app, run_until_signalled, serve, serve_probes

log = logging.getLogger(__name__)
Way = Literal["found", "start", "rejoin", "learn", "stand by"]
"""Both "start" and "rejoin" run on the member's own disk: the first without a quorum, the second into one."""

_LONGEST_REST = 30.0
_DISTRUST_FOR = 5.0
_THIRD_AWAITED = 5.0  # before the spares are asked, and between two rounds of that
_DESERTED_AFTER = 5  # looks
_IN_DOUBT = "this member's database may be a copy of the leader's, and the three differ"
_VETTING_REST = 10  # times as long as it took


class _Deserted(Error):
    """Another founder has started again before the first election, and knows nothing of this founding."""


async def run_member(config: MemberConfig, on_pid: Callable[[int | None], None] = lambda _: None) -> None:
    """Run until signalled, or until etcd is. `on_pid` hears of each etcd process, and of its end."""
    security = load_security(config.credentials, tls=True)
    listener = keeper_address(config.bind).listen()
    for port in range(PORTS - 1):  # or a port that is taken would look like a bad disk
        config.bind.plus(port).listen().close()
    async with Peers(security) as peers, open_session(security) as session:
        keeper = _Keeper(config, peers, session, on_pid)
        app = make_app(security)
        serve_probes(app, keeper.is_ready)
        serve(app, STANCE, keeper.tell_stance)
        serve(app, REACH, keeper.tell_reach)
        serve(app, TELL, keeper.memory.hear)
        serve(app, TESTIFY, keeper.memory.testify)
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
        self.memory = Memory(config.data_dir)
        self._session = session
        self._rest = [member for member in config.members if member != config.address]
        self._others = others = Etcd([client_url(each) for each in self._rest], session, wary=False)
        self._seat = Seat(config, others, self._disk)
        # The option may outlive its purpose, and the machine that it names may have a seat again.
        self._replaces = None if self._seat.saved.epoch else config.replaces
        self._watch = LeaderWatch(config, self._seat, others, session)
        self._upkeep = Upkeep(config, others, self._seat, self._disk, self._watch)
        self._vetting = Vetting(config, self._seat, others, self._disk)
        self._witness = Witness(config.address, self._vetting, self._disk, session)
        self._token = ""
        self._has_served = self._stands_by = False
        if self._seat.has_strange_disk:
            log.warning("%s is the folder of a cluster on other machines", config.data_dir)
        self._wait_with(self._read_disk())

    def is_ready(self) -> bool:
        return self._stands_by or self._stance.phase == "voting"

    async def tell_stance(self, _: None, __: memoryview) -> Stance:
        return self._told()

    async def tell_reach(self, _: None = None, __: object = None) -> Reach:
        return await asyncio.to_thread(reach_of, self._disk, self._seat.saved)

    def _told(self) -> Stance:
        return replace(
            self._stance,
            roster=self._seat.saved,
            replaces=self._replaces,
            nonce=self._nonce,
            listed=self._config.members,
            is_copy=self._disk.unvetted_copy() is not None,
            is_uncompared=self._disk.is_uncompared(),
            account=self._witness.account,
        )

    def _read_disk(self) -> Contents | None:
        contents = self._disk.read()
        return UNUSABLE if contents and self._seat.has_strange_disk else contents

    async def run(self) -> None:
        way, rest = await self._admission(), 0.0
        while True:
            if way == "stand by":
                way = await self._stand_by()
            began = time.monotonic()
            try:
                code = await self._run_etcd(way)
            except Unseated as error:
                log.warning("%s", error)
                way = "stand by"
                continue
            except _Deserted as error:
                log.warning("%s", error)
                self._wait_with(self._read_disk())
                way = await self._admission()
                continue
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

    async def _stand_by(self) -> Way:
        """Call it only on a quorum's word that the seat is another's. Returns when this machine has one."""
        config = self._config
        # One that has just lost its seat may have started before the spare was added to the list.
        if len(config.members) == MEMBERS and not (config.replaces or self._has_served):
            raise Conflict(
                f"{config.address} is not one of etcd's members: to take the seat of one that is gone, "
                "name it with --replaces; to be a spare, list it in --members after the three that are"
            )
        self._wait_with(UNUSABLE)
        self._erase(untrusted=True)
        log.info("standing by as a spare")
        spare = Spare(config, self._others, self._seat, self.memory, self._stance_of)
        self._stands_by = True
        await spare.until_seated(self._replaces)
        self._stands_by = False
        return "learn"

    def _erase(self, untrusted: bool) -> None:
        if kept := self._disk.set_aside(self._seat.roster.cluster):
            log.warning(
                "the data of another catalog has been moved to %s: delete it if it is not needed", kept
            )
        self._disk.erase(untrusted)
        self._seat.has_strange_disk = False

    async def _readmission(self) -> Way:
        try:
            return await asyncio.wait_for(self._admission(), _DISTRUST_FOR)
        except TimeoutError:
            # The cause may have hit the others too, as a full disk does on one box. Try this disk again.
            self._wait_with(self._read_disk())
            return await self._admission()

    def _wait_with(self, contents: Contents | None) -> None:
        self._contents, self._nonce = contents, secrets.token_hex(16)
        self._roster_of_contents = self._seat.saved
        self._stance = (
            Stance(self._name, "waiting", contents.position) if contents else Stance(self._name, "blank")
        )

    async def _admission(self) -> Way:
        if self._config.trust_disk and self._contents not in (None, UNUSABLE):
            return "start"
        async with running(self._say_why_waiting()):
            return await first_of(self._ask_quorum(), self._ask_keepers(), self._ask_spares())

    async def _say_why_waiting(self) -> None:
        while True:
            await asyncio.sleep(10)
            if self._stance.phase == "blank":
                everyone = ", ".join(map(str, self._rest))
                log.warning("waiting for a running catalog, or for all of %s to found one", everyone)
            else:
                others = " and ".join(map(str, self._seat.others))
                log.warning("waiting for %s, since this disk may be old", others)

    async def _ask_quorum(self) -> Way:
        while True:
            try:
                roster = await self._seat.refresh()
                if self._config.address not in roster.members:
                    return "stand by"
                contents = self._contents if await self._has_kin(roster) else UNUSABLE
                return "rejoin" if await self._seat.is_current(contents) else "learn"
            except (Unavailable, Refused):
                await asyncio.sleep(0.1)

    async def _has_kin(self, roster: Roster) -> bool:
        """Whether this disk is of the running catalog. The roster is only one member's word."""
        if (mine := self._roster_of_contents).is_kin(roster):
            return True
        stances = await asyncio.gather(*map(self._stance_of, self._seat.others))
        return any(
            each and each.roster and each.roster.epoch and mine.is_kin(each.roster) for each in stances
        )

    async def _ask_keepers(self) -> Way:
        while True:
            asked = list({*self._rest, *self._seat.others})
            stances = await asyncio.gather(*map(self._stance_of, asked))
            heard = {member: stance for member, stance in zip(asked, stances, strict=True) if stance}
            everyone = {self._config.address: self._told(), **heard}
            self._seat.believe(roster := latest_roster(everyone, self._config.members))
            step = step_among(self._config.address, self._told(), roster, heard)
            if step == "found":
                founders = {self._config.address: self._told(), **seated(heard)}
                self._token = founding_token({member: founders[member] for member in roster.members})
            if step in ("found", "start"):
                return step
            if step == "agree to found" and may_found(roster, stances):
                self._stance = Stance(self._name, "founding")
            await asyncio.sleep(0.05)

    async def _ask_spares(self) -> Way:
        while True:
            await asyncio.sleep(_THIRD_AWAITED)
            with contextlib.suppress(Error):
                if self._stance.position != NOWHERE and await self._is_vouched_for():
                    log.warning("a member is silent, and a spare vouches for this disk and the other")
                    return "start"

    async def _is_vouched_for(self) -> bool:
        others = self._seat.others
        stances = await asyncio.gather(*map(self._stance_of, others))
        heard = [other for other, stance in zip(others, stances, strict=True) if stance]
        if len(heard) != 1:
            return False
        partner = await self._peers.call(keeper_address(heard[0]).url(tls=True), REACH, None)
        reaches = {self._config.address: await self.tell_reach(), heard[0]: partner}
        deputies = {each for reach in reaches.values() for each in reach.deputies}
        return are_vouched_for(reaches, {each: await testimony_of(self._peers, each) for each in deputies})

    async def _stance_of(self, member: Address) -> Stance | None:
        try:
            return await self._peers.call(keeper_address(member).url(tls=True), STANCE, None, timeout=2)
        except Error:
            return None

    async def _run_etcd(self, way: Way) -> int:
        """Returns etcd's exit code."""
        self._replaces, self._has_served = None, True
        cluster = {name_of(member): raft_url(member) for member in {self._config.address, *self._seat.others}}
        # Look each time, since a package may have been upgraded, and before giving up the seat or the disk.
        program = await asyncio.to_thread(find_etcd)
        compare = way == "rejoin" and await others_agree(self._seat, self._others, self._session)
        own_flags = program.own_flags(compare)
        await asyncio.to_thread(program.try_flags, common_flags(self._config, cluster, False) | own_flags)
        into_quorum = way in ("rejoin", "learn")
        if into_quorum and (version := await cluster_version(self._seat.others, self._session)):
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
            self._erase(untrusted=way == "learn")
        command = program.command(
            common_flags(self._config, cluster, way == "found", self._token) | own_flags
        )
        try:
            async with etcd_process(command) as process:
                self._on_pid(process.pid)
                return await first_of(process.wait(), self._tend(learner), self._see_founded(way))
        finally:
            self._on_pid(None)
            self._disk.unvetted_copy()  # which notes one that has only just come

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
            hung = until_hung(self._config, self._seat, self._others, True)
            if fault := await first_of(self._earn_vote(learner), hung):
                log.error("%s", fault)
                return 1
            self._disk.mark(untrusted=False)
            self._stance = Stance(self._name, "voting")
            log.info("caught up, and voting again")
        naming = Naming(self._config, self._disk, self._peers, self._session)
        async with running(
            self._keep_up(), self._watch.run(), naming.run(), self._witness.run(self._originals)
        ):
            fault = await first_of(
                self._until_outvoted(),
                self._until_copy_is_in_doubt(),
                until_hung(self._config, self._seat, self._others, False),
                self._keep_seated(),
            )
        log.error("%s", fault)
        if fault != _IN_DOUBT:  # that disk may yet be needed, if another member has just stopped too
            self._disk.mark(untrusted=True)
        return 1

    async def _until_outvoted(self) -> str:
        """Two that agree may be a damaged member and its copy."""
        while True:
            fault = await first_of(
                until_damaged(self._config, self._seat, self._others, self._session),
                until_miscounting(self._config, self._seat, self._others),
            )
            if await self._copies_among_voters() == []:
                return fault
            await asyncio.sleep(1)

    async def _until_copy_is_in_doubt(self) -> str:
        """Of two in doubt one goes at a time, or no quorum would be left."""
        while True:
            await asyncio.sleep(0.2)
            with contextlib.suppress(Unavailable, Refused):
                if (copy := self._disk.unvetted_copy()) is None:
                    continue
                if await self._copies_among_voters() is None:
                    await self._vet_by_witness(copy)
                    continue
                began = time.monotonic()
                if await others_agree(self._seat, self._others, self._session, within=None):
                    if self._disk.unvetted_copy() == copy:
                        self._disk.note_vetted()
                elif await self._vetting.all_agree():  # only their history differs, and that is soon dropped
                    self._disk.note_compared(copy)
                    await asyncio.sleep(_VETTING_REST * (time.monotonic() - began))
                elif (copies := await self._copies_among_voters()) is not None and all(
                    self._config.address < other for other in copies
                ):
                    return _IN_DOUBT

    async def _vet_by_witness(self, copy: int) -> None:
        """With one member away, the other's keeper tells whether this copy has what was written."""
        copied_by = await self._vetting.revision(self._config.address)
        await asyncio.sleep(0.2)  # in which the account catches up
        for stance in await asyncio.gather(*map(self._stance_of, self._seat.others)):
            if stance and stance.account and not stance.is_uncompared:
                began, account = time.monotonic(), Account(*stance.account)
                if account.revision >= copied_by and await self._witness.matches(account):
                    await self._vetting.forget_before(account.revision)  # nothing vouches for the history
                    if self._disk.unvetted_copy() == copy:
                        return self._disk.note_vetted()
                await asyncio.sleep(_VETTING_REST * (time.monotonic() - began))

    async def _originals(self) -> list[Address]:
        others = self._seat.others
        stances = zip(others, await asyncio.gather(*map(self._stance_of, others)), strict=True)
        return [
            other for other, each in stances if each and each.phase == "voting" and not each.is_uncompared
        ]

    async def _copies_among_voters(self) -> list[Address] | None:
        """Of the other two. None unless both vote."""
        others = self._seat.others
        stances = await asyncio.gather(*map(self._stance_of, others))
        if not all(each and each.phase == "voting" for each in stances):
            return None
        return [other for other, each in zip(others, stances, strict=True) if each and each.is_copy]

    async def _see_founded(self, way: Way) -> int:
        """Ends only by raising `_Deserted`. etcd answers no one until it has taken part in a quorum."""
        blank_for = 0
        while way == "found":
            with contextlib.suppress(Error):
                await self._others.call_member(client_url(self._config.address), "maintenance/status", {}, 1)
                break
            stances = await asyncio.gather(*map(self._stance_of, self._seat.others))
            blank_for = blank_for + 1 if any(each and each.phase == "blank" for each in stances) else 0
            if blank_for == _DESERTED_AFTER:
                raise _Deserted("another founder has started again, so the founding starts again")
            await asyncio.sleep(1)
        self._disk.note_founded()
        return await asyncio.Future()

    async def _earn_vote(self, learner: str) -> str:
        """Returns why not, if its copy will not do."""

        def knows(stance: Stance | None) -> bool:
            return bool(stance and stance.roster and stance.roster.epoch >= self._seat.roster.epoch)

        while not all(map(knows, await asyncio.gather(*map(self._stance_of, self._seat.others)))):
            with contextlib.suppress(Unavailable, Refused):
                await self._seat.check_seated()
            await asyncio.sleep(0.1)
        async with running(every(1, self._upkeep.report)):  # or a spare would take its seat, and start over
            fault = await self._vetting.fault()
        if not fault:
            await self._seat.promote(learner)
        return fault

    async def _keep_seated(self) -> str:
        """Ends only by raising `Unseated`."""
        while True:
            with contextlib.suppress(Unavailable, Refused):
                await self._seat.check_seated()
            await asyncio.sleep(1)

    async def _keep_up(self) -> None:
        await asyncio.sleep(1)  # it is still starting
        await every(1, self._upkeep.step)
