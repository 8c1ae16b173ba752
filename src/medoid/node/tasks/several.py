"""A bundle's output that was too large to be joined in memory."""

from collections.abc import Sequence

import msgspec
import pyarrow as pa

from medoid.jobs.slicing import Members
from medoid.node.tasks.encoded import Encoded
from medoid.node.tasks.spill import Spilled


class Several:
    """Each of its parts has some of the members."""

    def __init__(self, parts: Sequence[Encoded | Spilled]) -> None:
        reports = [msgspec.msgpack.decode(part.report, type=list[bytes]) for part in parts]
        self.report, self.cpu_seconds = msgspec.msgpack.encode([each for of in reports for each in of]), 0.0
        self.size = sum(part.size for part in parts)
        self._parts = list(zip(parts, map(len, reports), strict=True))

    def slice(self, buckets: tuple[int, int] | None, members: Members | None = None) -> pa.Table:
        assert members
        (first, stop, label, _), tables = members, []
        for part, count in self._parts:
            if first < count and stop > 0:
                tables.append(part.slice(buckets, Members(max(first, 0), min(stop, count), label)))
            first, stop, label = first - count, stop - count, None if label is None else label + count
        return pa.concat_tables(tables)
