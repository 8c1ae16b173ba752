"""The two records that are too large for etcd, and are kept in files that it points to."""

import itertools
import math
from bisect import bisect_right
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import cache
from typing import Self

import msgspec
import numpy as np
from msgspec.structs import replace
from xxhash import xxh3_128_hexdigest

from medoid.catalog import records
from medoid.catalog.data import File
from medoid.rows.digest import Tally
from medoid.rows.placement import Span

_WITH_TABLETS, _WITH_SHIFTS = 5, 7  # formats
_MOST_RANGES = 1024
_OUTDATED_BYTES = 2 << 20, 1 << 10  # of fingerprints in a layout, and more for each tablet
_UNEVEN = 8  # times its share of that room, which one tablet may take in an epoch


class Segment(msgspec.Struct, frozen=True, array_like=True, gc=False):
    file: File
    versions: int
    first_epoch: int
    shared: bool = False
    """Its rows and `versions` are those of other tablets too."""
    tombstones: int = 0
    """Those of its versions that take next to no room."""
    share: float = 1.0
    """About how much of it is the tablet's that lists it. Release 0.4.0 noted none."""
    is_tail: bool = False
    """Small epochs were sealed into it, for all the tablets that they touched."""
    outdated: bytes | None = None
    """The fingerprints of the rows that it replaced or deleted, in case it is lost. None if not known."""

    @property
    def own_size(self) -> int:
        return math.ceil(self.file.size * self.share)

    @property
    def own_versions(self) -> int:
        return round(self.versions * self.share)


