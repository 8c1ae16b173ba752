"""Work on a snapshot that has no record of its own: it lasts only as long as its caller waits."""

import contextlib
import secrets
from collections.abc import AsyncGenerator, AsyncIterator, Mapping

import msgspec

from medoid.coordinator.context import Context
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.snapshots import Snapshot
from medoid.coordinator.jobs.admission import Admission
from medoid.coordinator.jobs.execution import Execution, Work, digest_of
from medoid.jobs.plan import ALGORITHM_VERSION
from medoid.jobs.request import Request, resolve
from medoid.jobs.tasks import Job, Kind, Output
from medoid.net.loops import SingleFlight
from medoid.rows.describe import Description
from medoid.rows.ipc import encode_table

_SYSTEM = ""  # no team has this name


class Queries:
    def __init__(self, context: Context, data: Data) -> None:
        self._context = context
        self._data = data
        self._admission = Admission()
        self._frames = SingleFlight[str]()

    @contextlib.asynccontextmanager
    async def execute(self, work: Work) -> AsyncIterator[Execution]:
        """Wait for this coordinator to have room, then set the work up."""
        pairs = sum(work.job.rows) * (work.job.request.k or work.job.attachments.get("ids", 0))
        async with (
            self._admission.place(work.team, len(work.job.rows), pairs),
            Execution(self._context, self._data, work) as execution,
        ):
            yield execution

    async def frame(self, snapshot: Snapshot) -> str:
        """The name of the blob with the snapshot's frame, which is made if it is not there yet."""
        name = f"frames/{snapshot.uid}/{snapshot.epoch}/{ALGORITHM_VERSION}"

        async def make() -> str:
            if await self._data.blobs.find(name) is None:
                output = await self._one(_SYSTEM, "frame", snapshot)
                await self._data.blobs.put(name, encode_table(output.table))
            return name

        return await self._frames.run(name, make)

    async def describe(self, team: str, snapshot: Snapshot) -> Description:
        return msgspec.msgpack.decode((await self._one(team, "describe", snapshot)).report, type=Description)

    async def stream(
        self,
        team: str,
        kind: Kind,
        snapshot: Snapshot,
        request: Request,
        lists: Mapping[str, tuple[str, int]],
    ) -> AsyncGenerator[Output, None]:
        """The outputs of a job's last stage. `lists` has the blob and the length of each list of IDs."""
        name = f"query-{secrets.token_hex(8)}"
        job = Job(
            kind=kind,
            request=resolve(request, kind, snapshot.schema),
            schema=snapshot.schema,
            rows=snapshot.rows,
            attachments={part: length for part, (_, length) in lists.items()},
        )
        blobs = {part: blob for part, (blob, _) in lists.items()}
        work = Work(id=name, team=team, digest=digest_of(name), job=job, snapshot=snapshot, attachments=blobs)
        async with self.execute(work) as execution:
            async for output in execution.outputs():
                yield output

    async def _one(self, team: str, kind: Kind, snapshot: Snapshot) -> Output:
        (output,) = [output async for output in self.stream(team, kind, snapshot, Request(), {})]
        return output
