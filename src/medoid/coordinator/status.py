"""Find out what is up and what is wrong."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence

from medoid.api.operations import Health, Process, Status
from medoid.catalog import coordinators
from medoid.coordinator.context import Context
from medoid.errors import Error

Check = Callable[[], Awaitable[Health]]


async def survey(context: Context, checks: Sequence[Check]) -> Status:
    await context.members.refresh()
    processes = [
        Process(name=known.name, role="coordinator", machine=known.machine, url=known.url, up=False)
        for known in await coordinators.list_all(context.etcd)
    ] + [
        Process(name=node.name, role="node", machine=node.machine, url=node.url, up=False)
        for node in context.members.nodes.values()
    ]
    answers = await asyncio.gather(*(context.peers.probe(process.url) for process in processes))
    for process, up in zip(processes, answers, strict=True):
        process.up = up
    parts = await asyncio.gather(*map(_run, checks))
    problems = [line for part in parts for line in part.problems]
    return Status(
        healthy=all(answers) and not problems,
        problems=problems,
        notes=[line for part in parts for line in part.notes],
        gauges=[gauge for part in parts for gauge in part.gauges],
        processes=processes,
    )


async def _run(check: Check) -> Health:
    try:
        return await check()
    except Error as error:
        return Health(problems=[str(error)])
