"""The second half of a purge: seeing the replaced files leave every node.

Garbage collection deletes them. This only watches, and in the end deletes the purge's own list of IDs.
"""

import asyncio
import contextlib
import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace
from xxhash import xxh32_digest

from medoid.api.purges import LOST_CATALOG, MOST_NAMED
from medoid.catalog.data import BLOBS
from medoid.catalog.etcd import Compare, Op
from medoid.catalog.fallbacks import FALLBACKS
from medoid.catalog.file_kinds import may_hold_rows
from medoid.catalog.holds import UNKNOWN
from medoid.catalog.layout import digest_of
from medoid.catalog.purges import (
    ERASED_BY,
    EVERY_EPOCH,
    FINISHED_PURGES,
    PURGES,
    Purge,
    Watched,
    ids_name,
    mark_of,
    marked,
    name_mark,
)
from medoid.catalog.segment_names import is_anothers_segment
from medoid.catalog.tables import Stored
from medoid.coordinator.context import Context
from medoid.coordinator.data.lineage import Lineage
from medoid.coordinator.purge.memories import Memories, Stay
from medoid.coordinator.purge.reach import strangers
from medoid.coordinator.upkeep.held import Held, uncleared
from medoid.coordinator.upkeep.survey import Listing, Survey
from medoid.errors import Error
from medoid.protocol.files import ANY_STAMP, REMOVE, Remove
from medoid.protocol.memos import Forget
from medoid.storage.drafts import UNFINISHED

_MOST_NOTED, _MOST_AWAY = 2_000, 200  # in a purge's record
_DIGEST_BYTES = 4
_LAST_STEPS = 2  # the list leaves the catalog, and then the nodes


@dataclass
class _Watch:
    """What one steward knows of one purge, since it last replaced a file."""

    at: int
    abandoned: set[str]
    """The catalogs whose files were looked for too."""
    suspects: dict[str, set[str]] = field(default_factory=dict)
    """For each node that has answered, the unlisted files that it had then, and that may hold the rows."""
    lasting: set[str] = field(default_factory=set)
    """Suspects that outlasted a step. A backup may keep them, and then repair copies them to other nodes."""
    dropped: list[str] = field(default_factory=list)
    away: set[str] = field(default_factory=set)
    without_memos: set[tuple[str, str]] = field(default_factory=set)
    """The nodes that have deleted theirs, each with its disk."""
    in_memory: set[Stay] | None = None
    """The nodes that may still have the rows there. None until the files have gone."""
    last_steps: int = 0
    """Counted, so that a list which will not go cannot keep the steward from resting."""


