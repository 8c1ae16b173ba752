"""One reading of what the catalog keeps, and of who still needs each snapshot."""

from dataclasses import dataclass

from medoid.catalog.data import BATCHES, DROPPED, HEADS, Batch, Dropped, File, Head, SnapshotRecord
from medoid.catalog.etcd import Etcd
from medoid.catalog.jobs import OUTLINES, Outline, snapshot_keys
from medoid.catalog.tables import Mirror, Stored
from medoid.catalog.usage import ADMITTED, LAST_ADMITTED, Held
from medoid.net.loops import breathing


@dataclass(frozen=True, kw_only=True)
class Stock:
    revision: int
    """Every record that was written by then, and is still there, is listed."""
    blobs: list[Stored[File]]
    batches: list[Stored[Batch]]
    heads: dict[str, Head]
    dropped: list[Stored[Dropped | str]]
    snapshots: list[Stored[SnapshotRecord]]
    jobs: list[Stored[Outline]]
    cited_by: dict[str, tuple[str, ...]]
    """For a snapshot's key, the teams whose results and running jobs name it."""
    kept_by: dict[str, set[str]]
    """Those of them that keep such a job, so that the snapshot cannot be deleted."""
    orphans: list[Stored[Held]]
    """The claims of coordinators that were gone by `revision`."""


class Stocktaker:
    def __init__(self, store: Etcd, blobs: Mirror[File], snapshots: Mirror[SnapshotRecord]) -> None:
        self._etcd = store
        self._blobs = blobs
        self._snapshots = snapshots
        self._dropped = Mirror(store, DROPPED)
        self._jobs = Mirror(store, OUTLINES)

    async def take(self) -> Stock:
        claims = await self._etcd.txn((), [ADMITTED.read_under(""), LAST_ADMITTED.read_under("")])
        living = {ADMITTED.decode(entry).key for entry in claims.reads[0]}
        batches = await BATCHES.scan(self._etcd)  # before the heads, so no row is in neither
        # In this order, an epoch that is neither the head nor named can never be named again.
        blobs = await self._blobs.refresh()
        heads = {head.key: head.record for head in await HEADS.scan(self._etcd)}
        snapshots = await self._snapshots.refresh()
        jobs, cited_by = await self._jobs.refresh(), dict[str, tuple[str, ...]]()
        kept_by = dict[str, set[str]]()
        async for job in breathing(jobs):
            if job.record.info.state in ("running", "done"):
                for key in snapshot_keys(job.record):
                    if (team := job.record.info.team) not in (teams := cited_by.get(key, ())):
                        cited_by[key] = (*teams, team)
                    if job.record.info.kept:
                        kept_by.setdefault(key, set()).add(team)
        return Stock(
            revision=claims.revision,
            blobs=blobs,
            batches=batches,
            heads=heads,
            dropped=await self._dropped.refresh(),
            snapshots=snapshots,
            jobs=jobs,
            cited_by=cited_by,
            kept_by=kept_by,
            orphans=[each for each in map(LAST_ADMITTED.decode, claims.reads[1]) if each.key not in living],
        )
