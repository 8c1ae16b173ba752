"""The workload's rows. A row follows from its number and version alone, so a history need hold no vectors."""

import hashlib
from dataclasses import dataclass, replace

import numpy as np
import pyarrow as pa

from medoid.rows.placement import hash_ids, partition_of, splits_for

ATTRIBUTES = {"version": "int64", "source": "string", "day": "int64", "clicks": "float64", "rare": "float64"}
SOURCES = np.array(["web", "books", "code", "it's rare", None], dtype=object)
PERMANENT = 600
"""Rows numbered below this are replaced but never deleted, so every snapshot holds them."""
OUTSIDE = 1 << 24
"""The number of an outside set's first row."""
OUTSIDE_SETS = "given_from", "represent_from", "avoid_from"
PLANTED_CLUSTERS, PLANTED_SIZE, PLANTED_THRESHOLD = 40, 12, 0.95
_CLUSTERS = 200

# Each filter, and the same in NumPy. A null source is number 4, and fails every comparison.
FILTERS = {
    "source = 'web'": lambda rows: rows.source == 0,
    "source != 'web' and day >= 100": lambda rows: np.isin(rows.source, (1, 2, 3)) & (rows.day >= 100),
    "source in ('books', 'it''s rare') or source is null": lambda rows: np.isin(rows.source, (1, 3, 4)),
    "day < 15": lambda rows: rows.day < 15,
    "not (clicks > 2 or day between 10 and 50)": lambda rows: (
        (rows.clicks <= 2) & ((rows.day < 10) | (rows.day > 50))
    ),
}
NOTE = "note_"
"""An annotation has the same attributes, with this before their names."""
NOTE_FILTERS = {
    "note_day >= 100": lambda rows: rows.note_day >= 100,
    "note_day is null": lambda rows: np.isnan(rows.note_day),
    "note_day < 200 and source = 'web'": lambda rows: (rows.note_day < 200) & (rows.source == 0),
}
ON_A_CLUSTER = "with_", "save_as", "given_where", "refresh_by"
"""Options that a replay does without."""


def passing(where, rows):
    return (FILTERS | NOTE_FILTERS)[where](rows)


def as_notes(attributes):
    return {NOTE + name: value for name, value in attributes.items()}


@dataclass(frozen=True)
class Rows:
    numbers: np.ndarray
    versions: np.ndarray
    vectors: np.ndarray
    source: np.ndarray
    day: np.ndarray
    clicks: np.ndarray
    note_day: np.ndarray | None = None
    """From an annotation. NaN for a row with no entry."""

    def joined(self, entries):
        days = dict(zip(entries.numbers.tolist(), entries.day.tolist(), strict=True))
        return replace(
            self, note_day=np.array([days.get(each, np.nan) for each in self.numbers.tolist()], float)
        )

    @property
    def rare(self):
        """A weight that leaves nearly all the demand in one row of 120."""
        return np.where(self.day < 3, 4096.0, 0.25)

    def attributes(self):
        source = pa.array(SOURCES[self.source], pa.string())
        numbers = {"day": self.day, "clicks": self.clicks, "rare": self.rare}
        if self.note_day is not None:
            numbers["note_day"] = pa.array(self.note_day, from_pandas=True).cast(pa.int64())
        return {"version": self.versions, "source": source} | numbers