class Remnants:
    def __init__(
        self,
        context: Context,
        survey: Survey,
        late: Mapping[str, set[str]] = {},
        memories: Memories | None = None,
    ) -> None:
        """`late` has, by node, the files that it is still copying for repair."""
        self._memories = memories
        self._late = late
        self._context = context
        self._etcd = context.etcd
        self._survey = survey
        self._watches: dict[str, _Watch] = {}
        self._disks: tuple[object, str] = None, ""
        """The last survey's nodes, and their digest."""
        self._erased_by: dict[int, int] = {}
        """By the revision that created a purge, that of the first listing since it has erased the rows."""
        self._listed: tuple[set[str], int] = set(), 0
        """The last listing's files, and its revision."""
        self._replaced: dict[str, int] = {}
        """For each file that has left the catalog since but not the disks, the last revision that had it."""

    def note(self, purges: Sequence[Stored[Purge]], listing: Listing | None) -> None:
        """Call it in each round. A file that is listed once the rows are erased does not have them.

        So a purge need not wait for what other writes replace meanwhile.
        """
        if self._memories:
            self._memories.begin_round()
        if listing is None:
            self._erased_by, self._listed, self._replaced = {}, (set(), 0), {}
            return
        erased = (each.created for each in purges if each.record.info.state != "erasing")
        self._erased_by = {each: self._erased_by.get(each, listing.revision) for each in erased}
        (before, then), names = self._listed, {item.file.name for item in listing.files}
        replaced = self._replaced | dict.fromkeys(before - names, then)
        sought = set(replaced)
        on_disks = set[str]().union(*(sought & held.names for held in self._survey.holdings.values()))
        self._listed, self._replaced = (names, listing.revision), {name: replaced[name] for name in on_disks}

    async def step(
        self,
        stored: Stored[Purge],
        listing: Listing,
        holds: list[Held],
        others: Sequence[str] = (),
        is_needed: bool = False,
    ) -> bool:
        """`listing` was read after the purge's record, and `holds` after that.

        `others` are lost catalogs whose files may hold the rows. The list stays while it `is_needed`.
        True if the next step need not wait.
        """
        key, purge = stored.key, stored.record
        if listing.floor <= purge.at:  # a file may yet be committed
            return False
        ids = await BLOBS.get(self._etcd, ids_name(key))
        ids_file = ids.record.name if ids else purge.ids_file
        unsearched = uncleared(purge, holds) + [each for each in holds if each.uid == UNKNOWN]
        doubtful = {(each.backup, each.uid) for each in unsearched}
        known = [each for each in holds if (each.backup, each.uid) not in doubtful]
        innocent = {item.file.name for item in listing.files}.union(*(each.files for each in known))
        since = self._erased_by.get(stored.created, math.inf)
        innocent.update(name for name, at in self._replaced.items() if at >= since)
        suspects, away = self._suspects(stored, listing, innocent - {ids_file}, await self._dropped(stored))
        away += sorted(await self._with_memos(self._watches[key], purge) - set(away))
        # Even with none of its files in sight: a disk may yet bring them back.
        keeping = [
            each
            for each in unsearched
            if each.uid != UNKNOWN or each.files & suspects or (each.is_unlisted and (ids or suspects))
        ]
        left = suspects.difference(*(suspects if each.is_unlisted else each.files for each in keeping))
        live = {each.uid for each in (*listing.unreadable, *(each for each, _ in listing.layouts))}
        backups = {each.backup for each in keeping} | strangers(purge, stored.created, holds, live)
        when, ops = [], []
        # The list stays for as long as a backup that is kept may have the rows: its restore would need it.
        if ids and left <= {ids_file} and not (is_needed or backups or (away and unsearched)):
            marks = await ERASED_BY.scan(self._etcd, short := mark_of(purge.uid))
            new = marked({each.key: each.record for each in marks}, purge.uid, purge.at)
            named = await ERASED_BY.get(self._etcd, by_name := await self._name_mark(stored))
            new[by_name] = max(purge.at, named.record if named else 0)
            purge = replace(purge, ids_file=ids_file)
            when = [ERASED_BY.none_under(short, max((each.revision for each in marks), default=0))]
            when.append(ERASED_BY.unchanged(named) if named else ERASED_BY.absent(by_name))
            ops = [BLOBS.delete(ids.key), *map(ERASED_BY.put, new, new.values())]
        elif ids:
            left.discard(ids_file)
        uncleaned = await self._clear_memory(self._watches[key], away, is_early=bool(left or ops))
        kept_by = [LOST_CATALOG + name for name in others] + sorted(backups)
        unread = {collection for name in left for collection in listing.may_have_missed(name)}
        must_wait = kept_by or away or uncleaned or is_needed
        info = replace(
            purge.info,
            state="collecting" if left or ops else "waiting" if must_wait else "done",
            waits_for_backups=kept_by[:MOST_NAMED],
            waits_for_collections=sorted(unread)[:MOST_NAMED],
            waits_for_nodes=sorted({*away, *uncleaned})[:MOST_NAMED],
        )
        if info.state == "done" and await self._may_be_undone(stored):
            silent = sorted(name for name, held in self._survey.holdings.items() if not held.answers)
            info = replace(
                info, state="waiting" if silent else "collecting", waits_for_nodes=silent[:MOST_NAMED]
            )
        is_ending, watch = bool(ops) or not ids, self._watches[key]
        watch.last_steps += is_ending
        await self._record(stored, replace(purge, info=info, watched=self._watched(stored, away)), when, ops)
        if not ids:  # nothing reads it, so it needs no grace
            await asyncio.gather(*(self._remove(node, ids_file) for node in self._survey.holdings))
        return is_ending and watch.last_steps <= _LAST_STEPS

    async def _with_memos(self, watch: _Watch, purge: Purge) -> set[str]:
        """The nodes that may still have some. All the collection's go, as each knows its job's picks."""
        if not self._memories:
            return set()
        survey = self._survey
        left = [node for node in survey.nodes.values() if (node.name, node.disk) not in watch.without_memos]
        order = Forget(dict.fromkeys(watch.dropped, EVERY_EPOCH) | {purge.uid: purge.through})
        asked = [node for node in left if survey.holdings[node.name].answers]
        done = await self._memories.forget_memos(asked, order)
        watch.without_memos.update((node.name, node.disk) for node in asked if node.name in done)
        return {node.name for node in left} - done

    async def _clear_memory(self, watch: _Watch, away: list[str], is_early: bool) -> list[str]:
        """Returns the nodes to wait for. It is early while a task could fetch the old files."""
        back, watch.away = watch.away.intersection(self._survey.holdings).difference(away), set(away)
        if is_early or back:
            watch.in_memory = None
        if is_early or not self._memories:
            return []
        watch.in_memory = await self._memories.clear(self._listed[0], watch.in_memory)
        return [each.name for each in watch.in_memory]

    async def _dropped(self, stored: Stored[Purge]) -> list[str]:
        """The uids of the dropped namesakes and annotations that it reaches. Their segments go as garbage."""
        if watch := self._watches.get(stored.key):
            return watch.dropped
        if stored.record.part_of:
            return []
        lineage = await Lineage.read(self._etcd)
        aim = lineage.aim_of(stored.record, stored.created)
        return [uid for uid, life in lineage.by_uid.items() if life.dropped < math.inf and aim.reaches(life)]

    async def _may_be_undone(self, stored: Stored[Purge]) -> bool:
        """By a fallback, which also has the fingerprints of its IDs."""
        fallback = await FALLBACKS.get(self._etcd, stored.record.uid + "/")
        return fallback is not None and stored.key in fallback.record.purges

    async def _name_mark(self, stored: Stored[Purge]) -> str:
        aim = (await Lineage.read(self._etcd)).aim_of(stored.record, stored.created)
        return name_mark(aim.name, aim.owner, aim.spared)

    def _basis(self, watch: _Watch) -> str:
        if self._disks[0] is not (nodes := self._survey.nodes):
            self._disks = nodes, digest_of(sorted((name, node.disk) for name, node in nodes.items()))
        return digest_of(watch.at, sorted(watch.abandoned), self._disks[1])

    def _watched(self, stored: Stored[Purge], away: list[str]) -> Watched | None:
        """It names more files than are left, rather than be written again as each goes."""
        watch, noted = self._watches[stored.key], stored.record.watched
        basis = self._basis(watch)
        if noted and (noted.basis, noted.away) == (basis, sorted(away)):
            return noted
        names = set[str]().union(*watch.suspects.values())
        if len(names) > _MOST_NOTED or len(away) > _MOST_AWAY:
            return noted
        return Watched(basis, b"".join(sorted(map(_digest, names))), sorted(away))

    def _suspects(
        self, stored: Stored[Purge], listing: Listing, innocent: set[str], dropped: Sequence[str] = ()
    ) -> tuple[set[str], list[str]]:
        """Those of the nodes that answer, and the nodes that may have some which they cannot delete now."""
        watch = self._watches.get(stored.key)
        if watch is None or (watch.at, watch.abandoned) != (stored.record.at, listing.abandoned):
            watch = self._watches[stored.key] = _Watch(stored.record.at, listing.abandoned)
        watch.dropped, uids = list(dropped), (stored.record.uid, *dropped, *stored.record.staged_in)
        writers = listing.catalog, *listing.abandoned  # the catalog that stood in during a restore is one
        ours = tuple(f"{writer}-" for writer in writers)
        suspects, away, noted = set(), [], stored.record.watched
        if noted and noted.basis != self._basis(watch):
            noted = None
        packed = noted.files if noted else b""
        digests = {packed[at : at + _DIGEST_BYTES] for at in range(0, len(packed), _DIGEST_BYTES)}
        for node, held in self._survey.holdings.items():
            if held.answers:
                late = self._late.get(node, ())
                there, stuck = held.names.union(held.damaged, held.stuck, late), {*held.stuck, *late}
                if node not in watch.suspects:
                    watch.suspects[node] = {
                        name
                        for name in there
                        if name.startswith(ours)
                        and (not noted or node in noted.away or _digest(name) in digests)
                        and may_hold_rows(name)
                        and not all(is_anothers_segment(name, uid) for uid in uids)
                    }
                watch.suspects[node].update(name for name in held.stuck if name.endswith(UNFINISHED))
                left = ((watch.suspects[node] | watch.lasting) & there) - innocent
                watch.suspects[node] = {
                    name for name in left if not listing.is_anothers(name, stored.record.uid)
                }
                suspects |= watch.suspects[node].difference(stuck)
                if not watch.suspects[node].isdisjoint(stuck):
                    away.append(node)
            elif watch.suspects.get(node, True):
                away.append(node)
        watch.lasting |= suspects
        return suspects, away

    async def _remove(self, node: str, name: str) -> None:
        if (held := self._survey.holdings[node]).answers and name in held.names:
            with contextlib.suppress(Error):  # the next step finds it again
                await self._context.peers.call(
                    self._survey.nodes[node].url, REMOVE, Remove([name], ANY_STAMP)
                )

    async def _record(self, stored: Stored[Purge], purge: Purge, when: list[Compare], ops: list[Op]) -> None:
        key = stored.key
        if purge.info.state == "done":
            lease = await self._etcd.call("lease/grant", {"TTL": math.ceil(self._context.config.request_ttl)})
            ops = [
                *ops,
                PURGES.delete(key),
                FINISHED_PURGES.put(key, replace(purge, cleared=[], watched=None), lease["ID"]),
            ]
            del self._watches[key]
        elif purge != stored.record:
            ops = [*ops, PURGES.put(key, purge)]
        if ops:
            await self._etcd.txn([PURGES.unchanged(stored), *when], ops)


def _digest(name: str) -> bytes:
    return xxh32_digest(name.encode())
