"""Looking at what a restore could not see, before garbage collection gets at it.

A disk that was away may have files of a backup that the restore had no list for, or a later roll than it
followed, and so word of purges whose rows are back.
"""

import asyncio

from msgspec.structs import replace

from medoid.api.operations import Health, some_of
from medoid.catalog import foreign, records
from medoid.catalog.backups import RESTORE
from medoid.catalog.data import BLOBS, COLLECTIONS
from medoid.catalog.foreign import ABANDONED
from medoid.catalog.gaps import (
    ASK_AGAIN,
    GAPS,
    MISSED,
    Gap,
    Moment,
    after_following,
    read_gaps,
    unknown_since,
)
from medoid.catalog.holds import HOLDS, UNKNOWN, Identity, Label, decode_hold, encode_hold, latest, part_of
from medoid.catalog.purges import ERASED_BY, FINISHED_PURGES, PURGES, ids_name
from medoid.coordinator.data.missed_holds import missed_holds, missed_namesakes
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.roll import Roll, is_roll
from medoid.coordinator.data.whereabouts import Whereabouts, disk_of, read_named, whereabouts
from medoid.coordinator.steward.health import ON_DRAINING_NODE
from medoid.coordinator.steward.held import Held, HeldFiles
from medoid.coordinator.steward.missed_purges import purge_again
from medoid.coordinator.steward.survey import Listing, Survey
from medoid.errors import Error, Unavailable
from medoid.protocol.copies import QUORUM


