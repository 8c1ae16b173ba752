"""Writing the files of neighbouring partitions, and reading those that are there already."""

import itertools
from collections.abc import Callable, Container, Iterable, Iterator
from contextlib import ExitStack
from operator import itemgetter
from typing import BinaryIO

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from medoid.api.export import Count, ExportWriter, TooFine, stamp_in
from medoid.errors import Conflict, Error
from medoid.exporting.destination import Destination
from medoid.readers.files import reading
from medoid.readers.reader import in_batches
from medoid.rows.digest import checksums, total
from medoid.rows.placement import hash_ids, partition_of
from medoid.rows.schema import HASH, ID, VECTOR

_GROUP_ROWS = 1 << 15
_GROUP_VALUES = 1 << 23
_CHECKSUM = "$checksum"
_COUNT = b"medoid.export.count"
_PARTITION = b"medoid.export.partition"

Read = Callable[[range], Iterable[pa.Table]]
"""The rows of those partitions, in order."""


class Parts:
    def __init__(self, destination: Destination, read: Read, tell: Callable[[int, bool], None]) -> None:
        """`tell` hears of more rows, and whether they were there already. It may raise, to stop the work."""
        self._destination, self._contents = destination, destination.contents
        self._read, self._tell = read, tell

    def complete(self, partitions: range, found: Container[int], trusted: Container[int] = ()) -> Count:
        """The files that were `found` are read in full, unless they are `trusted`."""
        count = Count()
        for are_there, alike in itertools.groupby(partitions, found.__contains__):
            run = list(alike)
            if are_there:
                count = sum((self._count_again(each, each in trusted) for each in run), count)
            else:
                count = sum(itertools.starmap(self._write, self._apart(range(run[0], run[-1] + 1))), count)
        return count

    def _apart(self, partitions: range) -> Iterator[tuple[int, Iterator[pa.Table]]]:
        """Each partition's rows, with their hashes and checksums."""
        none = self._contents.schema.arrow().empty_table()

        def pieces() -> Iterator[tuple[int, pa.Table]]:
            at = partitions.start
            for rows in map(self._hashed, filter(len, self._read(partitions))):
                places = partition_of(rows[HASH].to_numpy(), self._contents.partitions)
                if (np.diff(places, prepend=at, append=partitions[-1]) < 0).any():
                    raise Error(f"the rows of partition {at} have come out of order")
                ends = places.searchsorted(np.arange(at, places[-1] + 2)).tolist()
                yield from enumerate((rows[start:stop] for start, stop in itertools.pairwise(ends)), at)
                at = int(places[-1])
            yield from ((each, none) for each in range(at, partitions.stop))

        for partition, own in itertools.groupby(pieces(), itemgetter(0)):
            yield partition, (rows for _, rows in own if len(rows))

    def _write(self, partition: int, tables: Iterable[pa.Table], narrows: bool = True) -> Count:
        schema, count = self._contents.schema, Count()

        def write(file: BinaryIO) -> None:
            nonlocal count
            with ExitStack() as stack:
                writer = ExportWriter(file, schema, self._contents.stamp, narrows, self._contents.origin)
                stack.callback(writer.finish)  # or Arrow would try, after the file is closed
                for rows in in_batches(tables, min(_GROUP_ROWS, _GROUP_VALUES // max(schema.dim, 1))):
                    writer.write(rows)
                    count += Count(len(rows), total(rows[_CHECKSUM].to_numpy()))
                    self._tell(len(rows), False)
                writer.note(_COUNT, msgspec.json.encode(count))
                writer.note(_PARTITION, b"%d" % partition)

        self._tell(0, False)
        try:
            self._destination.add(partition, write)
            return count
        except TooFine:
            self._tell(-count.rows, False)
        return self._write(*next(self._apart(range(partition, partition + 1))), narrows=False)

    def _count_again(self, partition: int, is_trusted: bool) -> Count:
        stamp, name, count = self._contents.stamp, self._destination.name(partition), Count()
        names = {stamp.vector_column: VECTOR, stamp.id_column: ID}
        with (
            reading(f"{self._destination.shown}/{name}"),
            self._destination.open(partition) as source,
            pq.ParquetFile(source, pre_buffer=False) as file,
        ):
            own = b"%d" % partition  # the files of earlier releases do not say, so their rows must
            if stamp_in(file.schema_arrow) != stamp or file.metadata.metadata.get(_PARTITION, own) != own:
                raise self._destination.stranger(name)
            noted = msgspec.json.decode(file.metadata.metadata.get(_COUNT, b"null"), type=Count | None)
            if is_trusted and noted:
                return noted
            for group in range(file.num_row_groups):
                rows = file.read_row_group(group, use_threads=False).rename_columns(names)
                stored = [each.cast(pa.float64()) if each.type == pa.float32() else each for each in rows]
                rows = self._hashed(pa.table(stored, rows.column_names))
                if (partition_of(rows[HASH].to_numpy(), self._contents.partitions) != partition).any():
                    raise Conflict("its rows have been changed; use a new folder")
                count += Count(len(rows), total(rows[_CHECKSUM].to_numpy()))
                self._tell(len(rows), True)
            if count != noted and not self._contents.is_whole:  # a whole one has the snapshot's digest
                raise Conflict("its rows have been changed; use a new folder")
            may_be_anothers = not (count.rows or _PARTITION in file.metadata.metadata)
            if may_be_anothers and any(map(len, self._read(range(partition, partition + 1)))):
                raise Conflict("its rows have been changed; use a new folder")
        return msgspec.structs.replace(count, resumed=count.rows)

    def _hashed(self, rows: pa.Table) -> pa.Table:
        if HASH not in rows.column_names:
            rows = rows.append_column(HASH, pa.array(hash_ids(rows[ID], self._contents.stamp.placement_key)))
        return rows.append_column(_CHECKSUM, pa.array(checksums(rows)))
