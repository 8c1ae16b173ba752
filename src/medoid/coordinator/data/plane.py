"""The data plane's parts, wired together."""

import asyncio

from medoid.api.operations import Health
from medoid.catalog.clock import Clock
from medoid.coordinator import upgrade
from medoid.coordinator.context import Context
from medoid.coordinator.data.collections import Collections
from medoid.coordinator.data.fencing.roll import Rolls
from medoid.coordinator.data.imports.commit import Commits
from medoid.coordinator.data.imports.earlier import notes_of_earlier
from medoid.coordinator.data.imports.erasing import StageEraser
from medoid.coordinator.data.imports.known_files import KnownFiles
from medoid.coordinator.data.imports.service import Imports
from medoid.coordinator.data.layouts import Layouts
from medoid.coordinator.data.quota import Quota
from medoid.coordinator.data.replicas.blobs import Blobs
from medoid.coordinator.data.replicas.files import Replicas
from medoid.coordinator.data.search import Search
from medoid.coordinator.data.snapshots import Snapshots
from medoid.coordinator.data.usage import RECORD_EVERY, Usage
from medoid.coordinator.data.writes.backlog import Backlog
from medoid.coordinator.data.writes.intake import Intake
from medoid.coordinator.data.writes.sealer import Sealer
from medoid.coordinator.data.writes.tombstones import Tombstones
from medoid.net.loops import every


class Data:
    def __init__(self, context: Context) -> None:
        self.context = context
        self.clock = clock = Clock(context.etcd, context.lease, context.members.refresh)
        self.quota = quota = Quota(context, clock)
        self.usage = Usage(context)
        self.replicas = replicas = Replicas(context, clock)
        backlog = Backlog(context.etcd)
        self.layouts = Layouts(context, replicas)
        self.sealer = Sealer(context, clock, backlog, replicas, self.layouts)
        self.collections = Collections(context.etcd, clock, quota)
        self.search = Search(context.peers, replicas, self.layouts)
        tombstones = Tombstones(context.etcd, quota, self.sealer, self.search)
        self.intake = Intake(context, clock, replicas, backlog, self.collections, quota, tombstones)
        self.imports = Imports(
            context, clock, self.layouts, self.sealer, quota, self.search, self.intake.overtaking
        )
        self.stages = StageEraser(context, clock, replicas, self.layouts, self.sealer, self.search)
        self.commits = Commits(context, clock, replicas, self.layouts, self.sealer, quota, self.stages)
        self.known_files = KnownFiles(context.etcd, quota)
        self.blobs = Blobs(context.etcd, clock, replicas)
        self.snapshots = Snapshots(
            context, clock, replicas, self.layouts, self.sealer, self.blobs, self.collections, quota
        )
        self.rolls = Rolls(context, clock, replicas)

    async def health(self) -> Health:
        doubts = await self.context.members.doubts() + await upgrade.shut_out(self.context)
        notes = [*self.quota.notes(), *await notes_of_earlier(self.context.etcd)]
        return Health(problems=doubts, notes=notes, gauges=list(self.quota.gauges()))

    async def background(self) -> None:
        await asyncio.gather(
            every(1, self.clock.refresh),
            upgrade.watch(self.context),
            every(1, self.quota.refresh),
            every(RECORD_EVERY, self.usage.record),
            every(1, self.context.members.date_drains),
            every(0.5, self.sealer.seal_what_is_due),
            every(2, self.sealer.release_strays),
        )
