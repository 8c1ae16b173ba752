"""Which of a tablet's segments to merge. Each byte is rewritten a logarithmic number of times.

A seal folds small segments into the one that it writes anyway, and the steward merges the large ones. So the
two seldom want the same segment, and a snapshot never waits for a large merge.
"""

from bisect import bisect_left
from collections.abc import Sequence

from medoid.catalog.layout import Segment, Tablet

_TINY = 32 << 10  # costs no more to rewrite than to keep as a file
_LARGE = 512 << 10
_TIER = 4
_TIER_IN_IMPORT = 32  # merging on the way would only slow an import down
_WORTHWHILE = 8  # a whole tablet is rewritten to tidy one part in this many


def to_fold(segments: Sequence[Segment], incoming: int) -> int:
    """How many of the newest segments a seal takes into the one that it writes."""
    total, count = incoming, 0
    for segment in reversed(segments):
        if segment.shared or segment.file.size > min(max(_TINY, 2 * total), _LARGE):
            break
        total, count = total + segment.file.size, count + 1
    return count


def to_merge(tablet: Tablet, epochs: Sequence[int], quiet: bool, importing: bool) -> range:
    """The segments that the steward should merge, if any. `epochs` are the snapshots', sorted."""
    sizes = [segment.file.size for segment in tablet.segments]
    stop = len(sizes)
    while stop and not quiet and sizes[stop - 1] <= _LARGE:
        stop -= 1
    if shared := sum(segment.shared for segment in tablet.segments):  # they are the oldest
        return range(max(shared, stop))
    if not stop:
        return range(0)
    if not importing and quiet and _WORTHWHILE * sum(sizes[1:]) >= sizes[0]:
        return range(stop)
    # The small ones are left to the seals if that frees enough. But a few tombstones may hide most rows.
    # It takes no more than it needs, since the merge is lost if a seal folds one of them meanwhile.
    for end in () if importing else range(stop, len(sizes) + 1):
        if _may_shrink(tablet, dead_before(tablet, end), epochs, quiet):
            return range(end)
    start = stop - 1
    while start and sizes[start - 1] <= 2 * sum(sizes[start:stop]):
        start -= 1
    return range(start, stop) if stop - start >= (_TIER_IN_IMPORT if importing else _TIER) else range(0)


def dead_before(tablet: Tablet, stop: int) -> int:
    """The least that a pruning of the first segments can judge. A later version may be dead, and hide one."""
    return tablet.dead - 2 * sum(segment.versions for segment in tablet.segments[stop:])


def _may_shrink(tablet: Tablet, dead: int, epochs: Sequence[int], quiet: bool) -> bool:
    """Whether many versions have died since the last pruning, or snapshots that it spared have gone.

    Any one of those may have kept them all. While the collection is being written, half must have gone.
    """
    last = tablet.pruned
    many = max(1, (tablet.rows + tablet.dead) // _WORTHWHILE)
    left = bisect_left(epochs, last.epoch)
    freed = left < last.snapshots and (quiet or 2 * left <= last.snapshots)
    return dead - last.dead >= many or (freed and dead >= many)
