"""Transfers whose reports quote rows, made without any files."""

import asyncio

from msgspec.structs import replace

from medoid.api.jobs import Failure
from medoid.api.transfers import SkippedRow
from medoid.catalog.transfers import DRIVERS, RUNNING, TRANSFERS, Transfer
from medoid.coordinator.transfers.run import Run
from tests.data.helpers import coordinator


def on_coordinator(cluster, act):
    async def run():
        async with coordinator(cluster) as data:
            await data.clock.refresh()
            return await act(data)

    return asyncio.run(run())


def running(cluster, collection, **facts):
    """A transfer that the test drives, and whose report quotes a row."""
    facts = {"kind": "import", "team": "admin", "transfer": f"of-{collection}", **facts}
    info = Transfer(collection=collection, started=0, **facts)

    async def begin(data):
        name = info.transfer
        records = [TRANSFERS.put(name, info), RUNNING.put(name, info.team), DRIVERS.put(name, "test")]
        await data.context.etcd.txn((), records)
        info.skipped = [SkippedRow(0, "quoted", "its vector is zero", None)]
        await Run(data, info).report()

    on_coordinator(cluster, begin)
    return info


def fail(cluster, info):
    failed = replace(info, state="failed", failure=Failure("quoted too", 400))
    on_coordinator(cluster, lambda data: Run(data, info).end(failed))


def quotes(cluster, info):
    return repr(cluster.client().transfer(info.transfer).poll()).count("quoted")
