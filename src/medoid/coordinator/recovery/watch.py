"""Whether every coordinator finds the recovery location, and what happens once none does."""

import asyncio
import math
import time

import msgspec

from medoid.api.operations import Health
from medoid.catalog import coordinators
from medoid.catalog.clock import Clock
from medoid.catalog.holds import Holds
from medoid.catalog.rolls import PUBLISHED
from medoid.catalog.tables import InBackup, Stored, Table
from medoid.coordinator.context import Context
from medoid.coordinator.data.fencing.location import CHOSEN, Misplaced, own_folder
from medoid.coordinator.data.fencing.roll import Rolls
from medoid.errors import Unavailable

_PATIENCE = 6.0  # seconds; `status` waits a little longer
_WHILE_SOUND = 10.0  # seconds between looks: a bucket charges for each call
_TRIAL = "trials/write"
_START_ANEW = (
    "To give that one up for good, start every coordinator with the new --recovery, and run "
    "`medoid catalog release`"
)


class _Fault(msgspec.Struct, frozen=True):
    text: str
    lacks: str = ""
    """The cluster's mark, if it reaches its own location, and that is not the cluster's."""


_FAULTS = Table("recovery-faults/", _Fault, InBackup.REBUILT)  # lease: by the coordinator's name
_LET_GO = Table("recovery-let-go", str, InBackup.DROPPED)  # the mark of a location that is to be given up


class RecoveryWatch:
    def __init__(self, context: Context, clock: Clock) -> None:
        self._context = context
        self._clock = clock
        self._sound_at = -math.inf

    async def look(self) -> None:
        """Tell the other coordinators what this one finds."""
        context, store, location = self._context, self._context.etcd, self._context.config.recovery
        is_due = time.monotonic() - self._sound_at >= _WHILE_SOUND or location.has_refused
        if not is_due or not (lease := context.lease.id):
            return
        asked = await _LET_GO.get(store, "")
        if fault := await self._fault():
            await store.txn((), [_FAULTS.put(context.config.name, fault, lease)])
            self._sound_at = -math.inf
            if asked and asked.record == fault.lacks:
                await self._give_up(asked)
        else:
            await store.txn((), [_FAULTS.delete(context.config.name)])
            if asked:  # it is not lost after all
                await store.txn([_LET_GO.unchanged(asked)], [_LET_GO.delete("")])
            self._sound_at = time.monotonic()

    async def let_go(self) -> None:
        """The operator's word that a location which is missing just now is not merely unmounted."""
        if (fault := await self._fault()) and fault.lacks:
            await self._context.etcd.txn((), [_LET_GO.put("", fault.lacks)])

    async def _fault(self, rolls: Rolls | None = None) -> _Fault | None:
        await self._clock.now()
        try:
            async with asyncio.timeout(_PATIENCE):
                folder = await own_folder(self._context, self._clock.time.catalog)
                await folder.files.require_writable(_TRIAL)
                if rolls:
                    await rolls.renew_if_unsound()
        except Misplaced as error:
            return _Fault(f"{error}. {_START_ANEW}", error.mark)
        except (Unavailable, TimeoutError) as error:
            cause = str(error) or f"the recovery location {self._context.config.recovery} does not answer"
            return _Fault(f"{self._context.config.name}: {cause}")
        return None

    async def _give_up(self, asked: Stored[str]) -> None:
        """The restore of a kept backup would look there for purges, so none may be left."""
        store, catalog, mark = self._context.etcd, self._clock.time.catalog, asked.record
        chosen = await CHOSEN.get(store, catalog)
        lacking = {each.key for each in await _FAULTS.scan(store) if each.record.lacks == mark}
        is_agreed = lacking >= {each.name for each in await coordinators.list_all(store)}
        if chosen and chosen.record.mark == mark and is_agreed and not await Holds(store).held():
            await store.txn(
                [CHOSEN.unchanged(chosen), _LET_GO.unchanged(asked)],
                [CHOSEN.delete(catalog), PUBLISHED.delete(""), _LET_GO.delete("")],
            )

    async def health(self, rolls: Rolls) -> Health:
        """It is healthy only once the roll reads back whole."""
        config = self._context.config
        faults = {each.key: each.record for each in await _FAULTS.scan(self._context.etcd)}
        found = (faults | {config.name: await self._fault(rolls)}).values()
        return Health(problems=[f"Backups and purges must wait. {each.text}" for each in found if each])