class Pruned(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What the last pruning had to keep: `dead` versions, for `snapshots` epochs before `epoch`."""

    epoch: int = 0
    dead: int = 0
    snapshots: int = 0


class Tablet(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A run of neighbouring partitions whose rows are in the same files."""

    span: Span
    counts: tuple[int, ...]
    """The live rows of each of its partitions."""
    checksums: tuple[int, ...] | None = None
    """The totals of those rows' checksums. They are not known until the upgrade from 0.4.0 is finished."""
    homes: tuple[str, ...] = ()
    """The nodes that should hold its segments, first choice first."""
    segments: tuple[Segment, ...] = ()
    """Oldest first."""
    changed: int = 0
    """The last epoch that changed its rows."""
    pruned: Pruned = Pruned()

    @property
    def rows(self) -> int:
        return sum(self.counts)

    @property
    def dead(self) -> int:
        """Stored versions that are not live rows; only a guess while it shares segments."""
        return sum(segment.own_versions for segment in self.segments) - self.rows

    @property
    def size(self) -> int:
        return sum(segment.own_size for segment in self.segments)

    def with_tally(self, tally: Tally) -> Self:
        return replace(self, counts=tally.counts, checksums=tally.checksums)

    def plus(self, change: Tally, sign: int = 1) -> Self:
        """With those live rows more, or fewer."""
        counts, checksums = Tally(self.counts, self.checksums or ()).plus(change, sign)
        return replace(self, counts=counts, checksums=checksums or None)

    def cut(self, widths: Sequence[int]) -> list["Tablet"]:
        """Into parts of so many partitions. They share its segments until compaction gives them their own."""
        if len(widths) == 1:
            return [self]
        first, _, partitions = self.span

        @cache
        def shared(width: int) -> tuple[Segment, ...]:
            return tuple(
                replace(s, shared=True, share=s.share * width / self.span.width) for s in self.segments
            )

        return [
            Tablet(
                Span(first + start, first + stop, partitions),
                self.counts[start:stop],
                self.checksums and self.checksums[start:stop],
                self.homes,
                shared(stop - start),
                self.changed,
            )
            for start, stop in itertools.pairwise(itertools.accumulate(widths, initial=0))
        ]


class Layout(msgspec.Struct, frozen=True):
    """Where a collection's rows are now. Every seal, compaction and repair writes a new one."""

    tablets: tuple[Tablet, ...]
    placed_on: str = ""
    """Stands for the set of nodes over which the homes were dealt."""
    tail_from: int = 0
    """The tail's segments from this epoch on are open: only seals may touch them. 0 if none are."""

    @property
    def outdated(self) -> dict[int, bytes]:
        """That of the tail, by first epoch. Where a purge has left two forms of a segment, the fuller one."""
        in_tail = (segment for segment, _ in self.stored() if segment.is_tail)
        return {each.first_epoch: each.outdated or b"" for each in sorted(in_tail, key=_outdated_size)}

    @property
    def most_outdated(self) -> int:
        """The bytes of fingerprints that it has room for outside the tail. Every seal writes them again."""
        return _OUTDATED_BYTES[0] + _OUTDATED_BYTES[1] * len(self.tablets)

    def most_outdated_in(self, span: Span) -> int:
        return int(self.most_outdated * min(_UNEVEN * span.width / span.partitions, 1))

    def within_room(self) -> "Layout":
        """Without the longest lists of fingerprints, as far as there is no room for them."""
        noted = {s: None for tablet in self.tablets for s in tablet.segments if s.outdated and not s.is_tail}
        by_size = sorted(noted, key=_outdated_size)
        fitting = bisect_right(list(itertools.accumulate(map(_outdated_size, by_size))), self.most_outdated)
        if not (bare := {each: replace(each, outdated=None) for each in by_size[fitting:]}):
            return self
        tablets = (replace(t, segments=tuple(bare.get(s, s) for s in t.segments)) for t in self.tablets)
        return replace(self, tablets=tuple(tablets))

    @property
    def partitions(self) -> int:
        return self.tablets[0].span.partitions if self.tablets else 0

    @property
    def has_checksums(self) -> bool:
        """One without them is as release 0.4.0 reads it: each of its tablets is one partition."""
        return all(tablet.checksums for tablet in self.tablets)

    @property
    def shape(self) -> list[tuple[Span, list[str]]]:
        """Each tablet's span and files. Repair changes neither."""
        return [(tablet.span, [each.file.name for each in tablet.segments]) for tablet in self.tablets]

    def is_open(self, segment: Segment) -> bool:
        return segment.is_tail and 0 < self.tail_from <= segment.first_epoch

    def tail(self) -> list[Segment]:
        """Open or not, oldest first."""
        found = {s.first_epoch: s for tablet in self.tablets for s in tablet.segments if s.is_tail}
        return [found[epoch] for epoch in sorted(found)]

    def by_partition(self) -> list[int]:
        """The number of each partition's tablet."""
        return [at for at, tablet in enumerate(self.tablets) for _ in tablet.counts]

    def partition_homes(self) -> list[tuple[str, ...]]:
        return [tablet.homes for tablet in self.tablets for _ in tablet.counts]

    def with_homes(self, homes: Sequence[tuple[str, ...]], placed_on: str) -> "Layout":
        """Given for each partition. A tablet is cut wherever they change."""
        if len(homes) != self.partitions:  # it has been split meanwhile
            return self
        tablets: list[Tablet] = []
        for tablet in self.tablets:
            runs = [list(run) for _, run in itertools.groupby(homes[tablet.span.first : tablet.span.stop])]
            parts = tablet.cut([len(run) for run in runs])
            tablets += (replace(part, homes=run[0]) for part, run in zip(parts, runs, strict=True))
        return replace(self, tablets=tuple(tablets), placed_on=placed_on)

    def emptied(self) -> "Layout":
        """The same tablets and homes, with no rows."""
        tablets = (Tablet(t.span, (0,) * t.span.width, (0,) * t.span.width, t.homes) for t in self.tablets)
        return Layout(tuple(tablets), self.placed_on)

    def cut_at(self, partitions: Iterable[int]) -> "Layout":
        """So that a tablet starts with each of those."""
        edges, tablets = sorted(set(partitions)), list[Tablet]()
        for tablet in self.tablets:
            first, stop, _ = tablet.span
            inner = edges[bisect_right(edges, first) : bisect_right(edges, stop - 1)]
            tablets += tablet.cut([end - start for start, end in itertools.pairwise([first, *inner, stop])])
        return replace(self, tablets=tuple(tablets))

    def with_files(self, moved: Mapping[File, File]) -> "Layout":
        """A file whose holders have changed since it was seen is no key of `moved`, and is left alone."""
        tablets = (
            replace(t, segments=tuple(replace(s, file=moved.get(s.file, s.file)) for s in t.segments))
            for t in self.tablets
        )
        return replace(self, tablets=tuple(tablets))

    def range_checksums(self) -> bytes:
        """For the head."""
        if not self.has_checksums:
            return b""
        return range_checksums([each for tablet in self.tablets for each in tablet.checksums or ()]).tobytes()

    def stored(self) -> Iterator[tuple[Segment, tuple[str, ...]]]:
        """Each segment once, with its homes. A shared one has none: it stays where it is."""
        shared = set()
        for tablet in self.tablets:
            for segment in tablet.segments:
                if not segment.shared:
                    yield segment, tablet.homes
                elif segment.file.name not in shared:
                    shared.add(segment.file.name)
                    yield segment, ()


def _outdated_size(segment: Segment) -> int:
    return len(segment.outdated or b"")


def ranges_of(partitions: int) -> np.ndarray:
    """The range that each partition is in. A head, which must stay small, has a checksum for each range."""
    return np.arange(partitions) * min(partitions, _MOST_RANGES) // partitions


def range_checksums(checksums: Sequence[int]) -> np.ndarray:
    """From those of the partitions."""
    starts = np.flatnonzero(np.diff(ranges_of(len(checksums)), prepend=-1))
    return np.add.reduceat(np.array(checksums, np.uint64), starts).astype("<u4")


class _Partition(msgspec.Struct, frozen=True, array_like=True, gc=False):
    homes: tuple[str, ...] = ()
    segments: tuple[Segment, ...] = ()
    rows: int = 0
    changed: int = 0
    pruned: Pruned = Pruned()


class _Stored(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    partitions: tuple[_Partition, ...] = ()
    """Up to release 0.4.0."""
    tablets: tuple[tuple[Tablet, tuple[int, ...]], ...] = ()
    """Each without its segments, and their places in `segments`, since thousands may share one."""
    segments: tuple[Segment, ...] = ()
    placed_on: str = ""
    tail_from: int = 0
    outdated: dict[int, bytes] = {}
    """The tail's is stored here, where release 0.5.0 reads it."""


def encode_layout(layout: Layout) -> bytes:
    if not layout.has_checksums:
        assert len(layout.tablets) == layout.partitions
        partitions = (_Partition(t.homes, t.segments, t.rows, t.changed, t.pruned) for t in layout.tablets)
        return records.encode(_Stored(partitions=tuple(partitions), placed_on=layout.placed_on))
    places: dict[Segment, int] = {}
    tablets = tuple(
        (
            replace(tablet, segments=()),
            tuple(places.setdefault(segment, len(places)) for segment in tablet.segments),
        )
        for tablet in layout.tablets
    )
    stored = _Stored(
        tablets=tablets,
        segments=tuple(replace(each, outdated=None) if each.is_tail else each for each in places),
        placed_on=layout.placed_on,
        tail_from=layout.tail_from,
        outdated=layout.outdated,
    )
    return records.encode(stored, _WITH_SHIFTS if any(each.file.shift for each in places) else _WITH_TABLETS)


def decode_layout(content: bytes) -> Layout:
    stored = records.decode(content, _Stored)
    count = len(stored.partitions)
    old = (
        Tablet(Span.of(at, count), (each.rows,), None, each.homes, each.segments, each.changed, each.pruned)
        for at, each in enumerate(stored.partitions)
    )
    segments = [
        replace(s, outdated=stored.outdated[s.first_epoch]) if s.is_tail else s for s in stored.segments
    ]
    new = (
        replace(tablet, segments=tuple(segments[at] for at in places)) for tablet, places in stored.tablets
    )
    return Layout((*old, *new), stored.placed_on, stored.tail_from)


def mean_width(segments: Sequence[Segment]) -> float:
    """Bytes for each version that is a row."""
    rows = sum(segment.versions - segment.tombstones for segment in segments)
    return sum(segment.file.size for segment in segments) / max(rows, 1)


class Manifest(msgspec.Struct, frozen=True):
    """Each partition's live rows, and its tablet's `changed`. It names no files, so it never changes."""

    rows: tuple[int, ...]
    changed: tuple[int, ...]

    @classmethod
    def of(cls, layout: Layout) -> "Manifest":
        rows = itertools.chain.from_iterable(tablet.counts for tablet in layout.tablets)
        return cls(tuple(rows), tuple(tablet.changed for tablet in layout.tablets for _ in tablet.counts))


def empty_layout(partitions: int) -> Layout:
    return Layout(tuple(Tablet(Span.of(at, partitions), (0,)) for at in range(partitions)))


def manifest_name(uid: str, epoch: int) -> str:
    return f"epochs/{uid}/{epoch}/manifest"


FRAMES = "shared-frames/"  # followed by uid/


def frame_name(uid: str, frame: str) -> str:
    return f"{FRAMES}{uid}/{frame}"


def digest_of(*parts: object) -> str:
    return xxh3_128_hexdigest(msgspec.json.encode(parts, order="deterministic"))
