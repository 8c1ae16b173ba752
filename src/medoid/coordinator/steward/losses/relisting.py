"""Finding a lost layout again, from the segments that are on the disks.

Those include files that were replaced, which backups keep for long, and files of seals that were never
published. So what is found is only a guess until its rows have the head's count and checksum.
"""

import asyncio
from collections import defaultdict
from collections.abc import Iterator
from itertools import accumulate
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from medoid.catalog import records
from medoid.catalog.data import Collection, File, Head, SnapshotRecord
from medoid.catalog.layout import Layout, Manifest, Partition, Segment, manifest_name
from medoid.catalog.tables import Stored
from medoid.coordinator.data.homes import deal, fingerprint
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.whereabouts import identify
from medoid.coordinator.steward.losses.survivors import Survivors
from medoid.coordinator.steward.survey import Listing, Survey
from medoid.net.hedging import Hedges
from medoid.net.loops import all_of
from medoid.protocol.fetching import ask_holders
from medoid.protocol.recounts import EXTENT, Extent
from medoid.rows.digest import MODULUS, rows_digest
from medoid.rows.placement import partition_of

_AT_ONCE = 64


class _Found(NamedTuple):
    segment: Segment
    last_epoch: int


def bare_layout(data: Data, collection: Collection, head: Head) -> Layout:
    nodes = data.replicas.open_nodes()
    homes = deal([()] * collection.partitions_of(head), nodes, collection.uid)
    return Layout(tuple(Partition(each, changed=head.epoch) for each in homes), fingerprint(nodes))


async def relist(
    data: Data, survey: Survey, listing: Listing, collection: Collection, head: Head
) -> tuple[Layout, set[int]] | None:
    """A layout with exactly the head's rows, and the epochs of the snapshots that it has whole too."""
    bare = await asyncio.to_thread(bare_layout, data, collection, head)
    files = _by_partition(await _extents(data, survey, listing, collection), len(bare.partitions))
    manifest, survivors = await _manifest(data, survey, listing, collection, head), Survivors(data, bare)

    async def fitting(index: int) -> Partition:
        homes, rows = bare.partitions[index].homes, manifest and [manifest.rows[index]]
        for chain in map(_as_segments, _chains(files[index], head.epoch)):
            if not rows or (await survivors.count(index, chain, [head.epoch])).rows == rows:
                return Partition(homes, chain)
        return Partition(homes)

    guess = await all_of(map(fitting, range(len(files))))
    snapshots = {each.record.epoch: each.record for each in await data.snapshots.stored(collection.uid)}
    epochs = sorted({*snapshots, head.epoch})
    totals = await Survivors(data, Layout(tuple(guess))).recount(epochs)
    found = {
        epoch: (sum(each.rows[at] for each in totals), sum(each.checksums[at] for each in totals) % MODULUS)
        for at, epoch in enumerate(epochs)
    }
    if found[head.epoch] != (head.rows, head.checksum):
        return None

    async def is_whole(record: SnapshotRecord) -> bool:
        schema = await data.snapshots.schema(collection, record)
        return record.digest == rows_digest(schema, collection.partitions_of(record), *found[record.epoch])

    partitions = (
        Partition(each.homes, each.segments, counted.rows[epochs.index(head.epoch)], head.epoch)
        for each, counted in zip(guess, totals, strict=True)
    )
    whole = {epoch for epoch, record in snapshots.items() if await is_whole(record)}
    return Layout(tuple(partitions), bare.placed_on), whole | {head.epoch}


async def _extents(
    data: Data, survey: Survey, listing: Listing, collection: Collection
) -> dict[File, Extent]:
    listed, holders = {each.file.name for each in listing.files}, defaultdict(list)
    for node, held in survey.holdings.items():
        for name in held.names - listed:
            if collection.name in listing.may_have_missed(name):
                holders[name].append(node)
        await asyncio.sleep(0)
    turns, hedges = asyncio.Semaphore(_AT_ONCE), Hedges(8)

    async def measure(name: str) -> tuple[File, Extent]:
        async with turns:
            ref = data.replicas.ref(file := await identify(data.context, name, holders[name]))
            return file, (await ask_holders(data.context.peers, [ref], EXTENT, ref, hedges, f"file {name}"))[
                0
            ]

    return dict(await all_of(map(measure, holders)))


async def _manifest(
    data: Data, survey: Survey, listing: Listing, collection: Collection, head: Head
) -> Manifest | None:
    """Unless it is lost too."""
    name = manifest_name(collection.uid, head.epoch)
    for listed in listing.blobs:
        if isinstance(listed.record, Stored) and listed.record.key == name and survey.copies(listed.file):
            return records.decode(bytes(await data.replicas.read(listed.file)), Manifest)
    return None


def _by_partition(extents: dict[File, Extent], partitions: int) -> list[list[_Found]]:
    """The newest first, and of those the one that reaches furthest back."""
    found: list[list[_Found]] = [[] for _ in range(partitions)]
    newest_first = sorted(extents.items(), key=lambda e: (-e[1].epochs[1], e[1].epochs[0], -e[1].versions))
    for file, extent in newest_first:
        first, last = partition_of(np.array(extent.hashes, np.uint64), partitions).tolist()
        segment = Segment(file, extent.versions, extent.epochs[0], first != last, extent.tombstones)
        for own in found[first : last + 1]:
            own.append(_Found(segment, extent.epochs[1]))
    return found


def _chains(files: list[_Found], epoch: int) -> Iterator[list[Segment]]:
    """What a partition's segments may be, each list from the newest back, and the likeliest list first.

    Only the oldest segment is ever pruned, so only that may not show which files it has replaced.
    """

    def older_than(newer: list[Segment]) -> list[Segment]:
        return [f.segment for f in files if f.last_epoch < (newer[-1].first_epoch if newer else epoch + 1)]

    longest: list[Segment] = []
    while older := older_than(longest):
        longest.append(older[0])
    for length in range(len(longest), -1, -1):
        yield (newer := longest[:length])
        yield from ([*newer, oldest] for oldest in older_than(newer)[1:])


def _as_segments(chain: list[Segment]) -> tuple[Segment, ...]:
    """Oldest first. Compaction expects the shared ones to be the oldest."""
    shared = accumulate((each.shared for each in chain), max)
    return tuple(replace(each, shared=flag) for each, flag in zip(chain, shared, strict=True))[::-1]
