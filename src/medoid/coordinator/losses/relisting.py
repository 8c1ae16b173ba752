"""Finding a lost layout again, from the segments that are on the disks.

Those include files that were replaced, which backups keep for long, and files of seals that were never
published. So what is found of a partition is only a guess until its rows have the checksum in the head.
"""

import asyncio
import itertools
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from medoid.catalog import records
from medoid.catalog.data import Collection, File, Head, SnapshotRecord
from medoid.catalog.layout import Layout, Manifest, Segment, Tablet, manifest_name, range_checksums, ranges_of
from medoid.catalog.tables import Stored
from medoid.coordinator.data.fencing.whereabouts import identify
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.recounts import Recounter, tally_at
from medoid.coordinator.data.tablets import homed
from medoid.coordinator.upkeep.survey import Listing, Survey
from medoid.net.hedging import Hedges
from medoid.net.loops import all_of
from medoid.protocol.fetching import ask_holders
from medoid.protocol.files import Piece
from medoid.protocol.recounts import EXTENTS, Extent
from medoid.rows.digest import MODULUS, rows_digest
from medoid.rows.placement import Span
from medoid.storage.segment import STAGED

_AT_ONCE = 64
_MOST_UNLIKELY = 256  # guesses for one partition, each of which reads its keys


class _Found(NamedTuple):
    segment: Segment
    last_epoch: int
    versions: int
    """In one partition, as its epochs are."""


class Relisted(NamedTuple):
    layout: Layout
    """With a tablet for each partition."""
    whole: set[int]
    """The epochs at which it has exactly the rows of the head, or of a snapshot."""
    unproven: list[int]
    """The partitions whose rows may not be the head's."""
    grown_from: int = 0
    """In those too, the rows up to this epoch are proven, and none of them has been outdated since."""


class Counted(NamedTuple):
    tablets: list[Tablet]
    """With the counts and checksums that their segments have."""
    whole: set[int]
    """As in `Relisted`."""
    checksums: dict[int, int]
    """Of all rows, at those epochs for which the catalog has one."""


async def counted(data: Data, collection: Collection, head: Head, tablets: Sequence[Tablet]) -> Counted:
    snapshots = {each.record.epoch: each.record for each in await data.snapshots.stored(collection.uid)}
    epochs = sorted({*snapshots, *head.grown_from, head.epoch})
    by_tablet = await Recounter(data.context.peers, data.replicas).recount(tablets, epochs)
    totals, now = list(itertools.chain(*by_tablet)), epochs.index(head.epoch)
    found = {
        epoch: (sum(each.rows[at] for each in totals), sum(each.checksums[at] for each in totals) % MODULUS)
        for at, epoch in enumerate(epochs)
    }

    async def is_whole(record: SnapshotRecord) -> bool:
        schema = await data.snapshots.schema(collection, record)
        return record.digest == rows_digest(schema, collection.partitions_of(record), *found[record.epoch])

    whole = {epoch for epoch, record in snapshots.items() if await is_whole(record)} - {head.epoch}
    if found[head.epoch] == (head.rows, head.checksum):
        whole.add(head.epoch)
    tallied = [each.with_tally(tally_at(own, now)) for each, own in zip(tablets, by_tablet, strict=True)]
    return Counted(tallied, whole, {epoch: checksum for epoch, (_, checksum) in found.items()})


async def relist(
    data: Data, survey: Survey, listing: Listing, collection: Collection, head: Head
) -> Relisted:
    count, recounter = collection.partitions_of(head), Recounter(data.context.peers, data.replicas)
    extents = await _extents(data, survey, listing, collection, count)
    files = _by_partition(dict(_as_committed(extents, head)), count)
    manifest = await _manifest(data, survey, listing, collection, head)
    proofs, ranges = np.frombuffer(head.range_checksums, "<u4"), ranges_of(count)
    has_own_proof = (np.bincount(ranges)[ranges] == 1) & bool(len(proofs))

    async def fits(guess: Tablet) -> bool:
        (totals,), index = await recounter.totals(guess, [head.epoch]), guess.span.first
        if has_own_proof[index]:
            return range_checksums(totals.checksums)[0] == proofs[ranges[index]]
        return not manifest or totals.rows[0] == manifest.rows[index]

    async def best_guess(index: int) -> Tablet:
        bare = Tablet(Span.of(index, count), (0,), changed=head.epoch)
        guesses = (replace(bare, segments=tuple(chain[::-1])) for chain in _chains(files[index], head.epoch))
        for guess in itertools.chain([likeliest := next(guesses)], guesses):
            if await fits(guess):
                return guess
        return likeliest

    guesses = await all_of(map(best_guess, range(count)))
    tablets, whole, checksums = await counted(data, collection, head, guesses)
    layout = await homed(data.replicas, collection.uid, tablets)
    if head.epoch in whole:
        return Relisted(layout, whole, [])
    unproven = []
    if len(proofs):
        differs = range_checksums([each for tablet in tablets for each in tablet.checksums or ()]) != proofs
        unproven = np.flatnonzero(differs[ranges]).tolist()
    proven = whole | {epoch for epoch, checksum in head.grown_from.items() if checksums[epoch] == checksum}
    grown_from = max(
        (each for each in proven if each >= min(head.grown_from, default=head.epoch + 1)), default=0
    )
    return Relisted(layout, whole, unproven or list(range(count)), grown_from)


