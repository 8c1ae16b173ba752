"""The indexes that a node keeps of its own segments, for the shares that filters read again and again."""

from collections.abc import Callable

import numpy as np

from medoid.node.box.board import Board
from medoid.node.reading import Reading
from medoid.node.tasks.derived import Derived, lasting, own_files
from medoid.protocol.files import FileRef, Piece
from medoid.rows.schema import Schema
from medoid.storage.disk import Disk
from medoid.storage.index import Index, IndexedRows
from medoid.storage.live import Live
from medoid.storage.sorted_rows import SortedRows


class Indexes(Derived[Index]):
    def __init__(self, board: Board) -> None:
        super().__init__(board.may_index, board.keep_indexes)
        board.drop_indexes = self._drop

    def live(
        self,
        disk: Disk,
        reading: Reading,
        piece: Piece,
        epoch: int,
        schema: Schema,
        open: Callable[[Piece], None],
    ) -> Live | None:
        """The piece's rows by its index, if it has or earns one. `open` makes a piece ready for `reading`."""

        def opened(some: tuple[FileRef, ...]) -> list[SortedRows]:
            open(own := Piece(some, piece.span))
            return reading.segments(own)

        def peek(number: int, start: int, rows: np.ndarray, into: np.ndarray) -> bool:
            return disk.peek(files[number].name, start, rows, into)

        if not (schema.dim and (files := lasting(own_files(piece.segments, disk)))):
            return None
        key = piece.span.tops, *((file.name, file.digest, file.shift) for file in files)
        if not (entry := self._find(key)):
            self._add(
                key, files, disk
            )  # making one takes longer than a read, so a lone job is better without
            return None
        if not ((index := entry.made) and index.columns.issuperset(schema.attributes)):
            columns = {*schema.attributes, *(index.columns if index else ())}
            size = reading.open(files) and Index.size(opened(files), piece.span, columns)
            if not (size and self._take_room(entry, size)):
                return None
            index = Index(opened(files), piece.span, columns)
            reading.settle()
            entry.made = index
        rows = IndexedRows(index, peek, lambda number: opened(files[number : number + 1])[0])
        return Live([rows, *opened(piece.segments[len(files) :])], piece.span, epoch)
