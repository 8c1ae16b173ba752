"""Counting what each team makes the cluster keep."""

from collections import Counter, defaultdict
from collections.abc import Iterable

from medoid.api.collections import AUTOMATIC
from medoid.catalog import etcd
from medoid.catalog.clock import Clock, sortable
from medoid.catalog.data import (
    COLLECTIONS,
    ID_CLAIMS,
    IMPORT_DELETES,
    IMPORTS,
    PARTS,
    REPEATS,
    RESERVED,
    RETIRED,
    SCHEMAS,
    Collection,
    SnapshotRecord,
    Weights,
)
from medoid.catalog.etcd import Etcd
from medoid.catalog.jobs import job_of_blob
from medoid.catalog.layout import Segment, frame_name, mean_width
from medoid.catalog.purges import BARS, PURGES
from medoid.catalog.tables import Mirror, Stored, Table
from medoid.catalog.transfers import KNOWN_FILES, PASSED_FILES, TRANSFERS
from medoid.catalog.usage import LAST_ADMITTED, LEDGER, TALLIES, Kind, Ledger
from medoid.coordinator.data.layouts import Layouts
from medoid.coordinator.data.quota import collection_bytes
from medoid.coordinator.upkeep.stock import Stock
from medoid.errors import Unavailable
from medoid.net.loops import breathing
from medoid.protocol.copies import COPIES
from medoid.storage.segment import least_bytes

_KEY_BYTES = 64  # that etcd spends on a record beside its key and value
_JOB_INDEX_BYTES = 4 * 140  # the small records that lead to a job
_OF_OWNER: tuple[Table, ...] = (
    SCHEMAS,
    RETIRED,
    IMPORTS,
    PARTS,
    REPEATS,
    IMPORT_DELETES,
    ID_CLAIMS,
    KNOWN_FILES,
    PASSED_FILES,
    PURGES,
    BARS,
)

_Amounts = tuple[int, int | None]
"""What is live, and what has ever died if that is known."""


class _Count:
    """One count, while it is being made."""

    def __init__(self, stock: Stock, collections: Iterable[Collection]) -> None:
        self.stock = stock
        self.owners = {collection.uid: collection.owner for collection in collections}
        self.held = defaultdict[Kind, Counter[str]](Counter)
        self.keepers: dict[tuple[str, int], tuple[str, SnapshotRecord]] = {}
        """For each epoch with a snapshot: the team that pays for it, and that snapshot."""
        self.framers: dict[str, str] = {}
        """For each frame, the team that pays for a snapshot that has it."""

    def record(self, team: str | None, stored: Stored, more: int = 0) -> None:
        if team:
            self.held["catalog"][team] += stored.size + _KEY_BYTES + more

    def files(self, kind: Kind, team: str | None, size: float) -> None:
        if team:
            self.held[kind][team] += round(COPIES * size)

    async def add_snapshots(self) -> None:
        async for stored in breathing(self.stock.snapshots):
            uid, record = stored.key.partition("/")[0], stored.record
            if owner := self.owners.get(uid):
                keeper = self._keeper(stored, owner)
                self.record(keeper, stored)
                self.framers.setdefault(frame_name(uid, record.frame), keeper)
                if keeper == owner or (uid, record.epoch) not in self.keepers:
                    self.keepers[uid, record.epoch] = keeper, record

    def _keeper(self, stored: Stored[SnapshotRecord], owner: str) -> str:
        """A team that is in the way of the snapshot's end, and can give way."""
        snapshot, cited_by = stored.record, self.stock.cited_by.get(stored.key, ())
        if kept_by := self.stock.kept_by.get(stored.key):
            return owner if owner in kept_by else min(kept_by)
        if owner in cited_by or not (snapshot.deleted or snapshot.name.startswith(AUTOMATIC)):
            return owner
        return min(cited_by, default=snapshot.taken_by or owner)

    async def add_jobs_and_blobs(self, transfers: dict[str, str]) -> None:
        """`transfers` has the team of each."""
        teams = {}
        async for job in breathing(self.stock.jobs):
            teams[job.key] = job.record.info.team
            self.record(job.record.info.team, job, _JOB_INDEX_BYTES)
        async for blob in breathing(self.stock.blobs):
            match blob.key.split("/"):
                case ["jobs", *_]:
                    team = teams.get(job_of_blob(blob.key) or "")
                case ["epochs" | "frames", uid, epoch, _]:
                    team = self.keepers.get((uid, int(epoch)), (self.owners.get(uid),))[0]
                case ["purges" | "bars", uid, _]:
                    team = self.owners.get(uid)
                case ["shared-frames", uid, _]:
                    team = self.framers.get(blob.key)
                case ["transfers", name, _] | ["transfer-reports", _, name]:
                    team = transfers.get(name)
                case _:
                    continue
            self.record(team, blob)
            self.files("jobs", team, blob.record.size)

    def add_segments(
        self, uid: str, segments: list[Segment], earlier: list[tuple[str, SnapshotRecord]]
    ) -> None:
        """The owner pays, but for the old versions that only other teams' `earlier` snapshots keep."""
        owner, head = self.owners[uid], self.stock.heads[uid]
        size = sum(segment.file.size for segment in segments)
        mean = mean_width(segments)
        kept = kept_by_others(owner, earlier, head.died, head.weights, mean)
        live = least_bytes(head.weights.live, head.rows, head.schema) if head.weights else head.rows * mean
        stored = min(kept.total(), max(size - live, 0))
        for team, own in kept.items():
            self.files("jobs", team, stored * own / kept.total())
        self.files("rows", owner, size - stored)


