"""How a collection's partitions are grouped into tablets. No result depends on it."""

import itertools
from collections.abc import Callable, Iterator, Sequence

from msgspec.structs import replace

from medoid.catalog.layout import Layout, Segment, Tablet
from medoid.coordinator.data.replicas.files import Replicas
from medoid.rows.placement import Span

USUAL_SIZE = 256 << 20
_MOST_JOINED = 128  # files in one merge


async def homed(replicas: Replicas, uid: str, tablets: Sequence[Tablet]) -> Layout:
    """A layout in which each tablet has homes, and those that had some mostly keep them."""
    layout = Layout(tuple(tablets))
    return layout.with_homes(*await replicas.homes(uid, layout.partition_homes()))


def first_tablets(partitions: int) -> Sequence[Tablet]:
    """Before they have homes, which cut them."""
    return [Tablet(Span(0, partitions, partitions), (0,) * partitions, (0,) * partitions)]


def with_large_ones_cut(layout: Layout, is_spared: Callable[[Tablet], bool]) -> Layout:
    """So that no file, and no step of a repair, grows with the collection."""
    tablets: list[Tablet] = []
    for tablet in layout.tablets:
        width = tablet.span.width
        is_cut = tablet.size > 2 * USUAL_SIZE and width > 1 and not is_spared(tablet)
        count = min(-(-tablet.size // USUAL_SIZE), width) if is_cut else 1
        tablets += tablet.cut([(width + part) // count for part in range(count)])
    return replace(layout, tablets=tuple(tablets)) if len(tablets) > len(layout.tablets) else layout


def joined(parts: Sequence[Tablet]) -> Tablet:
    """Neighbours as one, with the homes of the first."""
    if len(parts) == 1:
        return parts[0]
    segments: dict[str, Segment] = {}
    for segment in (each for part in parts for each in part.segments):
        known = segments.get(segment.file.name)
        segments[segment.file.name] = (
            replace(segment, share=segment.share + known.share) if known else segment
        )
    return Tablet(
        parts[0].span._replace(stop=parts[-1].span.stop),
        tuple(count for part in parts for count in part.counts),
        tuple(checksum for part in parts for checksum in part.checksums or ()),
        parts[0].homes,
        tuple(sorted(segments.values(), key=lambda segment: segment.first_epoch)),
        max(part.changed for part in parts),
    )


def in_groups(layout: Layout) -> Iterator[list[Tablet]]:
    """All the tablets, with those neighbours together that compaction should join."""

    def may_join(tablet: Tablet) -> bool:
        return bool(tablet.checksums) and all(not s.shared or layout.is_open(s) for s in tablet.segments)

    for (_, joins), run in itertools.groupby(layout.tablets, lambda each: (each.homes, may_join(each))):
        group: list[Tablet] = []
        size = files = 0
        for tablet in run:
            own = sum(not segment.shared for segment in tablet.segments)
            if group and not (joins and size + tablet.size <= USUAL_SIZE and files + own <= _MOST_JOINED):
                yield group
                group, size, files = [], 0, 0
            group.append(tablet)
            size, files = size + tablet.size, files + own
        yield group
