"""Frames. Snapshots with the same lowest rows share one, and one that is idle may be dropped."""

from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from medoid.catalog.data import BLOBS, SNAPSHOTS, File
from medoid.catalog.layout import digest_of, frame_name
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.snapshots import Snapshot
from medoid.errors import NotFound, Unavailable
from medoid.jobs.plan import ALGORITHM_VERSION
from medoid.jobs.tasks import Output
from medoid.net.loops import SingleFlight
from medoid.protocol.fetching import fetch
from medoid.rows.ipc import encode_table

Compute = Callable[[str, Snapshot], Awaitable[list[Output]]]
_OURS = f"{ALGORITHM_VERSION}-"


class Frames:
    def __init__(self, data: Data, compute: Compute) -> None:
        self._etcd = data.context.etcd
        self._blobs = data.blobs
        self._replicas = data.replicas
        self._peers = data.context.peers
        self._compute = compute
        self._flights = SingleFlight[str]()

    async def of(self, snapshot: Snapshot) -> str:
        """The name of the blob with the snapshot's frame, which is made unless one is in reach."""
        return await self._flights.run((snapshot.uid, snapshot.name), lambda: self._obtain(snapshot))

    async def _obtain(self, snapshot: Snapshot) -> str:
        key, frame, made = f"{snapshot.uid}/{snapshot.name}", "", None
        while stored := await SNAPSHOTS.get(self._etcd, key):
            known = stored.record.frame
            frame = frame or (known if known.startswith(_OURS) else await self._identify(snapshot))
            name, when = frame_name(snapshot.uid, frame), [SNAPSHOTS.unchanged(stored)]
            note = [] if frame == known else [SNAPSHOTS.put(key, replace(stored.record, frame=frame))]
            blob = await BLOBS.get(self._etcd, name)
            when.append(BLOBS.unchanged(blob) if blob else BLOBS.absent(name))
            if blob and await self._is_in_reach(blob.record):
                # Writing its record again tells expiry that it is in use.
                outcome = await self._etcd.txn(when, [*note, BLOBS.put(name, blob.record)])
            else:
                made = made or encode_table((await self._compute("frame", snapshot))[0].table)
                async with self._blobs.staged({name: made}) as (in_time, named):
                    outcome = await self._etcd.txn(when + in_time, note + named)
            if outcome.succeeded:
                return name
        raise NotFound(f"snapshot {snapshot.name!r} of {snapshot.collection!r} is gone")

    async def _is_in_reach(self, file: File) -> bool:
        await self._replicas.know([file])
        try:
            await fetch(self._peers, self._replicas.ref(file), sections=())
        except (Unavailable, NotFound):
            return False
        return True

    async def _identify(self, snapshot: Snapshot) -> str:
        return _OURS + digest_of([output.report for output in await self._compute("frame-input", snapshot)])
