"""Work that was running when a release before the last was stopped. No revocation would stop it."""

import contextlib

from medoid.catalog.transfers import RUNNING
from medoid.coordinator.context import Context
from medoid.coordinator.jobs.service import Jobs
from medoid.coordinator.transfers.service import Transfers
from medoid.coordinator.upgrade import is_known_finished
from medoid.errors import NotFound
from medoid.protocol.release import LEAST_BESIDE


async def cancel_old_work(context: Context, jobs: Jobs, transfers: Transfers) -> None:
    """Those releases recorded only its team, and not its token. If this raises, it must be called again."""
    names, running = await jobs.catalog.running(), await RUNNING.scan(context.etcd)
    await context.members.refresh()
    if is_known_finished(context, to=LEAST_BESIDE):  # another coordinator has done this, and takes new work
        return
    for name in names:
        if (record := await jobs.catalog.get(name)) and record.info.state == "running":
            with contextlib.suppress(NotFound):
                await jobs.cancel(record)
    for each in running:
        with contextlib.suppress(NotFound):
            await transfers.cancel_alone(await transfers.get(each.key))
