"""What a purge could not reach, and is on record elsewhere. Its state names that for as long as it is.

So the purge's own record can end, and any number of purges may pass a dead machine.
"""

from msgspec.structs import replace

from medoid.api.purges import MOST_NAMED, PurgeInfo
from medoid.catalog.departures import DEPARTED, Heirs
from medoid.catalog.unfinished_exports import UNFINISHED_EXPORTS
from medoid.coordinator.context import Context


async def with_unreached(context: Context, info: PurgeInfo, ended: float) -> PurgeInfo:
    """`ended` is the revision at which it had seen every member without the rows."""
    if info.state not in ("waiting", "done"):
        return info
    departed = [each.record.node for each in await DEPARTED.scan(context.etcd) if each.created < ended]
    unfinished = (each.record for each in await UNFINISHED_EXPORTS.scan(context.etcd))
    exports = [each.name for each in unfinished if each.is_stuck and info.collection in each.purged_in]
    if not (departed or exports):
        return info
    await context.members.refresh()
    nodes = {*info.waits_for_nodes, *map(Heirs(context.members.nodes.values()).name_for, departed)}
    return replace(
        info,
        state="waiting",
        waits_for_nodes=sorted(nodes)[:MOST_NAMED],
        waits_for_exports=exports[:MOST_NAMED],
    )
