"""Whether everything has its copies, and whether sealing keeps up."""

import asyncio
from collections import Counter

from medoid.api.operations import Gauge, Health
from medoid.catalog import foreign
from medoid.coordinator.steward.survey import Listing, Survey
from medoid.net.loops import breathing
from medoid.protocol.copies import COPIES

_LAGGING = 120  # seconds
_SECOND_LOOK = 0.2


async def check_health(survey: Survey, now: int) -> Health:
    listing = await survey.take()
    if short := await _short_of_copies(survey, listing):
        # A copy may have been on its way, or its file on the way out.
        await asyncio.sleep(_SECOND_LOOK)
        listing = await survey.take(exactly=True)
        short = {
            name: count for name, count in (await _short_of_copies(survey, listing)).items() if name in short
        }
    missing = sum(COPIES - count for count in short.values())
    lost = sum(not count for count in short.values())
    lag = max(0, now - min((batch.stamp for batch in listing.unsealed), default=now))
    full = [name for name, held in survey.holdings.items() if held.answers and held.full]

    health = Health(problems=[foreign.warning(other) for other in await _other_catalogs(survey, listing)])
    if lost:
        health.problems.append(f"{lost:,} of {len(listing.files):,} files have no copy within reach.")
    if missing:
        health.problems.append(f"{missing:,} copies are missing, of {len(short):,} files.")
    if listing.unreadable:
        health.problems.append(f"The list of files cannot be read for {_some(listing.unreadable)}.")
    if lag > _LAGGING:
        health.problems.append(
            f"Sealing lags: {len(listing.unsealed):,} batches wait, the oldest for {lag} s."
        )
    if full:
        health.problems.append(f"The disk is full or refuses writes on {_some(full)}.")
    health.gauges += [
        Gauge("files", len(listing.files)),
        Gauge("stored_bytes", sum(listed.file.size for listed in listing.files)),
        Gauge("missing_copies", missing),
        Gauge("unreachable_files", lost),
        Gauge("unsealed_batches", len(listing.unsealed)),
        Gauge("unsealed_bytes", sum(batch.file.size for batch in listing.unsealed)),
        Gauge("sealing_lag_seconds", lag),
    ]
    if draining := [name for name, node in survey.nodes.items() if node.draining]:
        left = Counter(name for listed in listing.files for name in listed.file.holders)
        unknown = len(listing.unreadable)
        health.gauges += [Gauge("copies_on_draining_node", left[n] + unknown, {"node": n}) for n in draining]
    return health


async def _short_of_copies(survey: Survey, listing: Listing) -> dict[str, int]:
    return {
        listed.file.name: count
        async for listed in breathing(listing.files)
        if (count := survey.copies(listed.file)) < COPIES
    }


async def _other_catalogs(survey: Survey, listing: Listing) -> list[str]:
    found: set[str] = set()
    for held in list(survey.holdings.values()):
        found |= foreign.catalogs_with_rows(held.names)
        await asyncio.sleep(0)
    return sorted(found - {listing.catalog} - listing.abandoned)


def _some(names: list[str]) -> str:
    return ", ".join(names[:5]) + (f" and {len(names) - 5:,} more" if len(names) > 5 else "")
