"""Filling a harmed layout with the segments that a fallback has kept, and telling which epochs are left."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import pairwise
from typing import NamedTuple

from msgspec.structs import replace

from medoid.catalog.fallbacks import Former, formers_of
from medoid.catalog.layout import Layout, Pruned, Segment, Tablet

Gap = range
"""Of epochs."""


class Filled(NamedTuple):
    tablet: Tablet
    """It lists no lost file."""
    is_harmed: bool = False
    gaps: Sequence[Gap] = ()
    """What must be sealed again."""
    gone: Sequence[Segment] = ()
    """The segments that it no longer lists."""
    unsaved: Sequence[Segment] = ()
    """Those of them with a hole: epochs from before the base, of which nothing is left."""
    has_holes: bool = False
    saved: int = 0
    """The bytes of the segments that it has got back."""


def is_within(gaps: Iterable[Gap], epoch: int) -> bool:
    return any(epoch in gap for gap in gaps)


def overlap(one: Gap, other: Gap) -> Gap:
    return range(max(one.start, other.start), min(one.stop, other.stop))


def gaps_of(tablet: Tablet, lost: set[str], epoch: int, erased: int) -> list[Gap]:
    """Those of its lost segments, and of later ones from which a purge may have taken tombstones."""
    gaps: list[Gap] = []
    for each in formers_of(tablet, epoch):
        if each.segment.file.name in lost or (gaps and each.start <= erased):
            gaps.append(range(each.start, each.stop))
    return gaps


def filled(
    harmed: Layout, gaps: dict[int, list[Gap]], kept: Sequence[Former], since: int, is_unread: bool
) -> list[Filled]:
    """`kept` has the newest first, and no holders where a file is gone. The steps begin at `since`.

    If the base's layout `is_unread`, any earlier epoch may have had a segment that `kept` lacks.
    """
    places, by_tablet = harmed.by_partition(), defaultdict[int, list[Former]](list)
    for each in kept:
        span = each.span.doubled((harmed.partitions // each.span.partitions).bit_length() - 1)
        for at in range(places[span.first], places[span.stop - 1] + 1):
            if any(overlap(gap, range(each.start, each.stop)) for gap in gaps.get(at, ())):
                by_tablet[at].append(replace(each, span=span))
    found: list[Filled] = []
    for at, tablet in enumerate(harmed.tablets):
        first, stop, _ = tablet.span
        cuts = {edge for each in by_tablet[at] for edge in each.span[:2] if first < edge < stop}
        for part in tablet.cut([b - a for a, b in pairwise([first, *sorted(cuts), stop])]):
            own = [each for each in by_tablet[at] if each.span.first <= part.span.first < each.span.stop]
            found.append(_filled(part, gaps[at], own, since, is_unread) if at in gaps else Filled(part))
    return found


def _filled(tablet: Tablet, gaps: list[Gap], kept: list[Former], since: int, is_unread: bool) -> Filled:
    gone = [each for each in tablet.segments if is_within(gaps, each.first_epoch)]
    holes = [range(each.start, each.stop) for each in kept if not each.segment.file.holders]
    holes.append(range(since * is_unread))
    to_seal, with_holes, saved = list[Gap](), list[Gap](), list[Segment]()
    for gap in gaps:
        left, found = [gap], []
        for each in kept:
            if each.segment.file.holders and is_within(left, each.segment.first_epoch):
                found.append(_listed_by(tablet, each))
                around = range(each.start), range(each.stop, gap.stop)
                left = [rest for own in left for side in around if (rest := overlap(own, side))]
        # Nothing says which rows of the same gap a hole had outdated.
        end = max((both.stop for own in left for hole in holes if (both := overlap(own, hole))), default=0)
        saved += (each for each in found if each.first_epoch >= end)
        with_holes += [gap] * bool(end)
        to_seal += (rest for own in left if (rest := overlap(own, range(since, gap.stop))))
    sound = [each for each in tablet.segments if each not in gone]
    segments = tuple(sorted(sound + saved, key=lambda each: each.first_epoch))
    return Filled(
        replace(tablet, segments=segments, pruned=Pruned()),
        is_harmed=True,
        gaps=to_seal,
        gone=gone,
        unsaved=[each for each in gone if is_within(with_holes, each.first_epoch)],
        has_holes=bool(with_holes),
        saved=sum(each.own_size for each in saved),
    )


def _listed_by(tablet: Tablet, kept: Former) -> Segment:
    segment, share = kept.segment, tablet.span.width / kept.span.width
    if segment.is_tail:  # those are told apart by their first epochs, which a later one may have too
        segment = replace(segment, is_tail=False, outdated=None)
    return replace(segment, shared=segment.shared or share < 1, share=segment.share * share)
