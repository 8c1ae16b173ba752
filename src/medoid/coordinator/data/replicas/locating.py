"""Which files have each partition of a snapshot, and which nodes should read it."""

import itertools
from collections.abc import Sequence
from functools import cache

from msgspec.structs import replace

from medoid.catalog.layout import Layout, Manifest, Tablet
from medoid.coordinator.data.replicas.files import Replicas
from medoid.coordinator.members import Members
from medoid.net.loops import breathing
from medoid.protocol.files import FileRef, Join, PartitionRef, Piece
from medoid.rows.placement import Span
from medoid.rows.schema import Schema


async def locate(
    replicas: Replicas,
    members: Members,
    uid: str,
    layout: Layout,
    manifest: Manifest,
    epoch: int,
    schema: Schema,
    with_later: bool = False,
) -> list[PartitionRef]:
    anywhere = tuple(target.name for target in replicas.targets(key=uid, count=3))
    files: list[tuple[FileRef, ...]] = []
    sizes, readers = [], []
    ref = cache(lambda file, is_tail: replace(replicas.ref(file), is_tail=is_tail))
    async for at, tablet in breathing(enumerate(layout.tablets)):
        segments = [each for each in tablet.segments if with_later or each.first_epoch <= epoch]
        files.append(tuple(ref(each.file, each.is_tail) for each in segments))
        sizes.append(sum(each.own_size for each in segments) // tablet.span.width)
        readers.append(tuple(name for name in _readers(tablet, at) if name in members.nodes) or anywhere)
    tablet_of, parts = layout.by_partition(), layout.partitions // len(manifest.rows)

    def pieces(first: int) -> tuple[Piece, ...]:
        """One for each run of today's partitions that have the same files; and at least one."""
        found: list[Piece] = []
        for part in range(first, first + parts):
            own = files[tablet_of[part]]
            start = found.pop().span.first if found and found[-1].segments == own else part
            found.append(Piece(own, Span(start, part + 1, len(tablet_of))))
        return tuple(each for each in found if each.segments) or (Piece((), Span()),)

    refs = []
    async for index, rows in breathing(enumerate(manifest.rows)):
        first = index * parts
        refs.append(
            PartitionRef(
                index=index,
                rows=rows,
                size=sum(sizes[at] for at in tablet_of[first : first + parts]),
                holders=readers[tablet_of[first]],
                epoch=epoch,
                schema=schema,
                pieces=pieces(first),
            )
        )
    return refs


def _readers(tablet: Tablet, index: int) -> tuple[str, ...]:
    """The nodes with most of the tablet on their disks: its homes, unless it is on its way to them."""
    if not (own := [segment for segment in tablet.segments if not segment.is_tail]):
        return tablet.homes
    largest = max(own, key=lambda segment: segment.own_size)
    holders = largest.file.holders
    if set(holders) == set(tablet.homes):
        return tablet.homes
    if largest.shared:  # its tablets take turns at being read on each holder
        return holders[index % len(holders) :] + holders[: index % len(holders)]
    return tuple(dict.fromkeys([*(name for name in tablet.homes if name in holders), *holders]))


def place_of(partition: PartitionRef) -> tuple[tuple[str, ...], object]:
    """It is the same for neighbours in the same files."""
    return partition.holders, partition.index if partition.pieces[1:] else partition.pieces[0].segments


def as_one(partitions: Sequence[PartitionRef]) -> PartitionRef:
    """Of neighbours."""
    if len(partitions) == 1:
        return partitions[0]
    pieces = _merged(partitions)
    joins = (
        replace(alike[0], pieces=_merged(alike), size=sum(each.size for each in alike))
        for alike in zip(*(each.joins for each in partitions), strict=True)
    )
    rows, size = sum(each.rows for each in partitions), sum(each.size for each in partitions)
    size = min(size, sum(file.size for piece in pieces for file in piece.segments))
    return replace(partitions[0], rows=rows, size=size, pieces=pieces, joins=tuple(joins))


def _merged(neighbours: Sequence[PartitionRef | Join]) -> tuple[Piece, ...]:
    pieces = [piece for each in neighbours for piece in each.pieces]
    cuts = [
        place
        for place, (last, piece) in enumerate(itertools.pairwise(pieces), 1)
        if last.span.stop != piece.span.first or last.segments != piece.segments
    ]
    return tuple(
        Piece(pieces[first].segments, pieces[first].span._replace(stop=pieces[stop - 1].span.stop))
        for first, stop in itertools.pairwise([0, *cuts, len(pieces)] if pieces else ())
    )
