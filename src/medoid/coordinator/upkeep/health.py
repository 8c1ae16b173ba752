"""Whether everything has its copies, and whether sealing keeps up."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from itertools import chain

import msgspec

from medoid.api.operations import Gauge, Health
from medoid.catalog import foreign
from medoid.catalog.etcd import Etcd
from medoid.catalog.segment_names import is_anothers_segment, is_segment
from medoid.catalog.tables import InBackup, Table
from medoid.coordinator.upkeep.held import Held
from medoid.coordinator.upkeep.report import Reporter, basis_of
from medoid.coordinator.upkeep.survey import Listed, Listing, Survey
from medoid.net.loops import breathing
from medoid.protocol.copies import COPIES
from medoid.protocol.nodes import NodeInfo

ON_DRAINING_NODE = "copies_on_draining_node"
_LAGGING = 120  # seconds
_SECOND_LOOK = 0.2
MANY_BLOBS = 20_000  # more take too long to count while someone waits
_COUNT_LASTS = 300  # seconds


class _Count(msgspec.Struct, frozen=True, kw_only=True):
    """Of some files, and their copies."""

    at: int
    files: int
    size: int
    short: list[int]
    """How many files have no copy, one, and two."""
    on_draining: dict[str, int]
    broken_backups: list[str] = []
    """Some of those that need a file with no copy."""
    floor: int = 0
    """Files with later stamps may yet be committed."""

    def left_on(self, node: NodeInfo) -> int:
        """What has not been counted yet, or may still be on its way, is not nothing."""
        is_final = node.draining_since is not None and self.floor > node.draining_since
        return self.on_draining.get(node.name, 1) or int(not is_final)


_BLOB_COUNT = Table("blob-count", _Count, InBackup.REBUILT)  # by the steward, while there are many


CheckLosses = Callable[[Listing, Health], Awaitable[None]]
Explain = Callable[[list[str]], Awaitable[list[str]]]
"""The problems that come of lost catalogs, from the names that their files bear."""


async def publish_health(reporter: Reporter, survey: Survey, listing: Listing, now: int) -> None:
    """The steward's part."""
    count = await _count(
        survey, listing.files, listing, reporter.lasting(await survey.short(listing), now), now
    )
    basis = basis_of(survey.nodes, {name for name, held in survey.holdings.items() if held.answers})
    await reporter.publish(await _describe(Health(), survey, listing, [count], now), now, basis)


async def publish_blob_count(store: Etcd, survey: Survey, listing: Listing, now: int) -> None:
    if len(listing.blobs) < MANY_BLOBS:
        op = _BLOB_COUNT.delete("")
    else:
        of_all = await survey.short(listing)
        names = (each.file.name for each in listing.blobs + listing.exposed)
        short = {name: of_all[name] async for name in breathing(names) if name in of_all}
        op = _BLOB_COUNT.put("", await _count(survey, listing.blobs, listing, short, now))
    await store.txn((), [op])


async def check_health(
    store: Etcd, survey: Survey, losses: CheckLosses, now: int, explain: Explain
) -> Health:
    """Rows are always looked at afresh. For a week's results and manifests, the steward's count will do."""
    published = await _BLOB_COUNT.get(store, "")
    counts = [published.record] if published and now - published.record.at < _COUNT_LASTS else []
    health = Health(
        notes=[
            f"{each.files:,} results and the like were last checked {now - each.at} s ago" for each in counts
        ]
    )
    listing = await survey.take(blobs=not counts, hurried=True)
    if short := await survey.short(listing):
        # A copy may have been on its way, or its file on the way out.
        await asyncio.sleep(_SECOND_LOOK)
        listing = await survey.take(blobs=not counts, hurried=True)
        short = {name: count for name, count in (await survey.short(listing)).items() if name in short}
    counts.append(await _count(survey, listing.files, listing, short, now))
    await losses(listing, health)
    return await _describe(health, survey, listing, counts, now, explain)


