"""One reading of what the catalog keeps, and of who still needs each snapshot."""

from collections import defaultdict
from dataclasses import dataclass

from medoid.catalog.data import BATCHES, DROPPED, HEADS, SNAPSHOTS, Batch, Dropped, File, Head, SnapshotRecord
from medoid.catalog.etcd import Etcd
from medoid.catalog.jobs import OUTLINES, Outline
from medoid.catalog.tables import Mirror, Stored
from medoid.net.loops import breathing


@dataclass(frozen=True, kw_only=True)
class Stock:
    revision: int
    """Every record that was written by then, and is still there, is listed. So may some deleted ones be."""
    blobs: list[Stored[File]]
    batches: list[Stored[Batch]]
    heads: dict[str, Head]
    dropped: list[Stored[Dropped | str]]
    snapshots: list[Stored[SnapshotRecord]]
    jobs: list[Stored[Outline]]
    cited_by: dict[str, set[str]]
    """For a snapshot's key, the teams whose results and running jobs name it."""


class Stocktaker:
    def __init__(self, store: Etcd, blobs: Mirror[File]) -> None:
        self._etcd = store
        self._blobs = blobs
        self._snapshots = Mirror(store, SNAPSHOTS)
        self._dropped = Mirror(store, DROPPED)
        self._jobs = Mirror(store, OUTLINES)

    async def take(self, exactly: bool = False) -> Stock:
        """If `exactly`, with no record that was deleted before the call."""
        revision = (await self._etcd.txn((), ())).revision
        batches = await BATCHES.scan(self._etcd)  # before the heads, so no row is in neither
        # In this order, an epoch that is neither the head nor named can never be named again.
        blobs = await self._blobs.refresh(exactly)
        heads = {head.key: head.record for head in await HEADS.scan(self._etcd)}
        snapshots = await self._snapshots.refresh(exactly)
        jobs, cited_by = await self._jobs.refresh(exactly), defaultdict(set)
        async for job in breathing(jobs):
            if job.record.info.state in ("running", "done"):
                cited_by[job.record.snapshot_key].add(job.record.info.team)
        return Stock(
            revision=revision,
            blobs=blobs,
            batches=batches,
            heads=heads,
            dropped=await self._dropped.refresh(),
            snapshots=snapshots,
            jobs=jobs,
            cited_by=dict(cited_by),
        )