class Latecomers:
    def __init__(self, data: Data, held: HeldFiles, survey: Survey) -> None:
        self._data = data
        self._etcd = data.context.etcd
        self._held = held
        self._survey = survey
        self._rolls: dict[str, Roll | None] = {}
        """By the file's name. None if it is no roll after all."""
        self._expected: set[Moment] = set()
        """The rolls whose nodes have been entered as members."""

    async def look(self, listing: Listing) -> set[str]:
        """The nodes that must keep all their files for now."""
        if not await RESTORE.get(self._etcd, ""):
            return set()
        if listing.holds_unreadable:
            return set(self._survey.nodes)
        gaps = await GAPS.get(self._etcd, "")
        rolls, unread = await self._read_rolls() if gaps else ([], set())
        if gaps and (missed := _missed(gaps.record, rolls)):
            roll, since = missed[0]
            if await self._follow(roll, since, listing):
                narrowed = after_following(gaps.record, roll.at, roll.gaps)
                await self._etcd.txn([GAPS.unchanged(gaps)], [GAPS.put("", narrowed)])
                await self._data.publish_roll()
            return set(self._survey.nodes)
        holds = await self._held.read()
        await self._forget_the_gone(holds)
        for guess in (each for each in holds if each.is_guess):
            unread |= await self._widen(guess, listing)
        return unread

    async def check(self, health: Health) -> None:
        """Add what a restore has missed. No node is drained until that is taken in, from files not listed."""
        gaps = await read_gaps(self._etcd)
        rolls, unread = await self._read_rolls() if gaps else ([], set())
        missed = _missed(gaps, rolls)
        needed = {node for node, held in self._survey.holdings.items() if held.answers} if missed else unread
        health.gauges = [
            replace(each, value=each.value + 1)
            if each.name == ON_DRAINING_NODE and each.labels["node"] in needed
            else each
            for each in health.gauges
        ]
        health.problems += await self._problems(missed)

    async def _problems(self, missed: list[tuple[Roll, Moment]]) -> list[str]:
        again = {stored.key for stored in await ASK_AGAIN.scan(self._etcd)}
        if not missed:  # the disk that showed it has gone again
            again.update(stored.key for stored in await MISSED.scan(self._etcd))
        if not (missed or again):
            return []
        names = {each.record.uid: each.key for each in await COLLECTIONS.scan(self._etcd)}
        problems = []
        if purged := [names[uid] for each in missed for uid in await self._purged(*each, set(names))]:
            problems.append(
                f"The restore missed a purge of {some_of(sorted(set(purged)))}. It is made again once every "
                "node has joined or is removed, and until then no file is deleted and no drain ends."
            )
        if asked := sorted(names[uid] for uid in again & names.keys()):
            problems.append(
                f"A restore may have brought purged rows back into {some_of(asked)}: ask for those purges "
                "again."
            )
        return problems

    async def _read_rolls(self) -> tuple[list[Roll], set[str]]:
        """This catalog's on any node, and the nodes with one that cannot be read just now."""
        rolls, unread = dict[str, Roll | None](), set()
        for node, held in list(self._survey.holdings.items()):
            for name in [name for name in held.names if is_roll(name)] if held.answers else ():
                try:
                    known = rolls.get(name) or self._rolls.get(name)
                    rolls[name] = known or await self._read_roll(name, node)
                except Unavailable:
                    unread.add(node)
            await asyncio.sleep(0)
        self._rolls, own = rolls, self._data.clock.time.catalog
        return [roll for roll in rolls.values() if roll and roll.catalog == own], unread

    async def _read_roll(self, name: str, node: str) -> Roll | None:
        _, content = await read_named(self._data.context, self._data.replicas, name, [node])
        try:
            return records.decode(content, Roll)
        except (Error, ValueError):
            return None

    async def _purged(self, roll: Roll, since: Moment, uids: set[str]) -> dict[str, list[str]]:
        """For each of the collections that has had a purge, the keys of those that were unfinished."""
        purged: dict[str, list[str]] = {uid: [] for uid in uids if roll.has_erased(uid, since)}
        for key in roll.under(ids_name("")):
            if (uid := key.partition("/")[0]) in uids and not await self._is_known(key):
                purged.setdefault(uid, []).append(key)
        return purged

    async def _is_known(self, purge: str) -> bool:
        return any((await self._etcd.txn((), [PURGES.read(purge), FINISHED_PURGES.read(purge)])).reads)

    async def _namesakes(self, roll: Roll, holds: list[Held], places: Whereabouts) -> set[str]:
        """The earlier collections that the roll's purges had yet to reach, here or in backups."""
        restore, live = await RESTORE.get(self._etcd, ""), await COLLECTIONS.scan(self._etcd)
        known = {each.record.uid: Identity.of(each.record) for each in live}
        restored = {each.record.uid for each in live if restore and each.created < restore.revision}
        # The restored backup may have been released since.
        backups = {"": (Label(collections=known), restored)}
        for each in holds:
            backups.setdefault(each.backup, (each.label, set()))[1].add(each.uid)
        found = set[str]()
        for key in roll.under(ids_name("")):
            if not await self._is_known(key):
                found |= await missed_namesakes(
                    roll, key, self._data.replicas, places, backups.values(), known
                )
        return found

    async def _follow(self, roll: Roll, since: Moment, listing: Listing) -> bool:
        """Take in what a missed roll tells. False while that waits for nodes."""
        context, holds = self._data.context, await self._held.read()
        places, writers = await whereabouts(context), {roll.catalog, *roll.stand_ins}
        absent = places.absent(roll.nodes, writers)
        if roll.at not in self._expected:
            await context.members.expect(absent, GAPS.exists(""))
            self._expected.add(roll.at)
        uids = {each.record.uid for each in await COLLECTIONS.scan(self._etcd)} | {each.uid for each in holds}
        purged = await self._purged(roll, since, uids - {UNKNOWN})
        await context.members.refresh()
        answered = {node.name for node in places.answered}
        late = {node.name for node in absent} - answered
        held = {part_of(each.backup, each.uid) for each in holds}
        others, unread = await missed_holds(roll, held, self._data.replicas, places)
        if (purged or unread) and any(name in context.members.nodes for name in late):
            noted = {each.key for each in await MISSED.scan(self._etcd)}
            await self._etcd.in_batches(MISSED.put(uid, True) for uid in purged.keys() - noted)
            return False
        has_every_mend = len({node.machine for node in absent}) < QUORUM
        unknown = {key.partition("/")[0] for key in others} - {each.backup for each in holds}
        for uid, keys in purged.items():
            own = [each for each in holds if each.uid == uid]
            if not (has_every_mend and await purge_again(self._data, uid, roll, keys, own, places, unknown)):
                await self._etcd.txn((), [ASK_AGAIN.put(uid, True)])
        await self._etcd.in_batches(map(MISSED.delete, purged))
        namesakes = await self._namesakes(roll, holds, places)
        # No purge goes on in a collection that the restore left out, but the next restore may bring it back.
        in_doubt = {key.partition("/")[0] for key in roll.under(ids_name(""))}
        for each in (each for each in holds if each.backup in unread):
            in_doubt.update(uid for uid in each.label.epochs if roll.has_erased(uid, since))
        await self._etcd.in_batches(
            ASK_AGAIN.put(uid, True) for uid in (in_doubt - uids).union(roll.ask_again, namesakes)
        )
        await self._etcd.in_batches(ABANDONED.put(name, True) for name in writers - {roll.catalog})
        listing.abandoned |= writers - {roll.catalog}
        marks = {each.key: each for each in await ERASED_BY.scan(self._etcd)}
        for key, at in roll.erased_by.items():
            if (mark := marks.get(key)) and mark.record >= at:
                continue
            same = ERASED_BY.unchanged(mark) if mark else ERASED_BY.absent(key)
            if not (await self._etcd.txn([same], [ERASED_BY.put(key, at)])).succeeded:
                return False
        # Backups that the restore never heard of, and what they need, stay as long as the one it knew.
        keeper = max(holds, key=lambda each: each.is_guess, default=None)
        if keeper and (others or keeper.is_guess):
            await self._widen(keeper, listing, others, afresh=True)
        return True

    async def _widen(
        self, keeper: Held, listing: Listing, others: dict[str, int] | None = None, afresh: bool = False
    ) -> set[str]:
        """Have a hold keep the unlisted files of the disks that it has not seen. Returns those nodes."""
        survey, seen = self._survey, set() if afresh else set(keeper.label.disks)
        unseen = {name for name, node in survey.nodes.items() if disk_of(node) not in seen}
        shown = [name for name in unseen if survey.holdings[name].answers]
        if shown and (stored := await BLOBS.get(self._etcd, HOLDS + keeper.backup)):
            label, files = decode_hold(await self._data.replicas.read(stored.record))
            writers = {listing.catalog, *listing.abandoned}
            names = {n for node in shown for n in survey.holdings[node].names if foreign.writer(n) in writers}
            names.difference_update(each.file.name for each in listing.files)
            disks = sorted(seen.union(disk_of(survey.nodes[name]) for name in shown))
            wider = encode_hold(
                replace(label, disks=disks, others=latest(label.others, others or {})),
                files | {UNKNOWN: names.union(files.get(UNKNOWN, ()))},
            )
            async with self._data.blobs.staged({stored.key: wider}) as (in_time, named):
                if not (await self._etcd.txn([BLOBS.unchanged(stored), *in_time], named)).succeeded:
                    raise Unavailable(f"the list of the files of backup {keeper.backup} has just changed")
            await self._data.publish_roll()
        return unseen

    async def _forget_the_gone(self, holds: list[Held]) -> None:
        if asked := await ASK_AGAIN.scan(self._etcd):
            uids = {each.record.uid for each in await COLLECTIONS.scan(self._etcd)}
            uids.update(each.uid for each in holds)
            if UNKNOWN not in uids:
                await self._etcd.in_batches(
                    ASK_AGAIN.delete(each.key) for each in asked if each.key not in uids
                )


def _missed(gaps: list[Gap], rolls: list[Roll]) -> list[tuple[Roll, Moment]]:
    """Each with the moment from which it is news, the latest first."""
    latest_first = sorted(rolls, key=lambda roll: roll.at, reverse=True)
    return [(roll, since) for roll in latest_first if (since := unknown_since(gaps, roll.at, roll.gaps))]
