"""What a roll that a restore has missed tells of backups: purges had mended whatever it holds."""

from collections.abc import Iterable, Mapping, Set
from typing import NamedTuple

from medoid.catalog import records
from medoid.catalog.holds import HOLDS, UNKNOWN, Identity, Label, decode_hold, latest, part_of
from medoid.catalog.purges import RECORD_KEY, Purge, ids_name
from medoid.coordinator.data.replicas import Replicas
from medoid.coordinator.data.roll import Roll
from medoid.coordinator.data.whereabouts import Whereabouts
from medoid.errors import Unavailable
from medoid.rows.ipc import decode_table


class MissedHolds(NamedTuple):
    others: dict[str, int]
    """For a label."""
    unread: list[str]
    """The backups among them whose holds are out of reach, and may have left a collection out."""


async def missed_holds(roll: Roll, held: Set[str], replicas: Replicas, places: Whereabouts) -> MissedHolds:
    """`held` has the parts of backups that are held already, and these need no word.

    A backup's ID is not enough: a restore with no roll holds only the collections that it found whole.
    """
    found, unread, until = dict[str, int](), [], int(roll.at[0]) + 1
    for backup, file in roll.under(HOLDS).items():
        try:
            label, files = decode_hold(await replicas.read(places.moved(file)))
        except Unavailable:
            unread.append(backup)
            found = latest(found, {backup: until})
        else:
            keys = [part_of(backup, uid) for uid in files] if label.is_given else [backup]
            found = latest(found, label.others, dict.fromkeys(keys, until))
    known = {backup for part in held if part_of(backup := part.partition("/")[0], UNKNOWN) not in held}
    others = {key: at for key, at in found.items() if key not in held and key not in known}
    return MissedHolds(others, [backup for backup in unread if backup in others])


async def missed_namesakes(
    roll: Roll,
    key: str,
    replicas: Replicas,
    places: Whereabouts,
    backups: Iterable[tuple[Label, Set[str]]],
    known: Mapping[str, Identity],
) -> set[str]:
    """The dropped collections that an unfinished purge may have waited for, having no part for them.

    Each backup comes with its collections, and `known` names some that labels do not.
    """
    uid, file = key.partition("/")[0], places.moved(roll.blobs[ids_name(key)])
    others = [(label, uids - {UNKNOWN}) for label, uids in backups if uid not in {*uids, *label.epochs}]
    try:
        record = (decode_table(await replicas.read(file)).schema.metadata or {}).get(RECORD_KEY)
    except Unavailable:  # only the list has the name, but a purge has parts for those that labels name
        return {each for label, uids in others if not label.collections for each in uids}
    if not record or (purge := records.decode(record, Purge)).part_of or purge.remade:
        return set()
    names = {each: its for label, _ in others for each, its in label.collections.items()} | dict(known)
    return {
        each
        for label, uids in others
        # One that is later than the roll is of a restore, which may have brought the collection back.
        if not (label.begun and purge.asked and purge.asked <= label.begun <= roll.at)
        for each in uids - set(purge.formers)
        if (its := names.get(each)) is None or (its.name, its.owner) == (purge.info.collection, purge.owner)
    }
