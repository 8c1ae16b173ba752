"""The other catalogs whose files are on the nodes. Restores leave one catalog's under several names."""

import contextlib

from medoid.catalog import foreign, records
from medoid.catalog.backups import LEAP
from medoid.catalog.holds import HOLDS, decode_hold
from medoid.catalog.rolls import Roll, is_roll
from medoid.coordinator.data.generations import tell
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.whereabouts import read_named, whereabouts
from medoid.errors import Error
from medoid.protocol.generations import highest


async def lost_catalogs(data: Data) -> dict[str, set[str]]:
    """By the name that its backups bear, all the names under which each has files."""
    places, rolls = await whereabouts(data.context), []
    await data.clock.refresh()
    own = {data.clock.time.catalog, *await foreign.abandoned(data.context.etcd)}
    if not (with_rows := foreign.catalogs_with_rows(places) - own):
        return {}
    for name in filter(is_roll, places):
        with contextlib.suppress(Error, ValueError):
            _, content = await read_named(data.context, data.replicas, name, places[name])
            rolls.append(records.decode(content, Roll))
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
