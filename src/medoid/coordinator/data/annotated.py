"""Which files of annotations go with each partition of their parent."""

from collections.abc import Sequence

from msgspec.structs import replace

from medoid.protocol.files import Join, PartitionRef, Piece
from medoid.rows.annotating import Names
from medoid.rows.placement import Span
from medoid.rows.schema import Schema

Other = tuple[Sequence[PartitionRef], Names, int | None, int | None]
"""Its partitions, the `names` and `since` of their joins, and any other epoch to read them at."""


def with_joins(own: Sequence[PartitionRef], others: Sequence[Other], schema: Schema) -> list[PartitionRef]:
    return [
        replace(
            each, schema=schema, joins=(*each.joins, *(_join(each.index, len(own), *it) for it in others))
        )
        for each in own
    ]


def _join(
    index: int, count: int, others: Sequence[PartitionRef], names: Names, since: int | None, at: int | None
) -> Join:
    """Both began with the same count of partitions, and either may have doubled it since."""
    first, pieces = index * len(others) // count, []
    for other in others[first : max((index + 1) * len(others) // count, first + 1)]:
        for piece in other.pieces:
            finest = max(count, piece.span.partitions)
            ours, theirs = finest // count, finest // piece.span.partitions
            start = max(index * ours, piece.span.first * theirs)
            stop = min((index + 1) * ours, piece.span.stop * theirs)
            if piece.segments and start < stop:
                pieces.append(Piece(piece.segments, Span(start, stop, finest)))
    epoch = others[first].epoch if at is None else at
    return Join(tuple(pieces), epoch, names, others[first].size * len(others) // count, since)
