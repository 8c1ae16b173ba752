"""Which replaced files the fallbacks keep on which nodes, and when they let go of them."""

import logging
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from medoid.catalog.data import File
from medoid.catalog.etcd import Etcd
from medoid.catalog.fallbacks import FALLBACKS, STEPS, Fallback, epoch_of, releasing
from medoid.catalog.layout import decode_layout
from medoid.catalog.purges import PURGES
from medoid.catalog.tables import Mirror, Stored
from medoid.coordinator.data.replicas.files import Replicas
from medoid.coordinator.upkeep.copying import Copying
from medoid.coordinator.upkeep.garbage import Kept
from medoid.coordinator.upkeep.survey import Listing, Survey
from medoid.errors import Unavailable
from medoid.net.loops import breathing
from medoid.protocol.copies import COPIES, QUORUM

log = logging.getLogger(__name__)

_SETBACKS = 3  # rounds with new files that lack a copy though every node answers


@dataclass
class _Wait:
    """Of a purge for its collection's fallback, since all nodes answer."""

    backlog: set[str]
    """The files that have lacked a copy all that time. It only shrinks, so the wait has an end."""
    setbacks: set[int] = field(default_factory=set)
    """Each `weakened` that was seen since repair last got on with those."""

    def note(self, weakened: int, sound: set[str], lacking: set[str], under_way: set[str]) -> None:
        if self.backlog & (sound | under_way):
            self.setbacks.clear()
        self.backlog &= lacking
        self.setbacks.add(weakened)


class FallbackKeeper:
    def __init__(self, store: Etcd, replicas: Replicas, survey: Survey, copying: Copying) -> None:
        self._copying = copying
        self._etcd = store
        self._replicas = replicas
        self._survey = survey
        self._steps = Mirror(store, STEPS)
        self._segments: dict[File, dict[str, int]] = {}
        self._waits: dict[str, _Wait] = {}

    async def tend(self, listing: Listing) -> list[Kept]:
        """Release those that have served. Any file that the listing lacks and another needs is named."""
        known = {each.key.rstrip("/"): each for each in await FALLBACKS.scan(self._etcd)}
        layouts = {base.layout for each in known.values() for base in each.record.bases}
        self._segments = {file: sizes for file, sizes in self._segments.items() if file in layouts}
        self._waits = {uid: wait for uid, wait in self._waits.items() if uid in known}
        if not known:
            return []
        batches = defaultdict[str, list[tuple[int, File]]](list)
        async for step in breathing(await self._steps.refresh()):
            own = ((epoch_of(step.key), each.batch.file) for each in step.record if each.batch)
            batches[step.key.partition("/")[0]] += own
        kept = []
        for uid, stored in known.items():
            for base in stored.record.bases:
                segments = await self._segments_of(base.layout) if base.layout else {}
                sizes = {file.name: file.size for epoch, file in batches[uid] if epoch > base.epoch}
                sizes |= {each.segment.file.name: each.segment.file.size for each in base.later}
                kept.append(Kept(uid, base, sizes | (segments or {}), segments is None))
        for uid in await self._served(known, kept, listing):
            if (await self._etcd.txn([FALLBACKS.unchanged(known[uid])], releasing(uid))).succeeded:
                del known[uid]
        return [each for each in kept if each.uid in known]

    async def _segments_of(self, file: File) -> dict[str, int] | None:
        if file not in self._segments and (shown := self._survey.as_shown(file)).holders:
            try:
                layout = decode_layout(bytes(await self._replicas.read(shown)))
            except Unavailable:
                return None
            self._segments[file] = {each.file.name: each.file.size for each, _ in layout.stored()}
        return self._segments.get(file)

    async def _served(
        self, known: dict[str, Stored[Fallback]], kept: list[Kept], listing: Listing
    ) -> set[str]:
        short, files = await self._survey.short(listing), {}
        for collection, layout in listing.layouts:
            uid, head = collection.uid, listing.heads[collection.uid]
            if uid in known and head.record.layout:
                files[uid] = [head.record.layout, *(each.file for each, _ in layout.stored())]
        fewest = {uid: min(short.get(file.name, COPIES) for file in own) for uid, own in files.items()}
        served = {
            uid
            for uid, stored in known.items()
            if (fewest.get(uid) == COPIES and listing.heads[uid].revision > stored.record.weakened)
            or (uid not in listing.heads and stored.revision <= listing.revision)  # release 0.5.0 dropped it
        }
        # Where repair cannot end a fallback, it must not keep a disk full or a purge open for ever.
        sound = {uid for uid, copies in fewest.items() if copies >= QUORUM}
        in_the_way = self._filling([each for each in kept if each.uid in sound], listing, short)
        purges = (each.record for each in await PURGES.scan(self._etcd))
        awaited = sound & {each.uid for each in purges if each.info.state == "collecting"}
        self._waits = {uid: wait for uid, wait in self._waits.items() if uid in awaited}
        for uid in awaited:
            if await self._is_hopeless(uid, known[uid].record, files[uid], listing):
                in_the_way.add(uid)
        for uid in in_the_way - served:
            log.warning(
                "%s gives up replaced files before their successors have three copies",
                listing.collections[uid].name,
            )
        return served | in_the_way

    async def _is_hopeless(self, uid: str, fallback: Fallback, files: list[File], listing: Listing) -> bool:
        """Whether no third machine has room for a collection's files, or keeps up with its writes."""
        survey, names = self._survey, {each.name for each in files}
        if all(held.answers for held in survey.holdings.values()):
            lacking = names & (await survey.short(listing)).keys()
            wait = self._waits.setdefault(uid, _Wait(lacking))
            wait.note(fallback.weakened, names - lacking, lacking, self._copying.under_way)
            if len(wait.setbacks) > _SETBACKS:
                return True
        else:
            self._waits.pop(uid, None)
        with_room = survey.holdings.keys() - await survey.full(listing, files)
        return survey.domains.copies(name for name in with_room if not survey.nodes[name].draining) < COPIES

    def _filling(self, kept: list[Kept], listing: Listing, short: dict[str, int]) -> set[str]:
        """The collections whose old files are all that keeps a disk from taking the copies that it lacks.

        Repair first gives it those that fit, since that may end a fallback, and so make room for the rest.
        """
        survey, found = self._survey, set[str]()
        disks, free = defaultdict[tuple[str, int], list[str]](list), {}
        for name, held in survey.holdings.items():
            if held.answers and held.space:
                disks[disk := (survey.nodes[name].machine, held.space.device)].append(name)
                free[disk] = held.space.free - held.space.owed
        weak = [each for each in listing.files if short.get(each.file.name)]
        most, listed = sum(each.file.size for each in weak), {each.file.name for each in listing.files}
        for disk, nodes in ((disk, nodes) for disk, nodes in disks.items() if free[disk] < most):
            names, sizes = set[str]().union(*(survey.holdings[name].names for name in nodes)), Counter[str]()
            lacking = [
                each.file.size
                for each in weak
                if each.file.name not in names
                and disk[0] not in survey.domains.machines(survey.as_shown(each.file).holders)
                and (not each.homes or set(each.homes) & set(nodes))
            ]
            names -= listed
            for each in kept:
                sizes[each.uid] += sum(each.sizes.get(name, 0) for name in each.among(names, disk[0]))
                names -= each.among(names, disk[0])
            if lacking and free[disk] < min(lacking) and sum(lacking) <= free[disk] + sizes.total():
                found.update(+sizes)
        return found
