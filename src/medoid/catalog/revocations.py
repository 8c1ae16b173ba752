"""What a roll says of tokens and locations, so that a restore brings back none that has been revoked."""

from collections.abc import Iterator
from typing import Self

import msgspec
from msgspec.structs import replace

from medoid.api.operations import TokenInfo
from medoid.catalog import etcd
from medoid.catalog.etcd import Compare, Etcd, Op
from medoid.catalog.tokens import TOKENS, Tokens
from medoid.catalog.transfers import LOCATIONS, UNRESTORED, Grant


class Rights(msgspec.Struct, frozen=True):
    """It lists what is left of the locations, so it also tells of those that release 0.5.0 has revoked."""

    revoked_tokens: dict[str, TokenInfo]
    grants: dict[str, Grant]

    @classmethod
    async def at(cls, store: Etcd, revision: int) -> Self:
        tokens = await TOKENS.scan(store, revision=revision)
        grants = {each.key: each.record for each in await UNRESTORED.scan(store, revision=revision)}
        grants |= {each.key: each.record.grant for each in await LOCATIONS.scan(store, revision=revision)}
        return cls({each.key: each.record for each in tokens if each.record.revoked}, grants)


async def restore_tokens(
    store: Etcd, saved: dict[str, TokenInfo], last: Rights | None, is_wanted: bool, guard: Compare
) -> None:
    """The revoked ones come back in any case, as revoked: the next restore must know of them too."""
    tokens = Tokens(store)
    for hashed, info in (saved | (last.revoked_tokens if last else {})).items():
        if info.revoked:
            await tokens.put(hashed, info, guard)
        elif is_wanted:
            await tokens.add(hashed, info, guard)
        else:
            await tokens.take_back(hashed, info, guard)


async def narrow_locations(store: Etcd, saved: list[str], last: Rights, guard: Compare) -> None:
    """Once the backup's are written under these keys, leave of each what was still granted at the end."""
    written = await LOCATIONS.get_many(store, saved)

    def steps() -> Iterator[Op]:
        for key, then in ((each.key, each.record) for each in written):
            if (now := last.grants.get(key)) is None:
                yield LOCATIONS.delete(key)
            else:
                yield LOCATIONS.put(key, replace(then, write=then.write and now.write, leads_to=now.leads_to))
        for key in last.grants.keys() - set(saved):
            yield etcd.only_if([LOCATIONS.absent(key)], [UNRESTORED.put(key, last.grants[key])])

    await store.in_batches(steps(), [guard])
