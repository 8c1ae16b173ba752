"""The other catalogs whose files are on the nodes. Restores leave one catalog's under several names."""

import contextlib
from collections.abc import Collection

from medoid.api.operations import some_of
from medoid.catalog import foreign, records
from medoid.catalog.backups import LEAP
from medoid.catalog.holds import HOLDS, decode_hold
from medoid.catalog.rolls import Roll, is_roll
from medoid.coordinator.data.fencing.generations import tell, vouching
from medoid.coordinator.data.fencing.location import Folder
from medoid.coordinator.data.fencing.roll import latest_roll
from medoid.coordinator.data.fencing.whereabouts import Whereabouts, read_named, whereabouts
from medoid.coordinator.data.plane import Data
from medoid.errors import Error
from medoid.protocol.copies import QUORUM
from medoid.protocol.generations import highest
from medoid.storage.container import Damaged


async def lost_catalogs(data: Data) -> dict[str, set[str]]:
    """By the name that its backups bear, all the names under which each has files."""
    places = await whereabouts(data.context)
    await data.clock.refresh()
    own = {data.clock.time.catalog, *await foreign.abandoned(data.context.etcd)}
    if not (with_rows := foreign.catalogs_with_rows(places) - own):
        return {}
    rolls = await _rolls_on_nodes(data, places)
    owners: dict[str, str] = {}  # the rolls tell of catalogs that were lost before release 0.5.0
    for roll in sorted(rolls, key=lambda roll: roll.at, reverse=True):
        is_restored = roll.at[0] >= LEAP
        if is_restored and roll.catalog not in own and roll.catalog not in owners:
            writers = {roll.catalog, *roll.stand_ins}
            for file in roll.under(HOLDS).values():  # release 0.3.0 named no stand-ins
                with contextlib.suppress(Error):
                    hold = decode_hold(await data.replicas.read(places.moved(file)))
                    writers.update(foreign.writer(name) for names in hold.files.values() for name in names)
            owners = dict.fromkeys(writers - own, roll.catalog) | owners
    for name, generation in highest(*(await tell(data.context, {}, places.answered)).values()).items():
        if generation.owner and own.isdisjoint([name, generation.owner]):
            owners[name] = generation.owner
    lost = {owners.get(name, name) for name in with_rows}
    return {catalog: {catalog, *(name for name in owners if owners[name] == catalog)} for catalog in lost}


async def _rolls_on_nodes(data: Data, places: Whereabouts) -> list[Roll]:
    rolls = []
    for name in filter(is_roll, places):
        with contextlib.suppress(Error, ValueError):
            _, content = await read_named(data.context, data.replicas, name, places[name])
            rolls.append(records.decode(content, Roll))
    return rolls


def may_run_on(roll: Roll, untold: Collection[str], has_location: bool) -> list[str]:
    """Why its catalog could go on acknowledging writes, if it is cut off or is started again."""
    machines = len({node.machine for node in roll.nodes})
    if len(untold) < vouching(machines, has_location):
        return []
    return [
        f"the lost catalog could acknowledge writes on the machines {some_of(sorted(untold))}: start their "
        "nodes and try again, or stop its etcd members and coordinators for good and add --stopped"
    ]


async def may_outlive_abandon(data: Data, names: list[str], folder: Folder | None) -> list[str]:
    """As `may_run_on`, for the catalog with those names. Only a roll tells which machines it had."""
    places, kept = await whereabouts(data.context), None
    with contextlib.suppress(Damaged):
        kept = await latest_roll(folder.files) if folder else None
    holders = {node for name, showing in places.items() if foreign.writer(name) in names for node in showing}
    if not kept and len({node.machine for node in places.answered if node.name in holders}) < QUORUM:
        return []  # a disk that has come from another cluster, which loses nothing by this
    rolls = [kept[1]] if kept else await _rolls_on_nodes(data, places)
    roll = max((each for each in rolls if each.catalog == names[0]), key=lambda each: each.at, default=None)
    if roll is None or not roll.nodes:  # one on the nodes may only say where the whole one is
        return [
            "nothing within reach says which machines the lost catalog had, so it could acknowledge writes "
            "on others: start the coordinators with its recovery location, or stop its etcd members and "
            "coordinators for good and add --stopped"
        ]
    return may_run_on(roll, {node.machine for node in places.absent(roll.nodes, names)}, bool(kept))
