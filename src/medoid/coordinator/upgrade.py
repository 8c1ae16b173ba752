"""What must wait while processes of an earlier release are part of the cluster."""

from medoid.api.operations import some_of
from medoid.catalog import coordinators
from medoid.catalog.least_release import LEAST_RELEASE
from medoid.coordinator.context import Context
from medoid.errors import Conflict

# A process tells its release only by its algorithm's version. These are the least that each release reports.
RELEASE_0_3 = 3
RELEASE_0_4 = 4


async def not_upgraded(context: Context, least: int, nodes: bool = False) -> list[str]:
    """The coordinators, and with `nodes` those too, that last ran a release before `least`.

    One that is down may come back.
    """
    versions = [(each.name, each.algorithm) for each in await coordinators.list_all(context.etcd)]
    if nodes:
        await context.members.refresh()
        versions += [(each.name, each.algorithm) for each in context.members.nodes.values()]
    return [name for name, version in versions if version < least]


async def require_upgraded(context: Context, what: str, least: int, nodes: bool = False) -> None:
    if names := await not_upgraded(context, least, nodes):
        raise Conflict(
            f"{what} must wait until the upgrade is finished, and an earlier release still runs on "
            f"{some_of(names)}. If one is gone for good, forget it with `medoid nodes remove NAME`"
        )


async def shut_out(context: Context) -> list[str]:
    """For `status`: the processes that have gone back since the upgrade was finished."""
    least = await LEAST_RELEASE.get(context.etcd, "")
    if least and (names := await not_upgraded(context, least.record, nodes=True)):
        return [f"An earlier release than the cluster's data needs last ran on {some_of(names)}: upgrade it."]
    return []


class Finished:
    """Whether every process has been upgraded to a release. Once this says so, none can go back."""

    def __init__(self, context: Context, least: int) -> None:
        self._context = context
        self._least = least
        self._known = False

    async def __call__(self) -> bool:
        context = self._context
        while not self._known:
            if (least := await LEAST_RELEASE.get(context.etcd, "")) and least.record >= self._least:
                self._known = True
            elif await not_upgraded(context, self._least, nodes=True):
                return False
            else:
                await context.members.shut_out_before(self._least)
        return True
