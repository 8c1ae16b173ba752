"""Whether a learner's copy may have a vote.

It is a copy of the leader's database, damage and all. With a vote it would confirm the leader's answers, and
the two would outvote the sound member. So it waits until the other two agree, or one is plainly the damaged.

A voter that has lagged is sent such a copy too. It becomes a learner unless all three agree.
Either is no witness in an audit until the other two files are the same, history and all.
"""

import asyncio
import contextlib
import logging
from base64 import b64decode, b64encode
from collections.abc import AsyncGenerator

from medoid.catalog.etcd import Etcd, Overflow, Refused, matches_digest, next_page_limit
from medoid.catalog.member.config import MemberConfig, client_url
from medoid.catalog.member.witness import EVERY_KEY, Json
from medoid.errors import Unavailable
from medoid.keeper.disk import Disk
from medoid.keeper.seats import Seat
from medoid.net.addresses import Address

log = logging.getLogger(__name__)


_PATIENCE = 30.0
_LOOK_AGAIN = 5.0  # seconds; the record on which two differ may be written anew, or deleted


class Vetting:
    def __init__(self, config: MemberConfig, seat: Seat, store: Etcd, disk: Disk) -> None:
        self._config = config
        self._seat = seat
        self._etcd = store
        self._disk = disk

    async def fault(self) -> str:
        """Returns "" once the copy may vote, or else why it must be made again."""
        while True:
            try:
                await self._status(self._config.address)  # which it answers once it has its copy
                if (verdict := await self._judge(*self._seat.others)) is not None:
                    return verdict
                await asyncio.sleep(_LOOK_AGAIN)
            except (Unavailable, Refused):
                await asyncio.sleep(0.1)
            with contextlib.suppress(Unavailable, Refused):
                await self._seat.check_seated()

    async def all_agree(self) -> bool:
        """On the records as they are now."""
        one, other = self._seat.others
        return await self._agree(one, other) and await self._agree(self._config.address, one)

    async def revision(self, member: Address) -> int:
        return int((await self._status(member))["header"]["revision"])

    async def forget_before(self, revision: int) -> None:
        body = {"revision": revision, "physical": True}
        with contextlib.suppress(Refused):  # that has been done
            await self._etcd.call_member(client_url(self._config.address), "kv/compaction", body, _PATIENCE)

    async def _judge(self, one: Address, other: Address) -> str | None:
        if not self._disk.has_snapshot():
            return ""
        if await self._agree(one, other):
            if await self._agree(self._config.address, one):
                self._disk.note_copied()  # the history may still be damaged
                self._disk.note_compared(self._disk.unvetted_copy())
                return ""
            # The leader answers by an index in its memory, and a copy builds its own from the file.
            status = await self._status(one)
            if status.get("leader") == status["header"]["member_id"]:
                one, other = other, one
            await self._lead(one, instead_of=other)
            return f"this copy of {other} differs from what both others serve: copying {one} instead"
        of_one, of_other = await self._impossible(one), await self._impossible(other)
        if of_one < of_other or of_other < of_one:
            sound, damaged = (one, other) if of_one < of_other else (other, one)
            if await self._agree(self._config.address, sound):
                self._disk.note_vetted()
                return ""
            await self._lead(sound, instead_of=damaged)
            return f"{damaged} is damaged, and this disk may have its damage: copying {sound} instead"
        if self._config.trust_disk:
            self._disk.note_vetted()
            return ""
        log.error(
            "%s and %s hold different records, and nothing shows which is damaged. This disk is a copy of "
            "one, so it gets no vote while they differ. Restore a backup, or let it decide with --trust-disk",
            one,
            other,
        )
        return None

    async def _agree(self, first: Address, voter: Address) -> bool:
        """Each page has a revision of its own, so this needs no history, and stalls no member."""
        async with contextlib.aclosing(self.pages(first)) as pages:
            async for query, page in pages:
                try:
                    same = await self._range(voter, {**query, "revision": page["header"]["revision"]})
                except Overflow:
                    return False
                except Refused as error:
                    if "future revision" in str(error):
                        return False
                    raise
                if same.get("kvs") != page.get("kvs"):
                    return False
        return True

    async def _impossible(self, member: Address) -> set[str]:
        """The keys of its records that no write could have made."""
        return {
            pair.get("key", "")
            async for _, page in self.pages(member)
            for pair in page.get("kvs", ())
            if not _is_possible(pair)
        }

    async def pages(self, member: Address, revision: int = 0) -> AsyncGenerator[tuple[Json, Json], None]:
        start, limit = EVERY_KEY, 100
        while True:
            query = {"key": start, "range_end": EVERY_KEY, "limit": limit, "revision": revision}
            try:
                page = await self._range(member, {**query, "serializable": True})  # all that a learner serves
            except Overflow:
                limit = max(1, limit // 8)
                continue
            yield query, page
            if not page.get("more"):
                return
            pairs = page["kvs"]
            placed = list(filter(matches_digest, pairs)) or pairs  # a damaged key may sort anywhere
            start = b64encode(max(b64decode(pair.get("key", "")) for pair in placed) + b"\0").decode()
            limit = next_page_limit(limit, sum(len(each) for pair in pairs for each in pair.values()))

    async def _lead(self, member: Address, instead_of: Address) -> None:
        status = await self._status(member)
        if status.get("leader") != (wanted := status["header"]["member_id"]):
            path = "maintenance/transfer-leadership"
            await self._etcd.call_member(client_url(instead_of), path, {"targetID": wanted}, _PATIENCE)

    async def _status(self, member: Address) -> Json:
        return await self._etcd.call_member(client_url(member), "maintenance/status", {}, 2)

    async def _range(self, member: Address, query: Json) -> Json:
        return await self._etcd.call_unchecked(client_url(member), "kv/range", query, _PATIENCE)


def _is_possible(pair: Json) -> bool:
    created, written = int(pair.get("create_revision", 0)), int(pair.get("mod_revision", 0))
    is_first = pair.get("version") == "1"
    return matches_digest(pair) and (created == written if is_first else created < written)
