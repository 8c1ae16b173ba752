"""What a roll that a restore has missed tells of backups: purges had mended whatever it holds."""

from collections.abc import Set
from typing import NamedTuple

from medoid.catalog.holds import HOLDS, UNKNOWN, decode_hold, latest, part_of
from medoid.coordinator.data.replicas import Replicas
from medoid.coordinator.data.roll import Roll
from medoid.coordinator.data.whereabouts import Whereabouts
from medoid.errors import Unavailable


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
