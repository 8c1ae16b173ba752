"""The second half of a purge: seeing the replaced files leave every node.

Garbage collection deletes them. This takes them out of the backups that would keep them, and waits.
"""

import math
from dataclasses import dataclass, field

import pyarrow as pa
from msgspec.structs import replace

from medoid.api.purges import MOST_NAMED, PurgeInfo
from medoid.catalog.data import BLOBS
from medoid.catalog.holds import UNKNOWN
from medoid.catalog.purges import FINISHED_PURGES, PURGES, UNHELD, Purge, ids_name
from medoid.catalog.tables import Stored
from medoid.coordinator.context import Context
from medoid.coordinator.steward.held import Held, HeldFiles
from medoid.coordinator.steward.survey import Listing, Survey
from medoid.net.loops import all_of
from medoid.protocol.files import HOLDING, Holding
from medoid.rows.ipc import encode_table

_WITH_ROWS = ("segment", "batch", "blob")


@dataclass
class _Watch:
    """What one steward knows of one purge."""

    suspects: dict[str, set[str]] = field(default_factory=dict)
    """For each node that has answered, the unlisted files that it had then, and that may hold the rows."""
    uncleared: set[str] = field(default_factory=set)
    """Suspects that outlasted a step. A backup may keep them, and then repair copies them to other nodes."""
    guilty: set[str] = field(default_factory=set)
    """Segments that were searched, and do."""


class Remnants:
    def __init__(self, context: Context, survey: Survey, held: HeldFiles) -> None:
        self._context = context
        self._etcd = context.etcd
        self._survey = survey
        self._held = held
        self._watches: dict[str, _Watch] = {}

    async def step(self, stored: Stored[Purge], wanted: pa.Table, listing: Listing) -> None:
        """`listing` was read after the purge's record."""
        purge = stored.record
        if listing.floor <= purge.at or listing.unreadable:  # a file may yet be committed, or be in use
            return
        watch = self._watches.setdefault(stored.key, _Watch())
        listed = {item.file.name for item in listing.files}
        writers = listing.catalog, *listing.abandoned  # the catalog that stood in during a restore is one
        kinds = tuple(f"{writer}-{kind}-" for writer in writers for kind in _WITH_ROWS)
        answering = {node: held for node, held in self._survey.holdings.items() if held.answers}
        for node, held in answering.items():
            there = held.names.union(held.damaged)
            if node not in watch.suspects:
                watch.suspects[node] = {name for name in there if name.startswith(kinds)}
            watch.suspects[node] = ((watch.suspects[node] | watch.uncleared) & there) - listed
        holds = await self._held.read()
        await all_of(self._search(purge, wanted, watch, node, holds) for node in answering)
        own = [each for each in holds if each.uid == purge.uid]
        broken = [each.backup for each in own if each.files & watch.guilty]
        # A backup's results hold only rows that its segments do.
        innocent = [each.files for each in own if each.backup not in broken]
        for node in answering:
            watch.suspects[node] = watch.suspects[node].difference(*innocent)
        suspects = set().union(*(watch.suspects[node] for node in answering))
        watch.uncleared |= suspects
        keeping = [each for each in holds if each.uid == UNKNOWN and each.files & suspects]
        away = [node for node in self._survey.holdings.keys() - answering if watch.suspects.get(node, True)]
        info = replace(
            purge.info,
            broken_backups=sorted({*purge.info.broken_backups, *broken})[:MOST_NAMED],
            waits_for_backups=sorted(each.backup for each in keeping)[:MOST_NAMED],
            waits_for_nodes=sorted(away)[:MOST_NAMED],
        )
        if suspects.difference(*(each.files for each in keeping)):
            info = replace(info, state="collecting")
        else:
            info = replace(info, state="waiting" if keeping or away else "done")
        await self._record(stored, info, broken)

    async def _search(
        self, purge: Purge, wanted: pa.Table, watch: _Watch, node: str, holds: list[Held]
    ) -> None:
        """Clear the node's suspects that a backup keeps, and that do not hold the rows."""
        suspects, segments = watch.suspects[node], set()
        for each in holds:
            if each.uid not in (purge.uid, UNKNOWN):
                suspects -= each.files
            else:
                segments |= {name for name in suspects & each.files - watch.guilty if "-segment-" in name}
        if segments:
            url, asked = self._survey.nodes[node].url, Holding(purge.through, list(segments))
            holding = await self._context.peers.call(
                url, HOLDING, asked, [encode_table(wanted)], timeout=None
            )
            watch.guilty.update(holding)
            suspects -= segments.difference(holding)

    async def _record(self, stored: Stored[Purge], info: PurgeInfo, broken: list[str]) -> None:
        key, purge = stored.key, replace(stored.record, info=info)
        ops = [UNHELD.put(f"{backup}/{purge.uid}", True) for backup in broken[:MOST_NAMED]]
        if info.state == "done":
            lease = await self._etcd.call("lease/grant", {"TTL": math.ceil(self._context.config.request_ttl)})
            ops += [
                PURGES.delete(key),
                BLOBS.delete(ids_name(key)),
                FINISHED_PURGES.put(key, purge, lease["ID"]),
            ]
            del self._watches[key]
        elif purge != stored.record:
            ops.append(PURGES.put(key, purge))
        if ops:
            await self._etcd.txn([PURGES.unchanged(stored)], ops)
