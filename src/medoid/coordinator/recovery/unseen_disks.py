"""After a restore that kept every file, keeping those of the disks that it did not see as well.

Such a restore had no roll that is sure to be the last, so any file may be that of a backup that it missed.
"""

from msgspec.structs import replace

from medoid.catalog import foreign
from medoid.catalog.backups import RESTORE
from medoid.catalog.data import BLOBS
from medoid.catalog.holds import HOLDS, UNKNOWN, decode_hold, encode_hold
from medoid.coordinator.data.fencing.whereabouts import disk_of
from medoid.coordinator.data.plane import Data
from medoid.coordinator.upkeep.held import Held, HeldFiles
from medoid.coordinator.upkeep.survey import Listing, Survey
from medoid.errors import Unavailable


async def keep_unseen(data: Data, held: HeldFiles, survey: Survey, listing: Listing) -> set[str]:
    """Returns the nodes that must keep all their files for now."""
    if not await RESTORE.get(data.context.etcd, ""):
        return set()
    if listing.holds_unreadable:
        return set(survey.nodes)
    guesses = [each for each in await held.read() if each.is_guess]
    return set[str]().union(*[await _widen(data, survey, guess, listing) for guess in guesses])


async def _widen(data: Data, survey: Survey, guess: Held, listing: Listing) -> set[str]:
    """Have a hold keep the unlisted files of the disks that it has not seen. Returns those nodes."""
    store, seen = data.context.etcd, set(guess.label.disks)
    unseen = {name for name, node in survey.nodes.items() if disk_of(node) not in seen}
    shown = [name for name in unseen if survey.holdings[name].answers]
    if shown and (stored := await BLOBS.get(store, HOLDS + guess.backup)):
        label, files = decode_hold(await data.replicas.read(stored.record))
        writers = {listing.catalog, *listing.abandoned}
        names = {n for node in shown for n in survey.holdings[node].names if foreign.writer(n) in writers}
        names.difference_update(each.file.name for each in listing.files)
        disks = sorted(seen.union(disk_of(survey.nodes[name]) for name in shown))
        wider = encode_hold(
            replace(label, disks=disks), files | {UNKNOWN: names.union(files.get(UNKNOWN, ()))}
        )
        async with data.blobs.staged({stored.key: wider}) as (in_time, named):
            if not (await store.txn([BLOBS.unchanged(stored), *in_time], named)).succeeded:
                raise Unavailable(f"the list of the files of backup {guess.backup} has just changed")
        await data.rolls.publish()
    return unseen
