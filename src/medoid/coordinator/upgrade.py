"""The gate: nothing is stored in a release's format while a process could not read it.

Each gate names the release that it waits for, and is deleted in the release after that.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable

from medoid.api.operations import some_of
from medoid.catalog import coordinators, etcd, records
from medoid.catalog.clock import TIME
from medoid.catalog.etcd import Compare
from medoid.catalog.least_release import LEAST_RELEASE, shut_out_before
from medoid.coordinator.context import Context
from medoid.coordinator.members import NODES
from medoid.errors import Conflict, Error
from medoid.net.loops import every
from medoid.net.peers import Peers
from medoid.protocol.nodes import NodeInfo
from medoid.protocol.release import LEAST_BESIDE, RELEASE, WHICH_RELEASE

log = logging.getLogger(__name__)


def is_known_finished(context: Context, *, to: int) -> bool:
    """Like `is_finished`, without a read. Its yes may come a second late, but never too soon."""
    return context.members.least_release >= to


async def is_finished(context: Context, *, to: int) -> bool:
    """Whether its format may be written. Once this says so, no earlier release is let in again."""
    return not await _finish(context, to)


async def require_finished(context: Context, what: str, *, to: int) -> None:
    """For a request that cannot be carried out in the earlier format."""
    if earlier := await _finish(context, to):
        raise Conflict(
            f"{what} must wait until the upgrade is finished, and an earlier release still runs on "
            f"{some_of(earlier)}. If one is gone for good, forget it with `medoid nodes remove NAME`"
        )


async def watch(context: Context) -> None:
    await every(1, lambda: is_finished(context, to=RELEASE))


async def shut_out_the_earliest(context: Context, cancel_work: Callable[[], Awaitable[None]]) -> None:
    """A coordinator does nothing else until this returns. It raises if the upgrade cannot be a rolling one.

    Releases before the last are shut out only once they have stopped, so a cluster that is rolled by mistake
    goes on.
    """
    cause = ""
    while True:
        running = []
        try:
            await context.members.refresh()
            if is_known_finished(context, to=LEAST_BESIDE):
                return
            if not (running := await _too_early(context)):
                await cancel_work()
                if not await is_finished(context, to=RELEASE):
                    await _raise_least(context, LEAST_BESIDE, [])
                continue
        except (Error, OSError) as error:  # the catalog may not be up yet
            if cause != (cause := str(error)):
                log.info("waiting to start: %s", cause)
        if running:
            raise Conflict(
                f"a release before 0.{LEAST_BESIDE}.0 still runs on {some_of(running)}, and cannot run "
                "beside this one. Stop every process of the cluster before you start any of this release"
            )
        await asyncio.sleep(0.1)


async def _too_early(context: Context) -> list[str]:
    others: list[coordinators.CoordinatorInfo | NodeInfo] = [
        each for each in await coordinators.list_all(context.etcd) if each.url != context.config.url
    ]
    others += [stored.record for stored in await NODES.scan(context.etcd)]
    asked = {each.name: each.url for each in others if each.url and each.release < LEAST_BESIDE}
    answers = await asyncio.gather(*(_runs_an_earlier(context.peers, url) for url in asked.values()))
    return [name for name, answer in zip(asked, answers, strict=True) if answer]


async def _runs_an_earlier(peers: Peers, url: str) -> bool:
    """The record's address may have a process of this release by now, which has yet to say so."""
    if not await peers.probe(url):
        return False
    try:
        return await peers.call(url, WHICH_RELEASE, None) < LEAST_BESIDE
    except Error:  # it has no such call, unless it has only just stopped
        return await peers.probe(url)


async def _finish(context: Context, to: int) -> list[str]:
    """Pass every gate that can be, and name who holds this one shut. One that is down may come back."""
    members = context.members
    while not is_known_finished(context, to=to):
        _, revision, (known,) = await context.etcd.txn((), [coordinators.read_all()])
        await members.refresh()
        if is_known_finished(context, to=to):
            break
        processes: list[coordinators.CoordinatorInfo | NodeInfo] = [
            *coordinators.decode_all(known),
            *members.nodes.values(),
        ]
        least = min([RELEASE, *(each.release for each in processes)])
        if least <= max(members.least_release, LEAST_BESIDE):
            return [each.name for each in processes if each.release < to]
        await _raise_least(context, least, [members.as_read(), coordinators.none_announced_after(revision)])
    return []


async def _raise_least(context: Context, release: int, when: list[Compare]) -> None:
    """The clock changes its format in the same step. Nothing happens if either has just been written."""
    least, time = (await context.etcd.txn((), [LEAST_RELEASE.read(""), TIME.read("")])).reads
    if all(LEAST_RELEASE.decode(each).record < release for each in least):
        unchanged = [
            etcd.at_revision(table.prefix, found[0].revision if found else 0)
            for table, found in ((LEAST_RELEASE, least), (TIME, time))
        ]
        clock = [etcd.put(each.key, records.encode(TIME.decode(each).record, release)) for each in time]
        await shut_out_before(context.etcd, release, [*when, *unchanged], clock)


async def shut_out(context: Context) -> list[str]:
    """For `status`: the processes that have gone back since the upgrade was finished."""
    await context.members.refresh()
    known: list[coordinators.CoordinatorInfo | NodeInfo] = [
        *await coordinators.list_all(context.etcd),
        *context.members.nodes.values(),
    ]
    if names := [each.name for each in known if each.release < context.members.least_release]:
        return [f"An earlier release than the cluster's data needs last ran on {some_of(names)}: upgrade it."]
    return []