@dataclass(frozen=True)
class Shape:
    """A collection. It starts with `rows` rows, and unless it grows its numbers stay below twice that."""

    name: str
    team: str
    rows: int
    dim: int
    partitions: int
    traffic: int
    id_type: str = "int64"
    vector_type: str = "float32"
    planted: bool = False
    bulk: bool = False
    """Many of its writes are over 1 MiB, and those take another path."""
    split_at: int | None = None
    grows_to: int = 0
    """The rows that one user, who only adds new ones, brings it to."""
    annotates: str | None = None

    @property
    def most_partitions(self):
        return self.partitions << splits_for(
            max(1.1 * self.grows_to, 2 * self.rows), self.partitions, self.split_at
        )

    @property
    def collection(self):
        """Its name on the cluster. What follows a # tells apart the collections that had one name in turn."""
        return self.name.partition("#")[0]

    def ids(self, numbers):
        if self.id_type == "string":
            return [f"é/{number}" for number in numbers]
        return [(int(number) - 1000) * 2**40 for number in numbers]

    def numbers(self, ids):
        """The inverse of `ids`. An ID that the workload could not have written is -1."""
        if self.id_type == "string":
            found = [int(text[2:]) if text[2:].isdecimal() else -1 for text in ids]
            same = [a == b for a, b in zip(self.ids(found), ids, strict=True)]
            return np.where(same, found, -1).astype(int)
        ids = np.asarray(ids, np.int64)
        return np.where(ids % 2**40 == 0, ids // 2**40 + 1000, -1)

    def partitions_of(self, numbers):
        """Before any split."""
        return partition_of(hash_ids(pa.array(self.ids(numbers))), self.partitions)

    def stored_order(self, numbers):
        return np.argsort(hash_ids(pa.array(self.ids(numbers))))

    def centres(self):
        return (_uniform(np.arange(_CLUSTERS), self.dim, salt=3) - 0.5).astype(self.vector_type)

    def outside(self, count, version):
        return self.make(OUTSIDE + np.arange(count), version).vectors

    def make(self, numbers, versions):
        numbers = np.asarray(numbers, np.int64)
        versions = np.broadcast_to(np.asarray(versions, np.int64), numbers.shape).copy()
        key = numbers << 32 | versions
        kind, cluster, source, day, clicks = _uniform(key, 5, salt=1).T
        noise = _uniform(key, self.dim, salt=2) - 0.5
        if self.planted:
            cluster, spread = planted_cluster(numbers), np.full(len(key), 0.02)
        else:
            # A few clusters hold most rows, and a third of the rows are exact copies, so ties are everywhere.
            cluster, spread = (cluster * cluster * cluster * _CLUSTERS).astype(np.int64), (kind > 0.33) * kind
        vectors = _uniform(cluster, self.dim, salt=3) - 0.5 + spread[:, None] * noise
        return Rows(
            numbers,
            versions,
            vectors.astype(self.vector_type),
            np.searchsorted([0.6, 0.8, 0.93, 0.95], source),
            (day * 365).astype(np.int64),
            np.floor(clicks * 16) / 4,
        )


def shapes(prefix, scale=1.0, extremes=False):
    """`extremes` adds collections with large segments, many nearly empty partitions, and long vectors."""

    def rows(count):
        return max(int(count * scale), 2 * PERMANENT)

    return [
        Shape(f"{prefix}-images", "vision", rows(20_000), 32, 16, traffic=3, vector_type="float16"),
        Shape(f"{prefix}-pages", "search", rows(5_000), 24, 8, traffic=6, id_type="string"),
        Shape(f"{prefix}-growing", "vision", 1_200, 8, 1, 2, split_at=rows(4_000), grows_to=rows(120_000)),
        Shape(f"{prefix}-clips", "speech", rows(1_500), 7, 31, traffic=2),
        Shape(f"{prefix}-planted", "search", 2_000, 64, 24, traffic=1, planted=True),
    ] + extremes * [
        Shape(f"{prefix}-wide", "vision", rows(4_000), 384, 2, traffic=4, bulk=True),
        Shape(f"{prefix}-shards", "speech", rows(1_500), 16, 150, traffic=2, id_type="string"),
        Shape(f"{prefix}-long", "search", rows(2_500), 768, 5, traffic=3, vector_type="float16"),
    ]


def reused_shape(name):
    """It splits in its first import, and often again a few writes later."""
    return Shape(name, "speech", 2 * PERMANENT, 8, 1, traffic=0, split_at=PERMANENT + 5)


def planted_cluster(numbers):
    """Tight clusters with fewer points than there are partitions, among points that stand alone."""
    return np.where(numbers < PLANTED_CLUSTERS * PLANTED_SIZE, numbers // PLANTED_SIZE, numbers)


def fingerprint(vectors, attributes):
    """Of rows in the order of their numbers."""
    digest = hashlib.sha256(np.ascontiguousarray(vectors).tobytes())
    digest.update(np.asarray(attributes["day"], np.int64).tobytes())
    digest.update(np.asarray(attributes["clicks"], np.float64).tobytes())
    digest.update(repr(attributes["source"].to_pylist()).encode())
    return digest.hexdigest()[:24]


def _uniform(keys, columns, salt):
    """SplitMix64, so that every CPU and every NumPy draws the same numbers."""
    x = _mix(keys.astype(np.uint64) + np.uint64(salt << 56))[:, None] + np.arange(columns, dtype=np.uint64)
    return (_mix(x) >> np.uint64(40)) / 2.0**24


def _mix(x):
    x = x * np.uint64(0x9E3779B97F4A7C15) + np.uint64(1)
    x = (x ^ x >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    x = (x ^ x >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return x ^ x >> np.uint64(31)
