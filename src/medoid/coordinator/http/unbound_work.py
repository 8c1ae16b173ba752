"""Work that does not stop by itself when its token is revoked, since release 0.5.0 took it or drives it."""

import contextlib

from medoid.api.operations import TokenInfo
from medoid.catalog.transfers import RUNNING
from medoid.coordinator.context import Context
from medoid.coordinator.jobs.service import Jobs
from medoid.coordinator.transfers.service import Transfers
from medoid.coordinator.upgrade import is_finished
from medoid.errors import NotFound, Unavailable


async def cancel_unbound(context: Context, jobs: Jobs, transfers: Transfers, revoked: TokenInfo) -> None:
    """That release recorded only the team, so all that the token may have started is cancelled."""
    all_drivers_look = await is_finished(context)

    def is_unbound(token: str, needs_write: bool) -> bool:
        if token:
            return token.startswith(revoked.id) and not all_drivers_look
        # Work of the cluster's secret has no token either.
        return revoked.team != "admin" and not (needs_write and revoked.role == "read")

    for job, running in (await jobs.catalog.running()).items():
        record = await jobs.catalog.get(job) if running.team == revoked.team else None
        if record and record.info.state == "running" and is_unbound(record.token, bool(record.info.save_as)):
            with contextlib.suppress(NotFound):
                await jobs.cancel(record)
    for each in await RUNNING.scan(context.etcd):
        if each.record == revoked.team:
            # Unless a driver may be an old one, a revocation does not wait for the nodes.
            with contextlib.suppress(NotFound, *[Unavailable] * all_drivers_look):
                info, request = await transfers.get(each.key), await transfers.request_of(each.key)
                if is_unbound(request.token, info.kind == "import"):
                    await transfers.cancel_alone(info)