async def _extents(
    data: Data, survey: Survey, listing: Listing, collection: Collection, partitions: int
) -> dict[File, dict[int, Extent]]:
    listed, holders = {each.file.name for each in listing.files}, defaultdict(list)
    for node, held in survey.holdings.items():
        for name in held.names - listed if held.answers else ():
            if collection.name in listing.may_have_missed(name):
                holders[name].append(node)
        await asyncio.sleep(0)
    turns, hedges = asyncio.Semaphore(_AT_ONCE), Hedges(8)

    async def measure(name: str) -> tuple[File, dict[int, Extent]]:
        async with turns:
            ref = data.replicas.ref(file := await identify(data.context, name, holders[name]))
            asked = Piece((ref,), Span(0, partitions, partitions))
            extents, _ = await ask_holders(data.context.peers, [ref], EXTENTS, asked, hedges, f"file {name}")
            return file, extents

    return dict(await all_of(map(measure, holders)))


def _as_committed(
    extents: dict[File, dict[int, Extent]], head: Head
) -> Iterator[tuple[File, dict[int, Extent]]]:
    """Staged files get the epochs that their commit gave them, and are left out if they had none."""
    for file, parts in extents.items():
        first = next(iter(parts.values()))
        if first.first_epoch < STAGED:
            yield file, parts
        elif shift := head.shifts.get(first.turn):
            moved = (
                replace(e, first_epoch=e.first_epoch + shift, last_epoch=e.last_epoch + shift)
                for e in parts.values()
            )
            yield replace(file, shift=shift), dict(zip(parts, moved, strict=True))


async def _manifest(
    data: Data, survey: Survey, listing: Listing, collection: Collection, head: Head
) -> Manifest | None:
    """Unless it is lost too."""
    name = manifest_name(collection.uid, head.epoch)
    for listed in listing.blobs:
        if isinstance(listed.record, Stored) and listed.record.key == name and survey.copies(listed.file):
            return records.decode(bytes(await data.replicas.read(listed.file)), Manifest)
    return None


def _by_partition(extents: dict[File, dict[int, Extent]], partitions: int) -> list[list[_Found]]:
    """The newest first, and of those the one that reaches furthest back."""
    found: list[list[_Found]] = [[] for _ in range(partitions)]
    for file, parts in extents.items():
        versions = sum(each.versions for each in parts.values())
        tombstones = sum(each.tombstones for each in parts.values())
        for index, own in parts.items():
            segment = Segment(
                file, versions, own.first_epoch, len(parts) > 1, tombstones, own.versions / versions
            )
            found[index].append(_Found(segment, own.last_epoch, own.versions))
    return [sorted(own, key=lambda f: (-f.last_epoch, f.segment.first_epoch, -f.versions)) for own in found]


def _chains(files: list[_Found], epoch: int) -> Iterator[list[Segment]]:
    """What a partition's segments may be, each list from the newest back, and the likeliest list first.

    That one always takes the newest file that can come next. The others make ever more detours. One is needed
    for the oldest segment if it was pruned, and one past the files of each history that a restore has undone.
    """

    def lists(newer: list[Segment], detours: int, may_end: bool = False) -> Iterator[list[Segment]]:
        older = [f.segment for f in files if f.last_epoch < (newer[-1].first_epoch if newer else epoch + 1)]
        if detours == (0 if may_end or not older else 1):
            yield newer
        for place, segment in enumerate(older if detours else older[:1]):
            yield from lists([*newer, segment], detours - bool(place), may_end=bool(place))

    unlikely = itertools.chain.from_iterable(lists([], detours) for detours in (2, 3, 4))
    return itertools.chain(lists([], 0), lists([], 1), itertools.islice(unlikely, _MOST_UNLIKELY))
