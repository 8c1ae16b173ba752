"""How long each node has been silent. That is kept in the catalog, so a new steward does not start again."""

from medoid.catalog.backups import LEAP
from medoid.catalog.placement import ABSENCES, Absences
from medoid.coordinator.context import Context
from medoid.coordinator.upkeep.survey import Survey

GIVE_UP_AFTER = 60  # seconds of silence before a node's copies are made again elsewhere


def silent_since(absences: Absences, now: int) -> dict[str, int]:
    """Without the times from before a restore, or its leap of the clock would count as silence."""
    return {name: when for name, when in absences.since.items() if not when < LEAP <= now}


async def record_absences(context: Context, survey: Survey, now: int) -> None:
    """A steward that hears too few may itself be cut off, so it starts the waits anew."""
    known = context.members.absences
    earlier = silent_since(known.record, now)
    if not survey.hears_enough:
        earlier = {name: when for name, when in earlier.items() if name in known.record.gone}
    silent = (name for name, held in survey.holdings.items() if not held.answers)
    since = {name: earlier.get(name, now) for name in silent}
    gone = frozenset(name for name, when in since.items() if now - when >= GIVE_UP_AFTER)
    if (found := Absences(since, gone)) != known.record:
        await context.etcd.txn([ABSENCES.unchanged(known)], [ABSENCES.put("", found)])
        await context.members.refresh()
