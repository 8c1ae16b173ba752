"""The vectors of whole shares, which a node keeps while its box can spare the memory.

A later read of the same rows costs no copy, and one of nearly the same copies long runs and verifies nothing.
journal/gathered-shares.md has the figures.
"""

import time
from collections.abc import Hashable
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from medoid.jobs.sweep import USUAL_ID
from medoid.node.box.board import Board
from medoid.node.reading import Reading
from medoid.node.tasks.derived import Derived, lasting, own_files
from medoid.protocol.files import FileRef, Piece
from medoid.rows.schema import HASH, ID, VECTOR, Schema, from_matrix
from medoid.storage.disk import Disk
from medoid.storage.live import Gathered, Live

_LEAST = 8 << 20  # bytes of vectors
_OUTDATED = 8  # they go once they lack one in so many of the rows that are read
_REST = 60.0  # seconds for which none are gathered after tasks have needed the memory


class _Share(NamedTuple):
    vectors: np.ndarray
    places: dict[tuple[str, str], np.ndarray]
    """By the name and digest of each file."""
    version: object
    table: pa.Table | None
    """Of that version, without attributes. None if its IDs are long."""


class GatheredShares(Derived[_Share]):
    def __init__(self, board: Board) -> None:
        super().__init__(board.may_gather, board.keep_gathered)
        self._rests_until = 0.0
        board.drop_gathered = self._give_way

    def table(self, piece: Piece, epoch: int, schema: Schema) -> pa.Table | None:
        """The share, if just that was gathered. No file need then be opened."""
        share = entry.made if (entry := self._find(_key(piece))) else None
        return (
            share.table
            if share and not schema.attributes and share.version == _version(piece, epoch)
            else None
        )

    def live(self, disk: Disk, reading: Reading, piece: Piece, epoch: int, schema: Schema, rows: int) -> Live:
        """Of a piece that is ready for `reading`. `rows` is their number, or 0 if only some will be read."""
        key, size = _key(piece), rows * schema.dim * np.dtype(schema.vector_type).itemsize
        if not (entry := self._find(key)) and size >= _LEAST and time.monotonic() >= self._rests_until:
            files = own_files(piece.segments, disk)
            files = files if len(files) == len(piece.segments) else lasting(files)
            is_most = _OUTDATED * _size(piece.segments[len(files) :]) < _size(files)
            if is_most and self._has_room(size) and (entry := self._add(key, files, disk)):
                try:
                    if self._take_room(entry, size):
                        entry.made = _gather(reading, Piece(files, piece.span), epoch, schema)
                finally:
                    self._drop(lambda each: each is entry and not each.made)
        if not (share := entry and entry.made):
            return reading.live(piece, epoch)
        places = [share.places.get((file.name, file.digest)) for file in piece.segments]
        live = Live(reading.segments(piece), piece.span, epoch, Gathered(share.vectors, places))
        if rows and _OUTDATED * live.not_gathered > rows:
            self._drop(lambda each: each is entry)
        return live

    def _give_way(self) -> None:
        self._rests_until = time.monotonic() + _REST
        self._drop()


def _gather(reading: Reading, piece: Piece, epoch: int, schema: Schema) -> _Share:
    live, table = reading.live(piece, epoch), None
    vectors, places = live.gather(schema)
    if 0 < live.id_bytes <= USUAL_ID * len(live):
        table = live.table(schema, [ID, HASH]).take(np.arange(len(live)))  # or it may lie in a file
        table = table.append_column(schema.arrow().field(VECTOR), from_matrix(vectors))
    reading.settle()
    pairs = zip(piece.segments, places, strict=True)
    by_file = {(file.name, file.digest): own for file, own in pairs if own is not None}
    return _Share(vectors, by_file, _version(piece, epoch), table)


def _key(piece: Piece) -> Hashable:
    return piece.span.tops, piece.segments[:1] and piece.segments[0].name


def _version(piece: Piece, epoch: int) -> object:
    return epoch, [(file.name, file.digest, file.shift) for file in piece.segments]


def _size(files: tuple[FileRef, ...]) -> int:
    return sum(file.size for file in files)
