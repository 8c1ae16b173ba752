"""Which three machines have etcd's seats, and which stand by as spares.

etcd's own list of members cannot be changed by compare-and-swap. So a change is first decided in this
record, and then any keeper carries it out. The roster names a newcomer only once the old seat is gone.
"""

import msgspec

from medoid.catalog.etcd import OWN, Etcd
from medoid.catalog.member.config import client_url
from medoid.catalog.member.notice import BUSY
from medoid.catalog.tables import InBackup, Table
from medoid.net.addresses import Address


class Handover(msgspec.Struct, frozen=True):
    leaving: Address
    coming: Address


class Roster(msgspec.Struct, frozen=True):
    members: tuple[Address, ...]
    epoch: int = 0
    """Grows with each change of members. At 0, they are only what a machine's options say."""
    cluster: str = ""
    """etcd's ID for the cluster. A record that was copied in from another one does not count."""
    handover: Handover | None = None

    def others(self, member: Address) -> list[Address]:
        return [each for each in self.members if each != member]

    def is_kin(self, other: "Roster") -> bool:
        """Whether a disk with this roster can be of use beside one with the other.

        Up to release 0.3.0 a catalog that was founded again had the lost one's ID, and only a far later
        epoch. A member that keeps up is never two behind, since each change of seats waits for it.
        """
        if not (self.cluster and other.cluster):
            return True
        is_near = not (self.epoch and other.epoch) or abs(self.epoch - other.epoch) <= 1
        return self.cluster == other.cluster and is_near

    def after(self, handover: Handover) -> "Roster":
        return Roster((*self.others(handover.leaving), handover.coming), self.epoch + 1, self.cluster)


class Deputies(msgspec.Struct, frozen=True):
    """One of these spares must be told of whatever the member misses. See `deputies`."""

    member: Address
    spares: tuple[Address, ...]


DEPUTIES = Table(OWN + "deputies/", Deputies, InBackup.REBUILT)  # the member's name
ROSTER = Table("etcd-roster", Roster, InBackup.REBUILT)
SPARES = Table("etcd-spares/", Address, InBackup.REBUILT)  # name; leased to the spare


async def follow(store: Etcd) -> None:
    """Have a client call the members of the moment, and leave one that is about to stall."""
    roster, busy = await store.glance([ROSTER.read(""), BUSY.read("")])
    if stored := ROSTER.one(roster):
        store.prefer([client_url(member) for member in stored.record.members])
    if notice := BUSY.one(busy):
        store.leave(client_url(notice.record))
