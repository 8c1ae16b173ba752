"""A node's disk with its indexes, and no server."""

from types import SimpleNamespace

from medoid.node.box.board import Board
from medoid.node.reading import Reading
from medoid.node.tasks.indexes import Indexes
from medoid.protocol.files import FileRef, Piece
from medoid.rows.schema import HASH
from medoid.storage import segment
from medoid.storage.disk import Disk
from tests.support.segments import SCHEMA, SPAN


class Node:
    def __init__(self, folder, segments, memory=1 << 30, shift=0):
        self.folder, self.disk = folder / "files", Disk(folder / "files")
        self.board = Board(folder, 1, memory)
        self.indexes, self.files = Indexes(self.board), ()
        for each in segments:
            self.add(each, shift * len(self.files))

    def add(self, versions, shift=0):
        self.disk.write(name := f"file-{len(self.files)}", 1, (file := segment.pack_segment(versions)).data)
        self.files += (FileRef(name, len(file.data), file.digest, (), shift=shift),)

    def read(self, step=9, epoch=9, span=SPAN, schema=SCHEMA):
        """Those rows by an index, if it has one; by the files; and the files that the first way opened."""
        reading, piece = Reading(SimpleNamespace(disk=self.disk)), Piece(self.files, span)

        def table(live):
            return live.where(schema, [HASH], passes).table(schema)

        def passes(rows):
            return rows[HASH].fill_null(0).to_numpy() % step == 0

        live = self.indexes.live(
            self.disk, reading, piece, epoch, schema, lambda own: reading.open(own.segments)
        )
        indexed, opened = live and table(live), set(reading._own)
        reading.open(self.files)
        return indexed, table(reading.live(piece, epoch)), opened
