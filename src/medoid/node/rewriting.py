"""Making a segment that is too large for the box: a range of hashes at a time."""

import contextlib
import threading
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence

from medoid.node.box.board import Board
from medoid.node.reading import Reading
from medoid.node.shelf import Shelf
from medoid.protocol.files import Built, FileRef, Piece
from medoid.rows.placement import TOPS, Span
from medoid.rows.ragged import Ragged
from medoid.storage.container import BLOCK
from medoid.storage.drafts import Draft
from medoid.storage.piecewise import SegmentWriter

Make = Callable[[Span], Awaitable[Ragged | None]]
"""Gives a new segment's versions in a span."""
Rewrite = Callable[[list[Ragged]], Ragged]
"""From the inputs' versions of some IDs, oldest first, a copy of those to keep."""

_BESIDE_JOBS = 40e6  # bytes of drafts a second, which takes about a tenth of a core
_BETWEEN_STAGES = 5.0  # seconds for which a job may leave a box idle


def yielding_to_jobs(board: Board) -> Callable[[int], None]:
    """A pace for drafts. A job waits for its slowest box, so a merge must not take half of one."""
    slow_until, resting = 0.0, threading.Lock()

    def pace(size: int) -> None:
        nonlocal slow_until
        if board.is_full():
            slow_until = time.monotonic() + _BETWEEN_STAGES
        if time.monotonic() < slow_until:
            with resting:  # the copies are read side by side
                time.sleep(size / _BESIDE_JOBS)

    return pace


class Rewriting:
    def __init__(self, shelf: Shelf, files: Sequence[FileRef], rewrite: Rewrite) -> None:
        self._reading = Reading(shelf)
        self._files = tuple(files)
        self._rewrite = rewrite

    async def narrowed(self, span: Span) -> Span:
        """To the hashes that the files have, if all are here."""
        if len(own := await self._reading.open_own(self._files)) < len(self._files):
            return span
        tops = await self._reading.run((), lambda: [each.tops for each in own])
        first, stop = max(span.tops[0], min(tops)[0]), min(span.tops[1], max(stop for _, stop in tops))
        return Span(first, max(first, stop), TOPS)

    async def versions(self, span: Span) -> Ragged | None:
        def rewrite() -> Ragged | None:
            inputs = [each for each in self._reading.versions(piece) if each]
            return self._rewrite(inputs) if inputs else None

        return await self._reading.run([piece := Piece(self._files, span)], rewrite)


@contextlib.asynccontextmanager
async def in_pieces(
    shelf: Shelf, spans: Sequence[Span], make: Make, pace: Callable[[int], None] | None = None
) -> AsyncIterator[tuple[Built, memoryview | Draft]]:
    """The new file, for the length of the block."""

    def new_draft() -> Draft:
        draft = shelf.disk.draft()
        draft.pace = pace or draft.pace
        return draft

    with await shelf.work(new_draft) as output:
        with contextlib.closing(await shelf.work(SegmentWriter, new_draft)) as writer:
            for span in spans:
                if versions := await make(span):
                    await shelf.work(writer.add, versions)
                del versions
            made = await shelf.work(writer.finish, output)
        built = Built(
            versions=made.versions, tombstones=made.tombstones, size=len(output), digest=made.digest
        )
        # The last copy of a small file may be written after the block has ended.
        yield built, output if len(output) > BLOCK else await shelf.work(output.read, 0, BLOCK)
