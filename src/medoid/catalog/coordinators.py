"""The coordinators that have started and not been told to stop, so that status can name one that is down."""

from medoid.catalog import etcd, records
from medoid.catalog.etcd import Compare, Entry, Etcd
from medoid.catalog.tables import InBackup, Table
from medoid.protocol.release import StatesRelease


class CoordinatorInfo(StatesRelease, frozen=True):
    name: str
    machine: str
    url: str


_COORDINATORS = Table("known-coordinators/", CoordinatorInfo, InBackup.REBUILT).prefix


async def announce(store: Etcd, info: CoordinatorInfo) -> None:
    key, value = _COORDINATORS + info.name, records.encode(info)
    known = await store.get(key)
    if known is None or known.value != value:
        await store.txn([etcd.at_revision(key, known.revision if known else 0)], [etcd.put(key, value)])


def read_all() -> etcd.Op:
    return etcd.read(_COORDINATORS, prefix=True)


def decode_all(entries: list[Entry]) -> list[CoordinatorInfo]:
    return [records.decode(entry.value, CoordinatorInfo) for entry in entries]


def none_announced_after(revision: int) -> Compare:
    return etcd.none_written_after(_COORDINATORS, revision)


async def list_all(store: Etcd) -> list[CoordinatorInfo]:
    return decode_all(await store.scan(_COORDINATORS))


async def forget(store: Etcd, name: str) -> None:
    """A coordinator that is still running announces itself again."""
    await store.txn([], [etcd.delete(_COORDINATORS + name)])
