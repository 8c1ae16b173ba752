"""Which of a partition's segments to merge. Each byte is rewritten a logarithmic number of times."""

from collections.abc import Sequence

from medoid.catalog.layout import Segment

_TINY = 32 << 10  # costs no more to rewrite than to keep as a file
_MOST_FOLDED = 1 << 20  # a snapshot waits for a seal, so a seal leaves large merges to the steward


def to_fold(segments: Sequence[Segment], incoming: int) -> int:
    """How many of the newest segments a seal takes into the one that it writes."""
    total, count = incoming, 0
    for segment in reversed(segments):
        size = segment.file.size
        if size > max(_TINY, 2 * total) or total + size > _MOST_FOLDED:
            break
        total, count = total + size, count + 1
    return count
