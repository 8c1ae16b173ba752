"""Teams' tokens. Only a token's SHA-256 is stored; its 256 random bits make a slow hash needless."""

import contextlib
import hashlib
import time

import msgspec

from medoid.api.operations import TokenInfo
from medoid.catalog import etcd, records
from medoid.catalog.etcd import Entry, Etcd
from medoid.catalog.tables import InBackup, Table
from medoid.errors import NotFound, Unauthorized

TOKENS = Table("tokens/", TokenInfo, InBackup.SAVED_APART)
_TOKENS = TOKENS.prefix
# Written with every change, so that a refresh is one small read.
_CHANGED = Table("tokens-changed", bytes, InBackup.REBUILT).prefix
# Written when a token is revoked or a location changes, so that a new roll is published.
RIGHTS_CHANGED = Table("rights-changed", bool, InBackup.REBUILT)
# job or transfer/digest of a token that has asked for it while it ran
_ALSO_ASKED = Table("also-asked/", str, InBackup.DROPPED)
_LONGEST_WORK = 30 * 86_400  # seconds

PREFIX = "medoid_"


def id_of(token: str) -> str:
    return digest(token)[:12]


def digest(token: str) -> str:
    return hashlib.sha256(token.encode(errors="replace")).hexdigest()


async def permit_of(store: Etcd, hashed: str, work: str) -> Entry | None:
    """For the writes of work that outlives its request. The cluster's secret needs none.

    If the token that started it is revoked, one that has asked for the same work will do.
    """
    with contextlib.suppress(Unauthorized):
        return await _valid(store, hashed)
    for other in await _ALSO_ASKED.scan(store, work + "/"):
        with contextlib.suppress(Unauthorized):
            return await _valid(store, other.record)
    raise Unauthorized("the token that started it has been revoked, or has expired")


async def _valid(store: Etcd, hashed: str) -> Entry | None:
    if not hashed:
        return None
    if (entry := await store.get(_TOKENS + hashed)) is None:
        raise Unauthorized
    if (info := TOKENS.decode(entry).record).revoked or info.has_expired(time.time()):
        raise Unauthorized
    return entry


async def join_work(store: Etcd, first: str, work: str, hashed: str) -> bool:
    """Let it outlast its `first` token. False if that comes too late, and it may be ending."""
    if hashed == first:
        return True
    key = f"{work}/{hashed}"
    while not await _ALSO_ASKED.get(store, key):
        try:
            permit = await permit_of(store, first, work)
        except Unauthorized:
            return False
        lease = int((await store.call("lease/grant", {"TTL": _LONGEST_WORK}))["ID"])
        await store.txn([etcd.unchanged(permit)] if permit else [], [_ALSO_ASKED.put(key, hashed, lease)])
    return True


class Tokens:
    def __init__(self, store: Etcd) -> None:
        self._etcd = store
        self._revision = 0
        self.by_digest: dict[str, TokenInfo] = {}
        """As they were at the last `refresh`."""
        self.entries: dict[str, Entry] = {}
        """Their records, by digest too."""

    async def refresh(self) -> None:
        changed = await self._etcd.get(_CHANGED)
        if changed and changed.revision > self._revision:
            entries = await self._etcd.scan(_TOKENS)
            if changed.revision > self._revision:
                self._revision = changed.revision
                self.entries = {entry.key.removeprefix(_TOKENS): entry for entry in entries}
                self.by_digest = {
                    hashed: records.decode(entry.value, TokenInfo) for hashed, entry in self.entries.items()
                }

    async def add(self, hashed: str, info: TokenInfo, *when: etcd.Compare) -> None:
        """Store a token's digest unless it is there. A revoked one stays, or a retry could revive it."""
        key = _TOKENS + hashed
        await self._etcd.txn([etcd.at_revision(key, 0), *when], self._write(key, info))

    async def put(self, hashed: str, info: TokenInfo, *when: etcd.Compare) -> None:
        await self._etcd.txn(when, [*self._write(_TOKENS + hashed, info), RIGHTS_CHANGED.put("", True)])

    async def take_back(self, hashed: str, info: TokenInfo, *when: etcd.Compare) -> None:
        """Undo `add`."""
        as_added = etcd.holds(_TOKENS + hashed, records.encode(info))
        await self._etcd.txn([as_added, *when], [TOKENS.delete(hashed), etcd.put(_CHANGED, b"")])

    async def revoke(self, token_id: str) -> TokenInfo:
        await self.refresh()
        for hashed, info in self.by_digest.items():
            if info.id == token_id:
                revoked = msgspec.structs.replace(info, revoked=True)
                await self.put(hashed, revoked)
                return revoked
        raise NotFound("there is no token with that ID: `medoid token list` shows them")

    @staticmethod
    def _write(key: str, info: TokenInfo) -> list[etcd.Op]:
        return [etcd.put(key, records.encode(info)), etcd.put(_CHANGED, b"")]
