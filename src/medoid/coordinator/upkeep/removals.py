"""Removing the nodes that have long been dead, once nothing can need their disks.

This deletes no file, and such a node joins again when it is back. So a mistake costs only some copying.
"""

import logging
import time

from medoid.catalog import coordinators
from medoid.catalog.departures import departing
from medoid.catalog.fallbacks import FALLBACKS
from medoid.catalog.placement import ABSENCES
from medoid.coordinator.context import Context
from medoid.coordinator.data.fencing.generations import confirm
from medoid.coordinator.data.fencing.location import own_folder
from medoid.coordinator.safety import Domains
from medoid.coordinator.upgrade import is_known_finished
from medoid.coordinator.upkeep.absences import silent_since
from medoid.coordinator.upkeep.held import Held
from medoid.coordinator.upkeep.survey import Listing, Survey
from medoid.net.loops import all_of, breathing
from medoid.protocol.coordinators import is_running
from medoid.protocol.copies import COPIES
from medoid.protocol.release import RELEASE

log = logging.getLogger(__name__)


async def remove_dead(context: Context, survey: Survey, listing: Listing, now: int) -> None:
    members, absences = context.members, context.members.absences
    dead = {
        name
        for name, when in silent_since(absences.record, now).items()
        if name in absences.record.gone
        and now - when >= context.config.remove_after
        and (held := survey.holdings.get(name))
        and not (held.answers or held.fails)
    }
    # The removal of an earlier release's node could finish the upgrade.
    if not (dead and is_known_finished(context, to=RELEASE)):
        return
    if not (dead := await _unneeded(context, survey, listing, dead)):
        return
    # A replaced catalog that is cut off with a few machines must not make them its whole cluster.
    await own_folder(context, listing.catalog)
    await confirm(context, listing.catalog)
    for name in sorted(dead):
        if (node := members.nodes.get(name)) and _leaves_enough(context, survey, name):
            when = [members.as_read(), ABSENCES.unchanged(absences)]
            if await members.remove(name, listing.revision, [departing(node)], when):
                log.warning("%s is removed, after %d s of silence", name, now - absences.record.since[name])


async def _unneeded(context: Context, survey: Survey, listing: Listing, dead: set[str]) -> set[str]:
    """Other machines may be failing meanwhile, so only a node's own files need all their copies."""
    if listing.unreadable or listing.holds_unreadable or listing.unread_holds:
        return set()
    if await survey.other_catalogs(listing) or await FALLBACKS.scan(context.etcd):
        return set()  # those need files that no listing has
    short, needed, gone = await survey.short(listing), set[str](), context.members.absences.record.gone
    async for listed in breathing(listing.files + listing.exposed if short else []):
        if listed.file.name not in short or (isinstance(listed.record, Held) and listed.record.is_guess):
            continue
        if not short[listed.file.name]:  # any disk may have a copy that is not on record
            return set()
        # Otherwise it has had its copies again, and lacks one only since a failure of the last minute.
        if survey.domains.copies(name for name in listed.file.holders if name not in gone) < COPIES:
            needed.update(listed.file.holders)
    return dead - needed


def _leaves_enough(context: Context, survey: Survey, name: str) -> bool:
    """Machines for three copies, and racks for the promise that one may fail."""
    members = context.members
    left = {other: node for other, node in members.nodes.items() if other != name}
    heard = {other for other, held in survey.holdings.items() if held.answers}
    domains, serving = Domains(left), (other for other in heard & left.keys() if not left[other].draining)
    return domains.safety(serving) >= COPIES and domains.has_racks == members.domains.has_racks


class DeadCoordinators:
    """They hold nothing, and one that is only cut off announces itself again."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._silent_since: dict[str, float] = {}

    async def forget(self, is_steward: bool) -> None:
        context, now = self._context, time.monotonic()
        # Forgetting one of an earlier release could finish the upgrade, which is for a person to do.
        may_forget = is_steward and is_known_finished(context, to=RELEASE)
        known = await coordinators.list_all(context.etcd) if may_forget else []
        running = await all_of(is_running(context.peers, each.name, each.url) for each in known)
        silent = (each.name for each, is_up in zip(known, running, strict=True) if not is_up)
        self._silent_since = {name: self._silent_since.get(name, now) for name in silent}
        for name, since in self._silent_since.items():
            if now - since >= context.config.remove_after:
                await coordinators.forget(context.etcd, name)
                log.warning("%s is forgotten, after %d s of silence", name, now - since)
