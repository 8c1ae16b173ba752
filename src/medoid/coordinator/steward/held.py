"""The files that the nodes keep for backups."""

from typing import NamedTuple

from medoid.catalog.data import BLOBS
from medoid.catalog.etcd import Etcd
from medoid.catalog.holds import HOLDS, decode_hold
from medoid.catalog.purges import UNHELD
from medoid.coordinator.data.replicas import Replicas


class Held(NamedTuple):
    """The files of one collection that the nodes keep for one backup."""

    backup: str
    uid: str
    files: frozenset[str]


class HeldFiles:
    def __init__(self, store: Etcd, replicas: Replicas) -> None:
        self._etcd = store
        self._replicas = replicas
        self._holds: dict[str, dict[str, frozenset[str]]] = {}

    async def read(self) -> list[Held]:
        unheld = {stored.key for stored in await UNHELD.scan(self._etcd)}
        holds, held = {}, []
        for stored in await BLOBS.scan(self._etcd, HOLDS):
            file, backup = stored.record, stored.key.removeprefix(HOLDS)
            holds[file.name] = self._holds.get(file.name) or decode_hold(await self._replicas.read(file))
            held += [Held(backup, uid, files) for uid, files in holds[file.name].items()]
        self._holds = holds
        keys = [f"{each.backup}/{each.uid}" for each in held]
        await self._etcd.in_batches(map(UNHELD.delete, unheld.difference(keys)))  # of released backups
        return [each for each, key in zip(held, keys, strict=True) if key not in unheld]
