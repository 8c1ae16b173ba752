"""Making one segment out of others that are too large for the box: a range of hashes at a time."""

import contextlib
from collections.abc import AsyncIterator, Callable, Iterator, Sequence

from medoid.errors import Unavailable
from medoid.node.shelf import Shelf
from medoid.protocol.files import Built, FileRef
from medoid.rows.placement import Span
from medoid.rows.ragged import Ragged
from medoid.storage import segment
from medoid.storage.container import BLOCK, verify_all
from medoid.storage.disk import Opened
from medoid.storage.drafts import Draft
from medoid.storage.piecewise import write_segment

Rewrite = Callable[[list[Ragged]], Ragged]
"""From the inputs' versions of some IDs, oldest first, those to keep."""


@contextlib.asynccontextmanager
async def in_pieces(
    shelf: Shelf, files: Sequence[FileRef], span: Span, rewrite: Rewrite, piece: int
) -> AsyncIterator[tuple[Built, memoryview | Draft]]:
    """The new file, for the length of the block. About `piece` bytes of the inputs are read at a time."""
    count = 1 + sum(file.size for file in files) // piece

    def pieces(opened: list[Opened], inputs: list[Ragged]) -> Iterator[Ragged]:
        for own in segment.by_hash(segment.within(inputs, span), count):
            if output.is_deleted:  # its turn on the box has ended too
                raise Unavailable("the work was given up")
            if versions := rewrite(own):
                yield versions
            for each in opened:
                each.mapped.release()

    def build(opened: list[Opened]) -> Built:
        inputs = [segment.read_segment(each.container.cut(each.mapped.data)) for each in opened]
        made = write_segment(pieces(opened, inputs), output, shelf.disk.draft)
        verify_all([each.container for each in opened])
        return Built(versions=made.versions, tombstones=made.tombstones, size=len(output), digest=made.digest)

    with await shelf.work(shelf.disk.draft) as output:
        async with contextlib.AsyncExitStack() as stack:
            built = await shelf.work(build, await stack.enter_async_context(shelf.opened(files)))
        # The last copy of a small file may be written after the block has ended.
        yield built, output if len(output) > BLOCK else await shelf.work(output.read, 0, BLOCK)
