"""The node's work on one partition's segments: sealing, compacting, searching and purging them."""

from functools import partial

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.net.loops import all_of
from medoid.net.server import HELD_WHOLE
from medoid.node.box.board import Board
from medoid.node.rewriting import Rewrite, in_pieces
from medoid.node.shelf import Shelf
from medoid.protocol.copies import COPIES
from medoid.protocol.fetching import cut, fetch_many
from medoid.protocol.files import Built, Compact, Erase, FileRef, MadeFrom, Put, Seal, Spread, Trace, Traces
from medoid.rows.digest import MODULUS
from medoid.rows.ipc import decode_table
from medoid.rows.placement import Span
from medoid.rows.ragged import Ragged
from medoid.rows.schema import ID
from medoid.storage import batch, segment, writes
from medoid.storage.container import verify_all
from medoid.storage.drafts import Draft

_COPIES_IN_MEMORY = 6  # the inputs, the rows as labelled, sorted and merged, their encoding, and the file
_COPIES_IN_TRANSIT = 1 + 2 * (COPIES - 1)
"""A seal's inputs as they are sent, and its replicas as they are received and joined. None of these asks for
room, and a box does about as much of that for others' seals as others do for its own."""
_PIECES_IN_MEMORY = 4 * _COPIES_IN_MEMORY  # work in pieces leaves most of the memory to others
_LEAST_PIECE = 1 << 20
_NO_FILE = memoryview(b"")


def can_hold(board: Board, size: int) -> bool:
    """Whether the box has the memory to work on files of that size all at once."""
    return _COPIES_IN_MEMORY * size <= board.most_for_files() or size <= _LEAST_PIECE


