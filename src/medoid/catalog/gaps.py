"""What a restored catalog cannot know of its past.

A restore follows the latest roll within reach. No disk can prove that there was no later one: an old image of
it looks the same. So the time from that roll to the restore stays on record, and a roll from it that turns up
is news.
"""

import msgspec

from medoid.catalog.etcd import Etcd
from medoid.catalog.tables import InBackup, Table

Moment = tuple[float, int]
"""The cluster's clock, which a restore puts forward, and the catalog's revision."""


class Gap(msgspec.Struct, frozen=True):
    after: Moment
    before: int
    """The clock as the restore set it, which also tells one restore from another."""


GAPS = Table("restore-gaps", list[Gap], InBackup.REBUILT)
# uid: it may have rows that were purged, until its next purge
ASK_AGAIN = Table("purge-again/", bool, InBackup.REBUILT)
# uid: a late disk has shown a purge of it, which waits to be made again
MISSED = Table("missed-purges/", bool, InBackup.DROPPED)


async def read_gaps(store: Etcd, revision: int = 0) -> list[Gap]:
    return [gap for stored in await GAPS.get_many(store, [""], revision) for gap in stored.record]


def unknown_since(gaps: list[Gap], at: Moment, its_gaps: list[Gap]) -> Moment | None:
    """From when a roll, with that moment and those gaps, tells what a catalog with `gaps` never followed."""
    ours, its = {gap.before for gap in gaps}, {gap.before for gap in its_gaps}
    missed = [gap for gap in gaps if gap.before not in its and gap.after < at < (gap.before, 0)]
    return min((gap.after for gap in (*missed, *(g for g in its_gaps if g.before not in ours))), default=None)


def after_following(gaps: list[Gap], at: Moment, its_gaps: list[Gap]) -> list[Gap]:
    """What is left unknown, once such a roll has been followed too."""
    after = {gap.before: gap.after for gap in its_gaps}
    for gap in gaps:
        its = after.get(gap.before, at if at < (gap.before, 0) else gap.after)
        after[gap.before] = max(gap.after, its)
    return [Gap(after[before], before) for before in sorted(after)]