async def _describe(
    health: Health,
    survey: Survey,
    listing: Listing,
    counts: list[_Count],
    now: int,
    explain: Explain | None = None,
) -> Health:
    files, by_copies = (
        sum(each.files for each in counts),
        [sum(of) for of in zip(*(each.short for each in counts), strict=True)],
    )
    lost, missing = by_copies[0], sum((COPIES - copies) * number for copies, number in enumerate(by_copies))
    lag = max(0, now - min((batch.stamp for batch in listing.unsealed), default=now))
    stuck = {name for name, held in survey.holdings.items() if held.answers and held.stuck}
    full = sorted(stuck | await survey.full(listing))

    others = await survey.other_catalogs(listing)
    health.problems[:0] = await explain(others) if explain else map(foreign.warning, others)
    if lost:
        health.problems.append(f"{lost:,} of {files:,} files have no copy within reach.")
    if missing:
        racks = " A file that lies in only one rack lacks one." * survey.domains.has_racks
        health.problems.append(f"{missing:,} copies are missing, of {sum(by_copies):,} files.{racks}")
        health.passing.append(health.problems[-1])
    if broken := [backup for each in counts for backup in each.broken_backups]:
        health.problems.append(
            f"These backups need files that have no copy within reach: {_some(broken)}. If the files are "
            "lost for good, make new backups until those are released, or run `medoid catalog release`."
        )
    if backup := listing.unreadable_backup:
        health.problems.append(
            f"The list of the files of backup {backup} is out of reach, so no file is deleted and no purge "
            "ends. If it is lost for good, run `medoid catalog release`."
        )
    if unread := [collection.name for collection in listing.unreadable]:
        health.problems.append(f"The list of files cannot be read for {_some(unread)}.")
    if lag > _LAGGING:
        health.problems.append(
            f"Sealing lags: {len(listing.unsealed):,} batches wait, the oldest for {lag} s."
        )
    if failing := [name for name, held in survey.holdings.items() if held.fails]:
        health.problems.append(f"The disk hangs or cannot be read on {_some(failing)}.")
    if full:
        health.problems.append(f"The disk is full or refuses writes on {_some(full)}.")
    health.gauges += [
        Gauge("files", files),
        Gauge("stored_bytes", sum(each.size for each in counts)),
        Gauge("missing_copies", missing),
        Gauge("unreachable_files", lost),
        Gauge("unsealed_batches", len(listing.unsealed)),
        Gauge("unsealed_bytes", sum(batch.file.size for batch in listing.unsealed)),
        Gauge("sealing_lag_seconds", lag),
    ]
    for name, node in survey.nodes.items():
        if node.draining:
            left = len(listing.unreadable) + sum(each.left_on(node) for each in counts)
            held = survey.holdings[name]
            left += _kept_for_fallbacks(listing, node, held.names)
            if others:  # a restore needs their layouts, results and rolls too, under whichever name
                writers = set(map(foreign.writer, held.names)) - {listing.catalog} - listing.abandoned
                left += len(writers if held.answers else others)
            health.gauges.append(Gauge(ON_DRAINING_NODE, left, {"node": name}))
    return health


def _kept_for_fallbacks(listing: Listing, node: NodeInfo, names: set[str]) -> int:
    """Its replaced files, which may be the third copy of rows until their successors have three."""
    fallbacks = listing.fallbacks.items()
    if not (
        uids := [uid for uid, its in fallbacks if any(node.machine not in it.takers for it in its.bases)]
    ):
        return 0
    unlisted = names.difference(each.file.name for each in listing.files)
    of_rows = (name for name in unlisted if is_segment(name) or "-batch-" in name)
    return sum(not all(is_anothers_segment(name, uid) for uid in uids) for name in of_rows)


async def _count(
    survey: Survey, files: Sequence[Listed], listing: Listing, short: dict[str, int], now: int
) -> _Count:
    """Of some of the listing's files, and of those that only backups need."""
    uncounted, size, broken = int(listing.holds_unreadable), 0, set()
    on_draining = {name: uncounted for name, node in survey.nodes.items() if node.draining}
    by_copies = Counter(short.values())
    silent = {name for name in on_draining if not survey.holdings[name].answers}
    async for listed in breathing(chain(files, listing.exposed)):
        size += listed.file.size
        if isinstance(listed.record, Held) and short.get(listed.file.name) == 0:
            if listed.record.is_guess:  # it may be any garbage, and nothing can mend it
                by_copies[0] -= 1
            else:
                broken.add(listed.record.backup)
        keeping = on_draining.keys() & listed.file.holders if on_draining else set()
        if listed.file.name in short:  # then a copy that is not on record may be the one that saves it
            keeping.update(name for name in on_draining if listed.file.name in survey.holdings[name].names)
            if isinstance(listed.record, Held):  # none is on record, so a node that has not said may have one
                keeping |= silent
        for name in keeping:
            on_draining[name] += 1
    return _Count(
        at=now,
        files=len(files),
        size=size,
        short=[by_copies[n] for n in range(COPIES)],
        on_draining=on_draining,
        broken_backups=sorted(broken),
        floor=listing.floor,
    )


def _some(names: list[str]) -> str:
    return ", ".join(names[:5]) + (f" and {len(names) - 5:,} more" if len(names) > 5 else "")