class Accountant:
    def __init__(self, store: Etcd, clock: Clock, layouts: Layouts) -> None:
        self._etcd = store
        self._clock = clock
        self._layouts = layouts
        self._mirrors = [Mirror(store, table) for table in _OF_OWNER]
        self._transfers = Mirror(store, TRANSFERS)

    async def publish(self, stock: Stock, free_disk: int | None) -> None:
        collections = [stored.record for stored in await COLLECTIONS.scan(self._etcd)]
        count = _Count(stock, collections)
        count.owners |= {each.record.uid: each.record.team for each in await RESERVED.scan(self._etcd)}
        await count.add_snapshots()
        await count.add_jobs_and_blobs(
            {each.key: each.record.team for each in await self._transfers.refresh()}
        )
        await self._add_collections(count, collections)
        for stored in stock.dropped:
            count.record(None if isinstance(stored.record, str) else stored.record.owner, stored)
        horizon = TALLIES.prefix + sortable(self._clock.time.horizon)
        await self._etcd.txn((), [etcd.delete_between(TALLIES.prefix, horizon)])
        for tally in await TALLIES.scan(self._etcd):
            count.held["catalog"].update(tally.record)
        held = {kind: dict(teams) for kind, teams in count.held.items()}
        await self._etcd.txn(
            [LEDGER.not_written_after("", stock.revision)],  # by a steward that counted later
            [LEDGER.put("", Ledger(revision=stock.revision, held=held, free_disk=free_disk))],
        )
        for claim in stock.orphans:  # the ledger has whatever came of them
            await self._etcd.txn([LAST_ADMITTED.unchanged(claim)], [LAST_ADMITTED.delete(claim.key)])

    async def _add_collections(self, count: _Count, collections: list[Collection]) -> None:
        heads, earlier = count.stock.heads, defaultdict(list)
        async for (uid, epoch), keeper in breathing(count.keepers.items()):
            if uid in heads and epoch < heads[uid].epoch:
                earlier[uid].append(keeper)
        for collection in collections:
            count.held["catalog"][collection.owner] += collection_bytes(collection.schema)
            if (head := heads.get(collection.uid)) is None or head.layout is None:
                continue
            try:
                layout = await self._layouts.load(collection.uid, head)
            except Unavailable:  # nor can it grow, as nothing can be sealed
                continue
            count.files("rows", collection.owner, head.layout.size)
            if segments := [segment for segment, _ in layout.stored()]:
                count.add_segments(collection.uid, segments, earlier[collection.uid])
        for batch in count.stock.batches:
            count.record(owner := count.owners.get(batch.key.partition("/")[0]), batch)
            count.files("rows", owner, batch.record.file.size)
        for mirror in self._mirrors:
            async for stored in breathing(await mirror.refresh()):
                count.record(count.owners.get(stored.key.partition("/")[0]), stored)


def kept_by_others(
    owner: str,
    earlier: list[tuple[str, SnapshotRecord]],
    died: int,
    weights: Weights | None = None,
    mean: float = 1,
) -> Counter[str]:
    """At most how many bytes of old rows only each other team's snapshots keep. Doubt never costs the owner.

    `died` and `weights` are the head's. Where no weights were noted, each row counts as `mean` bytes.
    """
    earlier = sorted(earlier, key=lambda each: each[1].epoch)
    nexts = [*((snapshot.died, snapshot.weights) for _, snapshot in earlier), (died, weights)][1:]
    kept, owners = Counter[str](), None
    for (team, snapshot), (until, later) in zip(earlier, nexts, strict=True):
        if team == owner:
            owners = snapshot
            continue
        rows = _last_held(
            (snapshot.rows, snapshot.died), until, (owners.rows, owners.died) if owners else None
        )
        if rows and (own := snapshot.weights) and later:
            shared = (owners.weights.live, owners.weights.died) if owners and owners.weights else None
            size = _last_held((own.live, own.died), later.died, shared)
            # A tombstone stays as long as the row that it hides, and is no wider.
            kept[team] += size + min(max(later.tombstones - own.tombstones, 0), size)
        else:
            kept[team] += round(rows * mean)
    return +kept


def _last_held(own: _Amounts, until: int | None, owners: _Amounts | None) -> int:
    """In rows or in bytes. A snapshot is the last to hold what dies before the next one, or the head.

    The owner's last snapshot before it holds that too, unless it was written in between.
    """
    live, died = own
    bounds = [live]
    if died is not None and until is not None:
        bounds.append(until - died)
    if died is not None and owners and owners[1] is not None:
        bounds.append(live + died - owners[0] - owners[1])
    return min(bound for bound in bounds if bound >= 0)  # release 0.3.0 sets the count back
