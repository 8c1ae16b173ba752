"""The batches that wait to be sealed: how many go into one epoch, and when writers must wait."""

import asyncio
import math
import time
from collections import Counter, defaultdict
from collections.abc import Sequence

import numpy as np

from medoid.api.collections import PART_WAITS
from medoid.catalog.data import BATCHES, HEADS, Batch, Collection
from medoid.catalog.etcd import Etcd
from medoid.catalog.segment_names import family_of
from medoid.catalog.tables import Stored
from medoid.catalog.transfers import RUNNING, TRANSFERS
from medoid.coordinator.data.tablets import USUAL_SIZE
from medoid.errors import Busy
from medoid.storage.part_origins import as_part

_BYTES_A_PARTITION = 4 << 20  # of one epoch: large enough that its segments are written efficiently
_LEAST_EPOCH, _MOST_EPOCH = 256 << 20, 4 << 30
_USUAL_NODES = 32  # with more, an epoch grows in proportion
_STORED_TWICE = 0.3  # of a collection, at most: an epoch is on the disks as batches and as segments
_SMALL_BYTES = 64 << 20  # of small batches in one epoch, which pass through the coordinator
_EPOCH_BATCHES = 2000
_PARTS_IN_MEMORY = 16  # a seal holds its part six times, and leaves most of the memory to others
_EPOCHS_BEHIND = 3
MOST_UNSEALED = int((_EPOCHS_BEHIND - 0.5) * _EPOCH_BATCHES)
"""Batches of one import, which leaves room for other writes."""
_SEAL_AFTER = 5
_SEAL_WAVE_AFTER = 20  # a transfer has its parts sealed itself, in as few epochs as the disks allow
_ALWAYS_ROOM = 1 << 20  # a write this small is not held up by an import's bytes
_LONGEST_WAIT = 3.0
_ALWAYS_NOTED = 4 << 10


def stored_twice(total: int, nodes: int, least: int = _LEAST_EPOCH) -> float:
    """How many of a collection's bytes may be on the disks both as batches and as segments."""
    return max(_STORED_TWICE * total, least, _BYTES_A_PARTITION * nodes)


def _fullness(partitions: int, nodes: int, count: int, small: int, bulk: int) -> float:
    """How many epochs the batches fill."""
    epoch_bytes = min(max(_BYTES_A_PARTITION * partitions, _LEAST_EPOCH), _MOST_EPOCH)
    widened = max(min(partitions, nodes) / _USUAL_NODES, 1)
    return max(count / _EPOCH_BATCHES, small / _SMALL_BYTES, bulk / epoch_bytes / widened)


def _sums(batches: Sequence[Batch]) -> tuple[int, int, int]:
    """Their count, and the bytes of the small and of the bulk ones."""
    bulk = sum(each.file.size for each in batches if each.bulk)
    return len(batches), sum(each.file.size for each in batches) - bulk, bulk


def next_epoch(
    collection: Collection,
    waiting: Sequence[Stored[Batch]],
    memory: int = 0,
    nodes: int = 1,
    stored: int = 0,
    expected: int = 0,
    room: float = math.inf,
) -> Sequence[Stored[Batch]]:
    """The first of the waiting batches, which are in commit order, up to an epoch's worth.

    `memory` is the least of any box, if that is known, and `stored` the bytes of the sealed rows.
    The collection will soon have at least `expected` bytes. Only a single batch may be larger than `room`.
    """
    sizes, part = {False: 0, True: 0}, 0
    largest = min(memory / _PARTS_IN_MEMORY or USUAL_SIZE, USUAL_SIZE)
    twice_at_most = stored_twice(
        max(stored + sum(each.record.file.size for each in waiting), expected), nodes
    )
    for count, batch in enumerate(waiting, 1):
        partitions = collection.partitions_of(batch.record)
        part += batch.record.file.size // max(min(partitions, nodes), 1)  # about a tablet's
        sizes[batch.record.bulk] += batch.record.file.size
        if count > 1 and (part > largest or sizes[True] > twice_at_most or sum(sizes.values()) > room):
            return waiting[: count - 1]
        if _fullness(partitions, nodes, count, sizes[False], sizes[True]) >= 1:
            return waiting[:count]
    return waiting


