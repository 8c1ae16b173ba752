"""A write never lands on top of one to the same IDs that its sender had not seen.

A sender that has given up may have sent the write again, and gone on from there, while the first copy still
waits somewhere. Nothing in that copy says so. It is therefore refused, and only a sender that is still there
asks anew.
"""

from typing import NamedTuple

from medoid.api import headers
from medoid.catalog.etcd import Compare, Entry, Etcd, Op
from medoid.catalog.tables import InBackup, Table
from medoid.errors import Stale

UNSAID = 1 << 62
"""In place of a revision, for a write that does not say what its sender had seen."""
SPARE_SECONDS = 30 * 86_400  # for which the marks outlast a clock that stands still

# uid/digest of the IDs, and under that a note for each write that was refused. Lease: the request window
_MARKS = Table("last-writes/", bool, InBackup.DROPPED, by_uid=True)


class Mark(NamedTuple):
    """What a write leaves for the next ones to the same IDs."""

    key: str
    seen: int
    """The last revision that its sender had seen."""
    lease: int

    def not_overtaken(self) -> Compare:
        return _MARKS.not_written_after(self.key, self.seen)

    def put(self) -> Op:
        return _MARKS.put(self.key, True, self.lease)

    def read(self) -> Op:
        return _MARKS.read(self.key)

    def is_overtaken(self, read: list[Entry]) -> bool:
        return any(entry.revision > self.seen for entry in read)

    async def was_asked_anew(self, store: Etcd, write: str) -> bool:
        """Whether the sender has seen this write refused, and so began it before the one that overtook it.

        It can then count as made just before that one, which has replaced all of it. So a write to busy IDs
        need not win a race.
        """
        key = f"{self.key}/{write}"
        outcome = await store.txn(
            [_MARKS.absent(key)], [_MARKS.put(key, True, self.lease)], [_MARKS.read(key)]
        )
        return not outcome.succeeded and not self.is_overtaken(outcome.reads[0])


def overtaken() -> Stale:
    return Stale(
        "the same IDs have been written since this request was sent, so it may be late, and was not carried "
        f"out: if it is still wanted, send it with a new {headers.REQUEST}"
    )
