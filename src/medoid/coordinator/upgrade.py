"""The gate: nothing is stored in this release's format while a process could not read it."""

from medoid.api.operations import some_of
from medoid.catalog import coordinators, etcd, records
from medoid.catalog.clock import TIME
from medoid.catalog.least_release import LEAST_RELEASE, shut_out_earlier
from medoid.coordinator.context import Context
from medoid.errors import Conflict
from medoid.protocol.release import RELEASE

RELEASE_0_3 = 3
RELEASE_0_4 = 4


def is_known_finished(context: Context) -> bool:
    """Like `is_finished`, without a read. Its yes may come a second late, but never too soon."""
    return context.members.least_release >= RELEASE


async def is_finished(context: Context) -> bool:
    """Whether the new format may be written. Once this says so, no earlier release is let in again."""
    return not await _finish(context)


async def require_finished(context: Context, what: str) -> None:
    """For a request that cannot be carried out in the earlier format."""
    _refuse(what, await _finish(context))


async def _finish(context: Context) -> list[str]:
    """Pass the gate, or name the processes that hold it shut. One that is down may come back."""
    store, members = context.etcd, context.members
    while not is_known_finished(context):
        outcome = await store.txn((), [LEAST_RELEASE.read(""), TIME.read(""), coordinators.read_all()])
        least, time, known = outcome.reads
        await members.refresh()
        if is_known_finished(context):
            break
        if earlier := [each.name for each in coordinators.decode_all(known) if each.release < RELEASE]:
            return earlier
        await members.learn_releases()
        if earlier := [node.name for node in members.nodes.values() if node.release < RELEASE]:
            return earlier
        when = [
            members.as_read(),
            coordinators.none_announced_after(outcome.revision),
            etcd.at_revision(LEAST_RELEASE.prefix, least[0].revision if least else 0),
            etcd.at_revision(TIME.prefix, time[0].revision if time else 0),
        ]
        clock = [
            etcd.put(each.key, records.encode(TIME.decode(each).record, records.FORMAT)) for each in time
        ]
        await shut_out_earlier(store, when, clock)
    return []


def _refuse(what: str, earlier: list[str]) -> None:
    if earlier:
        raise Conflict(
            f"{what} must wait until the upgrade is finished, and an earlier release still runs on "
            f"{some_of(earlier)}. If one is gone for good, forget it with `medoid nodes remove NAME`"
        )


async def not_upgraded(context: Context, least: int, nodes: bool = False) -> list[str]:
    """The coordinators, and with `nodes` those too, that last ran a release before `least`."""
    releases = [(each.name, each.release) for each in await coordinators.list_all(context.etcd)]
    if nodes:
        await context.members.refresh()
        releases += [(each.name, each.release) for each in context.members.nodes.values()]
    return [name for name, release in releases if release < least]


async def require_upgraded(context: Context, what: str, least: int, nodes: bool = False) -> None:
    _refuse(what, await not_upgraded(context, least, nodes))


async def shut_out(context: Context) -> list[str]:
    """For `status`: the processes that have gone back since the upgrade was finished."""
    least = await LEAST_RELEASE.get(context.etcd, "")
    if least and (names := await not_upgraded(context, least.record, nodes=True)):
        return [f"An earlier release than the cluster's data needs last ran on {some_of(names)}: upgrade it."]
    return []


class Finished:
    """Whether no process of a release before `least` can join any more."""

    def __init__(self, context: Context, least: int) -> None:
        self._context = context
        self._least = least

    async def __call__(self) -> bool:
        return self._context.members.least_release >= self._least or await is_finished(self._context)
