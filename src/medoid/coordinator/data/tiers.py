"""Which of a tablet's segments to merge. Each byte is rewritten a logarithmic number of times.

A seal folds small segments into the one that it writes anyway, and the steward merges the large ones. So the
two seldom want the same segment, and a snapshot never waits for a large merge.
"""

from bisect import bisect_left
from collections.abc import Callable, Sequence

from medoid.catalog.layout import Segment, Tablet
from medoid.coordinator.data.tablets import USUAL_SIZE

_TINY = 32 << 10  # costs no more to rewrite than to keep as a file
_LARGE = 512 << 10
_COSTLY, _QUICK_TO_READ = 64 << 20, 2 << 20  # a merge, and its mean segment
_TIER = 4
_LEFT_TO_SEALS = 8  # small segments; seals leave fewer, each over twice the size of the next
_TIER_IN_IMPORT = 32  # merging on the way would only slow an import down
_WORTHWHILE = 8  # a whole tablet is rewritten to tidy one part in this many


def to_fold(
    segments: Sequence[Segment], incoming: int, is_open: Callable[[Segment], bool] = lambda _: False
) -> int:
    """How many of the newest segments a seal takes into the one that it writes."""
    total, count = incoming, 0
    for segment in reversed(segments):
        if not is_open(segment) and (segment.shared or segment.own_size > min(max(_TINY, 2 * total), _LARGE)):
            break
        total, count = total + segment.own_size, count + 1
    return count


def to_merge(tablet: Tablet, epochs: Sequence[int], quiet: bool, importing: bool, spared: int = 0) -> range:
    """The segments that the steward should merge, if any. `epochs` are the snapshots', sorted.

    The last `spared` segments are the open tail.
    """
    segments = tablet.segments[: len(tablet.segments) - spared]
    sizes = [segment.own_size for segment in segments]
    stop = len(sizes)
    while stop and not quiet and sizes[stop - 1] <= _LARGE:
        stop -= 1
    if len(sizes) - stop > _LEFT_TO_SEALS:  # no seal is folding them, as when imports bring them
        stop = len(sizes)
    if shared := [at for at, segment in enumerate(segments) if segment.shared]:
        first, end = shared[0], shared[-1] + 1
        if not all(segments[at].is_tail for at in shared):
            return range(max(end, stop))
        return range(first - to_fold(segments[:first], sum(sizes[first:end])), end)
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
    if importing and sum(sizes[start:stop]) > 2 * USUAL_SIZE:  # the tablet is cut once the import has ended
        return range(0)
    return range(start, stop) if stop - start >= (_TIER_IN_IMPORT if importing else _TIER) else range(0)


def newest_within(tablet: Tablet, run: range, most: float) -> range:
    """A tier of at most so many bytes, in place of a `run` that is too large."""
    segments = tablet.segments
    for stop in range(run.stop, run.start, -1):
        start, total = stop, 0
        while start > run.start and not segments[start - 1].shared:
            size = segments[start - 1].own_size
            if total + size > most or (size > 2 * total if total else size <= _LARGE):
                break
            start, total = start - 1, total + size
        if stop - start >= _TIER:
            return range(start, stop)
    return range(0)


def can_wait(tablet: Tablet, run: range) -> bool:
    """Whether the merge is a large one that frees little, of segments that are quick enough to read."""
    size = sum(tablet.segments[at].own_size for at in run)
    return size > max(_COSTLY, len(run) * _QUICK_TO_READ) and frees_little(tablet)


def frees_little(tablet: Tablet) -> bool:
    return _WORTHWHILE * tablet.dead < tablet.rows


def dead_before(tablet: Tablet, stop: int) -> int:
    """The least that a pruning of the first segments can judge. A later version may be dead, and hide one."""
    return tablet.dead - 2 * sum(segment.own_versions for segment in tablet.segments[stop:])


def _may_shrink(tablet: Tablet, dead: int, epochs: Sequence[int], quiet: bool) -> bool:
    """Whether many versions have died since the last pruning, or snapshots that it spared have gone.

    Any one of those may have kept them all. While the collection is being written, half must have gone.
    """
    last = tablet.pruned
    many = max(1, (tablet.rows + tablet.dead) // _WORTHWHILE)
    left = bisect_left(epochs, last.epoch)
    freed = left < last.snapshots and (quiet or 2 * left <= last.snapshots)
    return dead - last.dead >= many or (freed and dead >= many)
