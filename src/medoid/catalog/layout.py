"""The two records that are too large for etcd, and are kept in files that it points to."""

from collections.abc import Iterator, Sequence

import msgspec
from xxhash import xxh3_128_hexdigest

from medoid.catalog.data import File


class Segment(msgspec.Struct, frozen=True, array_like=True, gc=False):
    file: File
    versions: int
    first_epoch: int
    shared: bool = False
    """It is from before a split, so its rows and `versions` are those of other partitions too."""
    tombstones: int = 0
    """Those of its versions that take next to no room."""


class Pruned(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What the last pruning had to keep: `dead` versions, for `snapshots` epochs before `epoch`."""

    epoch: int = 0
    dead: int = 0
    snapshots: int = 0


class Partition(msgspec.Struct, frozen=True, array_like=True, gc=False):
    homes: tuple[str, ...] = ()
    """The nodes that should hold its segments, first choice first."""
    segments: tuple[Segment, ...] = ()
    """Oldest first."""
    rows: int = 0
    changed: int = 0
    """The last epoch that changed its rows."""
    pruned: Pruned = Pruned()

    @property
    def dead(self) -> int:
        """Stored versions that are not live rows; more than that while it shares segments."""
        return sum(segment.versions for segment in self.segments) - self.rows


class Layout(msgspec.Struct, frozen=True):
    """Where a collection's rows are now. Every seal, compaction and repair writes a new one."""

    partitions: tuple[Partition, ...]
    placed_on: str = ""
    """Stands for the set of nodes over which the homes were dealt."""

    def stored(self) -> Iterator[tuple[Segment, tuple[str, ...]]]:
        """Each segment once, with its homes. A shared one has none: it stays where it is."""
        shared = set()
        for partition in self.partitions:
            for segment in partition.segments:
                if not segment.shared:
                    yield segment, partition.homes
                elif segment.file.name not in shared:
                    shared.add(segment.file.name)
                    yield segment, ()


def mean_width(segments: Sequence[Segment]) -> float:
    """Bytes for each version that is a row."""
    rows = sum(segment.versions - segment.tombstones for segment in segments)
    return sum(segment.file.size for segment in segments) / max(rows, 1)


class Manifest(msgspec.Struct, frozen=True):
    """Each partition's `rows` and `changed` at one epoch. It names no files, so it never changes."""

    rows: tuple[int, ...]
    changed: tuple[int, ...]

    @classmethod
    def of(cls, layout: Layout) -> "Manifest":
        return cls(tuple(p.rows for p in layout.partitions), tuple(p.changed for p in layout.partitions))


def empty_layout(partitions: int) -> Layout:
    return Layout((Partition(),) * partitions)


def manifest_name(uid: str, epoch: int) -> str:
    return f"epochs/{uid}/{epoch}/manifest"


FRAMES = "shared-frames/"  # followed by uid/


def frame_name(uid: str, frame: str) -> str:
    return f"{FRAMES}{uid}/{frame}"


def digest_of(*parts: object) -> str:
    return xxh3_128_hexdigest(msgspec.json.encode(parts, order="deterministic"))
