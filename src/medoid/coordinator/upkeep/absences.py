"""How long each node has been silent. That is kept in the catalog, so a new steward does not start again."""

from medoid.catalog.placement import ABSENCES, Absences
from medoid.coordinator.context import Context
from medoid.coordinator.upkeep.survey import Survey

GIVE_UP_AFTER = 60  # seconds of silence before a node's copies are made again elsewhere


async def record_absences(context: Context, survey: Survey, now: int) -> None:
    """A steward that hears too few may itself be cut off, so it starts the waits anew."""
    known = context.members.absences
    earlier = known.record.since
    if not survey.hears_enough:
        earlier = {name: earlier[name] for name in known.record.gone}
    silent = (name for name, held in survey.holdings.items() if not held.answers)
    since = {name: earlier.get(name, now) for name in silent}
    gone = frozenset(name for name, when in since.items() if now - when >= GIVE_UP_AFTER)
    if (found := Absences(since, gone)) != known.record:
        await context.etcd.txn([ABSENCES.unchanged(known)], [ABSENCES.put("", found)])
        await context.members.refresh()
