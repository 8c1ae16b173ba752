"""The node's work on one tablet's segments: sealing, compacting, searching and purging them."""

from collections import Counter
from collections.abc import Callable, Iterable
from functools import partial, reduce
from typing import TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from medoid.net.peers import patiently
from medoid.net.server import HELD_WHOLE
from medoid.net.wire import WithBulk
from medoid.node.box.board import Board
from medoid.node.computing import compute
from medoid.node.naming import trace_values
from medoid.node.patching import Patching
from medoid.node.reading import Reading, from_keys
from medoid.node.rewriting import Make, Rewrite, Rewriting, in_pieces, yielding_to_jobs
from medoid.node.sealing import Sealing
from medoid.node.shelf import Shelf
from medoid.protocol.copies import COPIES
from medoid.protocol.files import (
    Built,
    Compact,
    Erase,
    FileRef,
    LookUp,
    MadeFrom,
    Patch,
    Patched,
    Piece,
    Put,
    Seal,
    Spread,
    Thin,
    Trace,
    Traces,
)
from medoid.rows.digest import MODULUS, Tally
from medoid.rows.ipc import decode_table, encode_table
from medoid.rows.placement import TOPS, Span
from medoid.rows.ragged import Ragged
from medoid.rows.schema import HASH, ID
from medoid.storage import segment
from medoid.storage.drafts import Draft

T = TypeVar("T")
B = TypeVar("B", bound=Built)

_COPIES_IN_MEMORY = 6  # the inputs, the rows as labelled, sorted and merged, their encoding, and the file
_COPIES_IN_TRANSIT = 1 + 2 * (COPIES - 1)
"""A seal's inputs as they are sent, and its replicas as they are received and joined. None of these asks for
room, and a box does about as much of that for others' seals as others do for its own."""
_PIECES_IN_MEMORY = 4 * _COPIES_IN_MEMORY  # work in pieces leaves most of the memory to others
_LEAST_PIECE = 1 << 20
_ROW_BYTES = 64  # that each row of a seal counts for beyond its own, since its history takes 400 in all
_KEY_BYTES = 64  # about those of a version's keys
_SEARCHED_AT_ONCE = 1 << 16  # IDs. They take 20 MB, so a delete need not wait for room behind jobs
_NO_FILE = memoryview(b"")


def can_hold(board: Board, size: int) -> bool:
    """Whether the box has the memory to work on files of that size all at once."""
    return _COPIES_IN_MEMORY * size <= board.most_for_files() or size <= _LEAST_PIECE


