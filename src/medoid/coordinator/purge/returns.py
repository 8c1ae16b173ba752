"""Taking a departed disk off the record, once it is back and has lost the files that it no longer needs."""

from medoid.catalog import etcd
from medoid.catalog.departures import DEPARTED, Heirs
from medoid.catalog.file_kinds import may_hold_rows
from medoid.catalog.foreign import writer
from medoid.catalog.tables import Mirror
from medoid.coordinator.context import Context
from medoid.coordinator.members import CHANGED, NODES
from medoid.coordinator.purge.memories import Memories, Stay
from medoid.coordinator.upkeep.held import HeldFiles
from medoid.coordinator.upkeep.survey import Listing, Survey


class Returns:
    def __init__(self, context: Context, survey: Survey, held: HeldFiles) -> None:
        self._context = context
        self._survey = survey
        self._held = held
        self._departed = Mirror(context.etcd, DEPARTED)
        self._suspects: dict[tuple[str, int], set[str]] = {}
        """By a record's key and revision, the unlisted files that its disk had when it was first seen."""

    async def watch(self, listing: Listing) -> None:
        departed = [each for each in await self._departed.refresh() if each.revision <= listing.revision]
        before, self._suspects = self._suspects, {}
        heirs, survey = Heirs(self._survey.nodes.values() if departed else ()), self._survey
        back = [(each, heir) for each in departed if (heir := heirs.of(each.record.node))]
        if not back or listing.holds_unreadable:
            return
        listed = {each.file.name for each in listing.files}
        needed = listed.union(*(each.files for each in await self._held.read() if not each.is_guess))
        ours, memories = {listing.catalog, *listing.abandoned}, Memories(self._context)
        for each, node in back:
            if not (held := survey.holdings[node.name]).answers or held.fails or not node.disk:
                continue
            there, key = held.names.union(held.damaged, held.stuck) - needed, (each.key, each.revision)
            left = {name for name in there & before.get(key, there) if may_hold_rows(name)}
            self._suspects[key] = left = {name for name in left if writer(name) in ours}
            if not left and not await memories.clear(listed, {Stay(node.name)}):
                forgetting = [DEPARTED.delete(each.key), etcd.put(CHANGED, b"")]
                when = [DEPARTED.unchanged(each), NODES.not_written_after(node.name, listing.revision)]
                await self._context.etcd.txn(when, forgetting)
