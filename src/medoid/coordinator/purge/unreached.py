"""What a purge could not reach, and is on record elsewhere. Its state names that for as long as it is.

So the purge's own record can end, and any number of purges may pass a dead machine.
"""

from msgspec.structs import replace

from medoid.api.purges import MOST_NAMED, PurgeInfo
from medoid.catalog.departures import DEPARTED, Heirs
from medoid.coordinator.context import Context


async def with_unreached(context: Context, info: PurgeInfo, ended: float) -> PurgeInfo:
    """`ended` is the revision at which it had seen every member without the rows."""
    if info.state not in ("waiting", "done"):
        return info
    if not (departed := [it.record.node for it in await DEPARTED.scan(context.etcd) if it.created < ended]):
        return info
    await context.members.refresh()
    names = {*info.waits_for_nodes, *map(Heirs(context.members.nodes.values()).name_for, departed)}
    return replace(info, state="waiting", waits_for_nodes=sorted(names)[:MOST_NAMED])