class Backlog:
    """What this coordinator last saw waiting."""

    def __init__(self, store: Etcd) -> None:
        self._nodes = 1
        self._etcd = store
        self.batches: dict[str, list[Batch]] = {}
        self._splits: dict[str, int] = {}
        self._totals: dict[str, tuple[int, int, int]] = {}
        self._families: dict[str, tuple[int, int, int]] = {}
        self._coming = Counter[str]()
        """The rows of the running imports by the nodes, by their collections' names."""

    async def refresh(self, nodes: int = 1) -> None:
        self._nodes, batches, families = nodes, defaultdict(list), defaultdict[str, list[Batch]](list)
        for stored in await BATCHES.scan(self._etcd):
            batches[stored.key.partition("/")[0]].append(stored.record)
        for uid, of in batches.items():
            families[family_of(uid)] += of
        has_parts = any(as_part(batch.origin) and batch.bulk for of in batches.values() for batch in of)
        self._coming = await self._rows_of_transfers() if has_parts else Counter()
        self.batches = dict(batches)
        self._splits = {uid: max(batch.splits for batch in of) for uid, of in batches.items()}
        self._totals = {uid: _sums(of) for uid, of in batches.items()}
        self._families = {family: _sums(of) for family, of in families.items()}

    def _waiting(self, collection: Collection) -> tuple[int, int, int]:
        """Stages share their collection's bounds, or each importer would add to the room that batches take.

        One with no batch is let in, so a stage that cannot be sealed only slows the others.
        """
        if collection.uid not in self._totals:
            return 0, 0, 0
        return (
            self._families[family_of(collection.uid)] if collection.stage_of else self._totals[collection.uid]
        )

    async def _rows_of_transfers(self) -> Counter[str]:
        rows = Counter[str]()
        for each in await TRANSFERS.get_many(
            self._etcd, [each.key for each in await RUNNING.scan(self._etcd)]
        ):
            rows[each.record.collection] += each.record.expected_rows * (each.record.kind == "import")
        return rows

    def expected_bytes(self, collection: Collection) -> int:
        schema = collection.schema
        return self._coming_into(collection) * schema.dim * np.dtype(schema.vector_type).itemsize

    def _coming_into(self, stage: Collection) -> int:
        return self._coming[stage.stage_of.name] if stage.stage_of else 0

    def _partitions(self, collection: Collection) -> int:
        return collection.partitions << self._splits.get(collection.uid, 0)

    def is_due(self, collection: Collection, now: int = 0) -> bool:
        """Without the time, whether it is due by its size alone."""
        waiting = self.batches.get(collection.uid)
        if not waiting:
            return False
        age = now - min(batch.stamp for batch in waiting)
        fullness = _fullness(self._partitions(collection), self._nodes, *self._waiting(collection))
        if self._coming_into(collection):
            return age >= _SEAL_WAVE_AFTER or fullness >= 1
        if collection.stage_of:  # nobody reads it. One at a time, stages get fewer and larger segments
            return age >= _SEAL_WAVE_AFTER or (fullness >= 0.5 and self._is_fullest(collection.uid))
        return age >= _SEAL_AFTER or fullness >= 0.5

    async def fills_half_an_epoch(self, stage: Collection) -> bool:
        """Epochs are small while a stage is, and an import that let them wait would end in a chain."""
        bulk = self._totals.get(stage.uid, (0, 0, 0))[2]
        if not stage.stage_of or 2 * bulk < _LEAST_EPOCH or self._coming_into(stage):
            return False
        is_fullest, head = self._is_fullest(stage.uid), await HEADS.get(self._etcd, stage.uid)
        stored = head.record.weights.live if head and head.record.weights else 0
        return is_fullest and 2 * bulk >= stored_twice(stored + bulk, self._nodes)

    def _is_fullest(self, uid: str) -> bool:
        family = (each for each in self._totals if family_of(each) == family_of(uid))
        return uid == max(family, key=lambda each: sum(self._totals[each][1:]))

    def may_note(self, collection: Collection, size: int) -> bool:
        """Whether so many bytes about a new batch may go into the catalog, which a backlog must not fill."""
        return size <= _ALWAYS_NOTED or sum(self._waiting(collection)[1:]) < _SMALL_BYTES

    async def wait_for_room(self, collection: Collection, size: int, is_part: bool = False) -> None:
        """An import would only send its part again, so that waits longer."""
        give_up = time.monotonic() + (PART_WAITS if is_part else _LONGEST_WAIT)
        while True:
            count, small, bulk = self._waiting(collection)
            if (
                _fullness(
                    self._partitions(collection),
                    self._nodes,
                    count,
                    small,
                    bulk if size > _ALWAYS_ROOM else 0,
                )
                < _EPOCHS_BEHIND
            ):
                return
            if time.monotonic() > give_up:
                raise Busy(f"{collection.name!r} is being written faster than it can be sealed: try again")
            await asyncio.sleep(0.1)
