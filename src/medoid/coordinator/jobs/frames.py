"""Frames. Snapshots with the same sample share one, and one that is idle may be dropped."""

from collections.abc import Awaitable, Callable
from typing import Any

from msgspec.structs import replace

from medoid.catalog.data import BLOBS, SNAPSHOTS, File
from medoid.catalog.layout import frame_name
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.snapshots import Snapshot
from medoid.errors import NotFound, Unavailable
from medoid.jobs.plan import ALGORITHM_VERSION
from medoid.jobs.tasks import Output
from medoid.net.loops import SingleFlight
from medoid.protocol.fetching import fetch
from medoid.rows.ipc import encode_table
from medoid.storage.container import Bytes

Compute = Callable[[Snapshot, dict[str, Any]], Awaitable[list[Output]]]
_OURS = f"{ALGORITHM_VERSION}-"
_MOST_KNOWN = 64


async def out_of_reach(data: Data, snapshot: Snapshot) -> str | None:
    """Names a partition whose holders are all down."""
    down = {node.name for node in data.context.members.down()}
    for each in await data.snapshots.partitions(snapshot):
        if each.rows and each.holders and down.issuperset(each.holders):
            return f"partition {each.index} (on {', '.join(each.holders)}) is out of reach"
    return None


class Frames:
    def __init__(self, data: Data, compute: Compute) -> None:
        self._etcd = data.context.etcd
        self._blobs = data.blobs
        self._replicas = data.replicas
        self._peers = data.context.peers
        self._data = data
        self._compute = compute
        self._flights = SingleFlight[str]()

    async def of(self, snapshot: Snapshot) -> str:
        """The name of the blob with the snapshot's frame, which is made unless one is in reach."""
        return await self._flights.run((snapshot.uid, snapshot.name), lambda: self._obtain(snapshot))

    async def _obtain(self, snapshot: Snapshot) -> str:
        key, frame = f"{snapshot.uid}/{snapshot.name}", ""
        made: Bytes = b""
        while stored := await SNAPSHOTS.get(self._etcd, key):
            known = stored.record.frame
            if not (frame := frame or known).startswith(_OURS):
                frame, made = await self._make(snapshot, await self._recent(snapshot))
            name, when = frame_name(snapshot.uid, frame), [SNAPSHOTS.unchanged(stored)]
            note = [] if frame == known else [SNAPSHOTS.put(key, replace(stored.record, frame=frame))]
            blob = await BLOBS.get(self._etcd, name)
            when.append(BLOBS.unchanged(blob) if blob else BLOBS.absent(name))
            if blob and await self._is_in_reach(blob.record):
                # Writing its record again tells expiry that it is in use.
                outcome = await self._etcd.txn(when, [*note, BLOBS.put(name, blob.record)])
            else:
                # A job that must wait for a partition says so. The frame's holders may be back by then too.
                if blob and not made and (away := await out_of_reach(self._data, snapshot)):
                    raise Unavailable(away)
                made = made or (await self._make(snapshot, []))[1]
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

    async def _recent(self, snapshot: Snapshot) -> list[str]:
        ours = frame_name(snapshot.uid, _OURS)
        blobs = sorted(await BLOBS.scan(self._etcd, ours), key=lambda each: each.revision)
        return [each.key.removeprefix(ours) for each in blobs[-_MOST_KNOWN:]]

    async def _make(self, snapshot: Snapshot, known: list[str]) -> tuple[str, Bytes]:
        """Its name and, unless its sample has one of the `known` digests, its bytes."""
        (output,) = await self._compute(snapshot, {"known": known})
        digest = output.report.decode()
        return _OURS + digest, b"" if digest in known else encode_table(output.table)