class Segments:
    def __init__(self, shelf: Shelf, board: Board) -> None:
        self._shelf = shelf
        self._board = board

    async def seal(self, order: Seal, bulk: memoryview) -> Built:
        folded = order.segments[len(order.segments) - order.fold :]
        size = order.size + len(bulk) + sum(file.size for file in folded)
        async with self._board.room(_COPIES_IN_MEMORY * size + _COPIES_IN_TRANSIT * min(size, HELD_WHOLE)):
            return await self._seal(order, bulk)

    async def compact(self, order: Compact, _: memoryview) -> Built:
        epochs = order.epochs
        merge = segment.merge if epochs is None else partial(segment.merge_and_prune, epochs=epochs)
        return await self._rewrite(order, order.segments, order.span, merge)

    async def _seal(self, order: Seal, bulk: memoryview) -> Built:
        kept = len(order.segments) - order.fold
        pulled, older, folded = await all_of(
            [
                self._pull(order),
                self._shelf.read(order.segments[:kept], (segment.KEYS_SECTION,)),
                self._shelf.read(order.segments[kept:]),
            ]
        )

        def build() -> tuple[Built, memoryview]:
            pieces = zip(map(batch.read_piece, pulled), order.batches, strict=True)
            own = [(order.span.cut(rows), item.order, item.origin) for rows, item in pieces if rows]
            tables = writes.label([piece for piece in own if piece[0].num_rows])
            tables += [Ragged.unfolded(decode_table(each)) for each in cut(bulk, order.inline)]
            if not tables:
                return Built(versions=0), _NO_FILE
            newest = [segment.read_segment(sections) for sections in folded]
            keys = [decode_table(section) for (section,) in older] + [each.full for each in newest]
            keys = [
                segment.with_widths(own, file.size) for own, file in zip(keys, order.segments, strict=True)
            ]
            counts = writes.apply(tables, keys, order.epoch)._asdict()
            versions = counts.pop("versions")
            if versions and newest:
                versions = segment.merge([*newest, versions])
            built, file = _pack(segment.with_vectors(versions, order.schema))
            return msgspec.structs.replace(built, **counts), file

        return await self._write(order, *await self._shelf.work(build))

    async def _pull(self, order: Seal) -> list[list[memoryview]]:
        """Each bulk batch's piece for this partition, or for the one that it has since been split from."""
        found: dict[FileRef, list[memoryview]] = {}
        for splits in {item.splits_since for item in order.batches}:
            files = [item.file for item in order.batches if item.splits_since == splits]
            sections = batch.sections_for(order.partition >> splits)
            found.update(
                zip(files, await fetch_many(self._shelf.peers, files, sections, order.size), strict=True)
            )
        return [found[item.file] for item in order.batches]

    async def _rewrite(
        self, order: Compact | Erase, files: list[FileRef], span: Span, rewrite: Rewrite
    ) -> Built:
        size = sum(file.size for file in files)
        if not can_hold(self._board, size):
            piece = max(self._board.most_for_files() // _PIECES_IN_MEMORY, _LEAST_PIECE)
            async with (
                self._board.room(_COPIES_IN_MEMORY * piece, quick=False),
                in_pieces(self._shelf, files, span, rewrite, piece) as made,
            ):
                return await self._write(order, *made)
        async with self._board.room(_COPIES_IN_MEMORY * size, quick=False):
            sections, mapped = await self._shelf.map(files)

            def build() -> tuple[Built, memoryview]:
                inputs = [segment.read_segment(of_file) for of_file in sections]
                tables = segment.within(inputs, span)
                made = _pack(rewrite(tables) if tables else None)
                verify_all(mapped)
                return made

            return await self._write(order, *await self._shelf.work(build))

    async def lifetimes(self, files: list[FileRef], bulk: memoryview) -> dict[int, int]:
        return await self._shelf.work(segment.lifetimes, await self._keys(files), decode_table(bulk))

    async def made_from(self, asked: MadeFrom, _: memoryview) -> list[str]:
        keys = await self._keys(list(asked.piece.segments))
        return await self._shelf.work(segment.made_from, keys, asked.piece.span, asked.prefix, asked.names)

    async def trace(self, asked: Trace, bulk: memoryview) -> Traces:
        keys, wanted = await self._keys(asked.segments), decode_table(bulk)

        def look() -> Traces:
            found = [each[ID].filter(segment.to_purge(each, wanted, asked.through)) for each in keys]
            ids = pa.concat_arrays([each.combine_chunks() for each in found])
            live = segment.live_purged(keys, wanted, asked.through, asked.span)
            return Traces(
                changes=segment.lifetimes(keys, wanted, asked.through),
                checksum=sum(live.checksums) % MODULUS,
                by_partition=live,
                ids=np.flatnonzero(pc.is_in(wanted[ID], ids)).tolist(),
                files=[file.name for file, each in zip(asked.segments, found, strict=True) if len(each)],
            )

        return await self._shelf.work(look)

    async def erase(self, order: Erase, bulk: memoryview) -> Built:
        def without(inputs: list[Ragged]) -> Ragged:
            (versions,) = inputs
            return segment.without(
                versions, segment.to_purge(versions.full, decode_table(bulk), order.through)
            )

        return await self._rewrite(order, [order.segment], Span(), without)

    async def _keys(self, files: list[FileRef]) -> list[pa.Table]:
        return [decode_table(keys) for (keys,) in await self._shelf.read(files, (segment.KEYS_SECTION,))]

    async def _write(self, order: Seal | Compact | Erase, built: Built, data: memoryview | Draft) -> Built:
        if not built.versions:
            return built
        holders = await self._shelf.spread(
            Spread(Put(order.name, built.digest, order.stamp), order.targets), data
        )
        return msgspec.structs.replace(built, holders=tuple(holders))


def _pack(versions: Ragged | None) -> tuple[Built, memoryview]:
    if not versions:
        return Built(versions=0), _NO_FILE
    file = segment.pack_segment(versions)
    tombstones = int(np.count_nonzero(versions.full[segment.DELETED]))
    return Built(
        versions=len(versions), tombstones=tombstones, size=len(file.data), digest=file.digest
    ), file.data
