"""The rows that pass a narrow filter stay on their node until the job ends, so it reads the columns once."""

import pyarrow as pa

from medoid.jobs.bundles import Read, Sieve
from medoid.jobs.tasks import Output
from medoid.node.tasks.cache import Cache
from medoid.node.tasks.encoded import Encoded

_NARROW = 0.1  # of the rows
_ROOM = 0.3  # of that for tables


class Sifted:
    """For one run of a task."""

    def __init__(self, cache: Cache, digest: str, rows: tuple[int, ...], read: Read) -> None:
        """`digest` is the job's, and `rows` has the count of each partition."""
        self._cache, self._digest, self._rows, self._read = cache, digest, rows, read
        self.new: dict[str, Encoded] = {}
        """For the cache, once the files have been verified."""

    def __call__(self, some: range, sieve: Sieve | None) -> pa.Table:
        if not sieve:
            return self._read(some, None)
        if kept := self._cache.peek(key := f"{self._digest}/sifted/{some}/{sieve.name}"):
            return kept.slice(None)
        share = self._read(some, sieve)
        is_narrow = len(share) <= _NARROW * sum(self._rows[some.start : some.stop])
        if is_narrow and (copy := self._cache.in_memory(Output(share), _ROOM)):
            self.new[key] = copy
        return share
