"""What must wait while processes of release 0.1.0 are part of the cluster."""

from medoid.api.operations import some_of
from medoid.catalog.coordinators import FIRST_ALGORITHM, of_first_release
from medoid.coordinator.context import Context
from medoid.errors import Conflict


async def not_upgraded(context: Context, nodes: bool = False) -> list[str]:
    """The coordinators, and with `nodes` those too, that last ran 0.1.0. One that is down may come back."""
    names = await of_first_release(context.etcd)
    if nodes:
        await context.members.refresh()
        names += [each.name for each in context.members.nodes.values() if each.algorithm == FIRST_ALGORITHM]
    return names


async def require_upgraded(context: Context, what: str, nodes: bool = False) -> None:
    if names := await not_upgraded(context, nodes):
        raise Conflict(
            f"{what} must wait until the upgrade is finished, and release 0.1.0 still runs on "
            f"{some_of(names)}. If one is gone for good, forget it with `medoid nodes remove NAME`"
        )