class Segments:
    def __init__(self, shelf: Shelf, board: Board) -> None:
        self._shelf = shelf
        self._board = board

    async def seal(self, order: Seal, bulk: memoryview) -> Built:
        folded = order.folded_size or sum(
            file.size for file in order.segments[len(order.segments) - order.fold :]
        )
        size, sealing = order.size + len(bulk) + folded, Sealing(self._shelf, order, bulk)
        in_transit = _COPIES_IN_TRANSIT * min(size, HELD_WHOLE)
        with patiently(order.is_patient):
            built = await self._make(
                order, order.span, sealing.versions, size + _ROW_BYTES * order.rows, in_transit
            )
        return _in_file(sealing.counts, built)

    async def patch(self, order: Patch, bulk: memoryview) -> Patched:
        patching, size = Patching(self._shelf, order, bulk), _KEY_BYTES * order.versions
        parts = 1 + size // self._piece()
        for span in order.span.in_parts(parts):
            async with self._board.room(_COPIES_IN_MEMORY * size // parts, True):
                await patching.compare(span)
        return _in_file(
            patching.counts, await self._make(order, order.span, patching.versions, patching.size)
        )

    async def compact(self, order: Compact, _: memoryview) -> Built:
        merge: Rewrite = segment.merge
        if order.epochs is not None:
            merge = partial(segment.merge_and_prune, epochs=order.epochs, imports=order.imports)
        return await self._rewrite(order, order.segments, order.span, merge, order.size)

    async def thin(self, order: Thin, _: memoryview) -> Built:
        own, keys = Rewriting(self._shelf, order.segments, segment.merge), Reading(self._shelf, ())

        def thinned(versions: Ragged, piece: Piece) -> Ragged:
            hashes = np.unique(versions.full[HASH].to_numpy())
            later = [each.keys_with(hashes) for each in keys.segments(piece)]
            return segment.thinned(versions, later, order.epochs or (), order.imports)

        async def make(span: Span) -> Ragged | None:
            versions, piece = await own.versions(span), Piece(tuple(order.later), span)
            return versions and await keys.run([piece], partial(thinned, versions, piece))

        return await self._make(order, await own.narrowed(order.span), make, order.size)

    async def _rewrite(
        self, order: Compact | Erase, files: list[FileRef], span: Span, rewrite: Rewrite, size: int = 0
    ) -> Built:
        size, rewriting = size or sum(file.size for file in files), Rewriting(self._shelf, files, rewrite)
        if not can_hold(self._board, size):
            span = await rewriting.narrowed(span)
        return await self._make(order, span, rewriting.versions, size)

    async def _make(
        self, order: Seal | Patch | Compact | Erase, span: Span, make: Make, size: int, more_memory: int = 0
    ) -> Built:
        """Write the segment that inputs of about `size` bytes give."""
        quick = isinstance(order, Seal | Patch)
        if can_hold(self._board, size):
            async with self._board.room(_COPIES_IN_MEMORY * size + more_memory, quick):
                return await self._write(order, *await compute(_pack, await make(span)))
        piece = self._piece()
        pace = yielding_to_jobs(self._board) if isinstance(order, Compact) else None
        async with (
            self._board.room(_COPIES_IN_MEMORY * piece, quick),
            in_pieces(self._shelf, span.in_parts(1 + size // piece), make, pace) as made,
        ):
            return await self._write(order, *made)

    def _piece(self) -> int:
        return max(self._board.most_for_files() // _PIECES_IN_MEMORY, _LEAST_PIECE)

    async def look_up(self, asked: LookUp, bulk: memoryview) -> WithBulk[None]:
        hashes, opened = np.frombuffer(bulk, np.uint64), Reading(self._shelf, ())

        def look() -> list[pa.Buffer]:
            found = [
                keys
                for piece in asked.pieces
                for each in opened.segments(piece)
                if len(keys := each.keys_with(hashes[piece.span.among(hashes)]))
            ]
            return [encode_table(segment.join(found).combine_chunks())] if found else []

        return WithBulk(None, await opened.run(asked.pieces, look))

    async def lifetimes(self, files: list[FileRef], bulk: memoryview) -> dict[int, int]:
        wanted = decode_table(bulk)
        return _summed(
            await self._from_versions(files, wanted, lambda keys, own: segment.lifetimes(keys, wanted[own]))
        )

    async def made_from(self, asked: MadeFrom, _: memoryview) -> list[str]:
        look = partial(segment.made_from, span=asked.piece.span, prefix=asked.prefix, names=asked.names)
        return await from_keys(self._shelf, asked.piece, look)

    async def trace(self, asked: Trace, bulk: memoryview) -> Traces:
        all_wanted = decode_table(bulk)
        if asked.columns:
            return await trace_values(self._shelf, asked, all_wanted)

        def look(keys: list[pa.Table], own: slice) -> Traces:
            wanted = all_wanted[own]
            found = [each[ID].filter(segment.to_purge(each, wanted, asked.through)) for each in keys]
            ids = pa.concat_arrays([each.combine_chunks() for each in found])
            live = segment.live_purged(keys, wanted, asked.through, asked.span)
            return Traces(
                changes=segment.lifetimes(keys, wanted, asked.through),
                checksum=sum(live.checksums) % MODULUS,
                by_partition=live,
                ids=(own.start + np.flatnonzero(pc.is_in(wanted[ID], ids))).tolist(),
                files=[file.name for file, each in zip(asked.segments, found, strict=True) if len(each)],
            )

        parts = await self._from_versions(asked.segments, all_wanted, look)
        return Traces(
            changes=_summed(each.changes for each in parts),
            checksum=sum(each.checksum for each in parts) % MODULUS,
            by_partition=reduce(Tally.plus, (each.live for each in parts)),
            ids=[place for each in parts for place in each.ids],
            files=[file.name for file in asked.segments if any(file.name in each.files for each in parts)],
        )

    async def erase(self, order: Erase, bulk: memoryview) -> Built:
        def without(inputs: list[Ragged]) -> Ragged:
            (versions,) = inputs
            if order.columns:
                naming = segment.naming(versions, order.columns, decode_table(bulk), order.through)
                return segment.as_tombstones(versions, naming)
            return segment.without(
                versions, segment.to_purge(versions.full, decode_table(bulk), order.through)
            )

        def most_freed(keys: list[pa.Table], own: slice) -> int:
            purged = keys[0].filter(segment.to_purge(keys[0], decode_table(bulk)[own], order.through))
            return 2 * int(purged[segment.WIDTH].to_numpy().sum())  # widths are rough

        # Its two drafts must not fill the disk in vain.
        if not (order.columns or can_hold(self._board, order.segment.size)):
            freed = await self._from_versions([order.segment], decode_table(bulk), most_freed)
            least = order.segment.size - sum(freed)
            await self._shelf.work(self._shelf.disk.check_room, 2 * least)
        return await self._rewrite(order, [order.segment], Span(), without)

    async def _from_versions(
        self, files: list[FileRef], wanted: pa.Table, work: Callable[[list[pa.Table], slice], T]
    ) -> list[T]:
        """For each range of wanted rows, what `work` makes of each file's keys with their hashes."""
        opened, hashes, spans = Reading(self._shelf, ()), wanted[HASH].to_numpy(), [Span()]
        if len(wanted) > _SEARCHED_AT_ONCE:
            whole = Span(int(hashes[0]) >> 32, (int(hashes[-1]) >> 32) + 1, TOPS)
            spans = whole.in_parts(1 + len(wanted) // _SEARCHED_AT_ONCE)

        def look(piece: Piece) -> T:
            own = piece.span.among(hashes)
            return work([each.keys_with(hashes[own]) for each in opened.segments(piece)], own)

        pieces = [Piece(tuple(files), span) for span in spans]
        return [await opened.run([piece], partial(look, piece)) for piece in pieces]

    async def _write(
        self, order: Seal | Patch | Compact | Erase, built: Built, data: memoryview | Draft
    ) -> Built:
        if not built.versions:
            return built
        holders = await self._shelf.spread(
            Spread(Put(order.name, built.digest, order.stamp), order.targets), data
        )
        return replace(built, holders=tuple(holders))


def _summed(changes: Iterable[dict[int, int]]) -> dict[int, int]:
    total = Counter[int]()
    for each in changes:
        total.update(each)
    return dict(total)


def _in_file(counts: B, built: Built) -> B:
    names = "versions", "size", "digest", "holders", "tombstones"
    return replace(counts, **{name: getattr(built, name) for name in names})


def _pack(versions: Ragged | None) -> tuple[Built, memoryview]:
    if not versions:
        return Built(versions=0), _NO_FILE
    file = segment.pack_segment(versions)
    tombstones = int(np.count_nonzero(versions.full[segment.DELETED]))
    return Built(
        versions=len(versions), tombstones=tombstones, size=len(file.data), digest=file.digest
    ), file.data
