"""A digest for each page of a large file, so that a reader verifies only what it uses.

The digests are the file's last section: XXH3-64 of each PAGE bytes of the earlier ones and their padding.
Release 0.4.0 passes over that section. See journal/tablets.md.
"""

from collections.abc import Callable, Iterable, Sequence

import numpy as np
import pyarrow as pa
from xxhash import xxh3_64_digest

from medoid.storage.container import BLOCK, Bytes, Container, Damaged, padded
from medoid.storage.mapped import Mapped

PAGE = 32 << 10
READ_WHOLE = 256 << 10
"""A file up to this size is read and verified at once."""
_DIGEST = 8
_AT_ONCE = 2 * BLOCK // PAGE
_FEW_ROWS = 16  # for which NumPy is not worth calling
_LONG = 8  # pages in a run, from which the mapping is cheaper than a copy

Rows = np.ndarray | None
"""Some of an array's places, or None for all."""


def with_digests(
    sections: Sequence[Sequence[Bytes]], after_block: Callable[[], None] = lambda: None
) -> list[Sequence[Bytes]]:
    """A file's sections, each in parts, and after them their pages' digests unless they are small."""
    sizes = [sum(map(len, parts)) for parts in sections]
    if sum(sizes) <= READ_WHOLE:
        return list(sections)
    digests, page = [], bytearray()
    for parts, size in zip(sections, sizes, strict=True):
        for part in *parts, bytes(padded(size) - size):
            rest = memoryview(part)
            while len(page) + len(rest) >= PAGE:
                more, rest = rest[: PAGE - len(page)], rest[PAGE - len(page) :]
                digests.append(xxh3_64_digest(page + more if page else more))
                page.clear()
                if len(digests) % (BLOCK // PAGE) == 0:
                    after_block()
            page += rest
    return [*sections, [b"".join(digests) + (xxh3_64_digest(page) if page else b"")]]


class Pages:
    """The pages of a mapped file. In one without their digests, each section is a page."""

    def __init__(self, container: Container, mapped: Mapped, sections: int) -> None:
        self._container, self._mapped = container, mapped
        self._address, self._size = mapped.address, len(mapped.data)
        self._verified: set[int] = set()
        extents = [container.extent(index) for index in range(sections)]
        self._starts, self._end = [each.start for each in extents], padded(extents[-1].stop)
        self._digests = container.section(sections) if container.count > sections else None

    @property
    def are_small(self) -> bool:
        return self._digests is not None

    def between(self, start: int, stop: int) -> range:
        """Those that have these bytes of the file."""
        if stop <= start:
            return range(0)
        if self._digests is None:
            return range(
                sum(start >= each for each in self._starts) - 1, sum(stop > each for each in self._starts)
            )
        return range((start - self._starts[0]) // PAGE, (stop - 1 - self._starts[0]) // PAGE + 1)

    def extent(self, pages: range) -> tuple[int, int]:
        """The first byte of a run of small ones, and its end."""
        first, stop = (min(self._starts[0] + page * PAGE, self._end) for page in (pages.start, pages.stop))
        return first, stop

    def under(self, array: pa.Array, rows: Rows = None) -> set[int]:
        """Those that hold the rows. Text is found by its offsets, so those are verified here."""
        kind, buffers, first, count = array.type, array.buffers(), array.offset, len(array)
        found = self._of_bits(buffers[0], first, count)
        if pa.types.is_boolean(kind):
            return found | self._of_bits(buffers[1], first, count)
        if pa.types.is_fixed_size_list(kind):
            found |= self._of_bits(buffers[1], first * kind.list_size, count * kind.list_size)
            return found | self._of_items(
                buffers[2], kind.list_size * kind.value_type.byte_width, array, rows
            )
        if pa.types.is_large_string(kind):
            self.ensure(offsets := self._of_bytes(buffers[1], 8 * first, 8 * (first + count + 1)))
            ends = np.frombuffer(buffers[1], np.int64, count + 1, 8 * first)
            if rows is None:
                return found | offsets | self._of_bytes(buffers[2], int(ends[0]), int(ends[-1]))
            return found | offsets | self._of_ranges(buffers[2], ends[rows], ends[rows + 1])
        return (
            found
            if pa.types.is_null(kind)
            else found | self._of_items(buffers[1], kind.byte_width, array, rows)
        )

    def ensure(self, pages: Iterable[int]) -> None:
        """Verify those that have not been."""
        if new := set(pages) - self._verified:
            self.verify(new)
            self._verified |= new

    def verify(self, pages: Iterable[int], are_touched: bool = False) -> None:
        """Bytes that `are_touched` have just been read through the mapping."""
        if self._digests is None:
            return self._container.verify(sorted(pages))
        for run in _runs(pages):
            is_long = not are_touched and len(run) >= _LONG
            if is_long:
                self._mapped.will_read(*self.extent(run))
            for at in range(0, len(run), _AT_ONCE):
                self._verify(
                    some := run[at : at + _AT_ONCE],
                    are_touched or (is_long and self._mapped.load(*self.extent(some))),
                )

    def expect(self, pages: Iterable[int]) -> None:
        """They are about to be touched."""
        for run in _runs(pages) if self.are_small else ():
            self._mapped.will_read(*self.extent(run))

    def _verify(self, run: range, is_mapped: bool) -> None:
        assert self._digests
        (start, end), first, stop = self.extent(run), run.start, run.stop
        data = self._mapped.data[start:end] if is_mapped else self._container.unverified(start, end - start)
        found = b"".join([xxh3_64_digest(data[at : at + PAGE]) for at in range(0, len(data), PAGE)])
        if not found or found != self._digests[_DIGEST * first : _DIGEST * stop]:
            raise Damaged(f"a page between bytes {start} and {start + len(data)} has the wrong digest")

    def _of_bits(self, buffer: pa.Buffer | None, first: int, count: int) -> set[int]:
        return self._of_bytes(buffer, first // 8, (first + count + 7) // 8)

    def _of_items(self, buffer: pa.Buffer, width: int, array: pa.Array, rows: Rows) -> set[int]:
        if rows is None or len(rows) * PAGE > 4 * width * len(array):  # few pages would be left out
            return self._of_bytes(buffer, width * array.offset, width * (array.offset + len(array)))
        if len(rows) <= _FEW_ROWS and (at := self._place_of(buffer)) is not None:
            places = (at + width * (array.offset + row) for row in rows.tolist())
            return set().union(*(self.between(place, place + width) for place in places))
        starts = width * (array.offset + rows.astype(np.int64))
        return self._of_ranges(buffer, starts, starts + width)

    def _of_bytes(self, buffer: pa.Buffer | None, start: int, stop: int) -> set[int]:
        at = self._place_of(buffer)
        return set() if at is None else set(self.between(at + start, at + stop))

    def _of_ranges(self, buffer: pa.Buffer, starts: np.ndarray, stops: np.ndarray) -> set[int]:
        starts, stops = starts[stops > starts], stops[stops > starts]
        if (at := self._place_of(buffer)) is None or not len(starts):
            return set()
        if self._digests is None:
            return self._of_bytes(buffer, int(starts.min()), int(stops.max()))
        return self.of_ranges(starts + at, stops + at)

    def of_ranges(self, starts: np.ndarray, stops: np.ndarray) -> set[int]:
        """The small ones that have these bytes of the file."""
        if len(starts) <= _FEW_ROWS:
            return set().union(*map(self.between, starts.tolist(), stops.tolist()))
        firsts, lasts = (starts - self._starts[0]) // PAGE, (stops - 1 - self._starts[0]) // PAGE
        steps = range(int((lasts - firsts).max()) + 1)
        is_used = np.zeros(int(lasts.max() - (least := firsts.min())) + 1, bool)
        for step in steps:
            is_used[np.minimum(firsts + step, lasts) - least] = True
        return set((is_used.nonzero()[0] + least).tolist())

    def _place_of(self, buffer: pa.Buffer | None) -> int | None:
        """None if it is not in the file."""
        at = -1 if buffer is None else buffer.address - self._address
        return at if 0 <= at < self._size else None


def _runs(pages: Iterable[int]) -> list[range]:
    if isinstance(pages, range):
        return [pages] if pages else []
    runs: list[list[int]] = []
    for page in sorted(pages):
        if runs and runs[-1][1] == page:
            runs[-1][1] += 1
        else:
            runs.append([page, page + 1])
    return [range(*each) for each in runs]
