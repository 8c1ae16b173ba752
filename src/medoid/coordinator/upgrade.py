"""What must wait while processes of an earlier release are part of the cluster."""

from medoid.api.operations import some_of
from medoid.catalog import coordinators
from medoid.coordinator.context import Context
from medoid.errors import Conflict
from medoid.jobs.plan import ALGORITHM_VERSION


async def not_upgraded(context: Context, nodes: bool = False) -> list[str]:
    """The coordinators, and with `nodes` those too, that last ran one. One that is down may come back."""
    versions = [(each.name, each.algorithm) for each in await coordinators.list_all(context.etcd)]
    if nodes:
        await context.members.refresh()
        versions += [(each.name, each.algorithm) for each in context.members.nodes.values()]
    return [name for name, version in versions if version < ALGORITHM_VERSION]


async def require_upgraded(context: Context, what: str, nodes: bool = False) -> None:
    if names := await not_upgraded(context, nodes):
        raise Conflict(
            f"{what} must wait until the upgrade is finished, and an earlier release still runs on "
            f"{some_of(names)}. If one is gone for good, forget it with `medoid nodes remove NAME`"
        )
